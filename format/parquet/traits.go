package parquet

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// traits are what decides, beside the inputs' types, which type a reader must be given to read a node's values unchanged.
type traits struct {
	// nulls is set for a leaf that may have some, and for a list of fixed size that has.
	nulls bool
	// complete is set for a leaf that has no null in one of the files that share its schema.
	complete bool
	// These are set for INT96 times that nanoseconds cannot count in 64 bits, and that microseconds would cut.
	farTimes, fineTimes bool
}

// inspectValues finds the traits of the inputs' nodes. It reads pages only where the footers leave a doubt.
func (j *job) inspectValues() error {
	p := &pass{ctx: j.ctx, progress: j.task.Progress, maxItems: j.maxItems(), reserve: j.task.ReserveMemory}
	for _, in := range j.inputs {
		if err := p.inspectNulls(in); err != nil {
			return err
		}
		lists, err := p.fixedListsWithNulls(in)
		if err != nil {
			return err
		}
		for _, list := range lists {
			list.found.nulls = true
		}
	}
	return inspectTimes(p, j.inputs)
}

// inspectNulls leaves no doubt about the integers of a pandas index, since one null changes how all of them are read.
func (p *pass) inspectNulls(in *input) error {
	index := storedIndex(in.allMetadata().object(pandasKey))
	for _, leaf := range in.leaves {
		nulls := in.mayHaveNulls(leaf)
		isInteger := leaf.Type.V == footer.Int32 || leaf.Type.V == footer.Int64
		if nulls && isInteger && leaf.parent == in.root && slices.Contains(index, any(leaf.Name)) {
			nulls = false
			err := p.visit(in, leaf, func(v *column.Vector) { nulls = nulls || slices.Contains(v.Definitions, 0) })
			if err != nil {
				return err
			}
		}
		leaf.found.nulls = leaf.found.nulls || nulls
		leaf.found.complete = leaf.found.complete || !nulls && in.rows > 0
	}
	return nil
}

func inspectTimes(p *pass, inputs []*input) error {
	units := map[string]map[arrow.TimeUnit]bool{}
	for _, in := range inputs {
		for _, leaf := range in.leaves {
			if leaf.Type.V == footer.Int96 {
				if units[leaf.path] == nil {
					units[leaf.path] = map[arrow.TimeUnit]bool{}
				}
				units[leaf.path][leaf.int96Type().Unit] = true
			}
		}
	}
	for _, in := range inputs {
		for _, leaf := range in.leaves {
			if leaf.Type.V == footer.Int96 && !in.timesInspected && len(units[leaf.path]) > 1 && units[leaf.path][arrow.Nanosecond] {
				if err := p.visit(in, leaf, leaf.inspectTimes); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// mayHaveNulls takes a count of 0 beside no bounds for statistics that were not written.
func (in *input) mayHaveNulls(leaf *node) bool {
	for group := range in.groups {
		if s := &in.chunk(group, leaf).Statistics; s.NullCount > 0 || s.MaxValue == nil && s.Max == nil {
			return leaf.maxDefinition > 0
		}
	}
	return false
}

// fixedListsWithNulls returns a file's lists of fixed size that are null in some row, or lie in a struct that is.
func (p *pass) fixedListsWithNulls(in *input) (lists []*node, err error) {
	in.root.walk(func(n *node) {
		if _, fixed := n.arrowValueType().(*arrow.FixedSizeListType); !fixed || err != nil {
			return
		}
		// A list around it that is null or empty has no place for it at all.
		var hasPlace byte
		for above := n; above != nil; above = above.parent {
			if above.repetition() == footer.Repeated {
				hasPlace = max(hasPlace, above.maxDefinition)
			}
		}
		// Some writers do not count a null list among its elements' nulls, so the levels are read.
		null := false
		if hasPlace < n.maxDefinition {
			err = p.visit(in, n.firstLeaf(), func(v *column.Vector) {
				null = null || slices.ContainsFunc(v.Definitions, func(level byte) bool { return hasPlace <= level && level < n.maxDefinition })
			})
		}
		if null {
			lists = append(lists, n)
		}
	})
	return lists, err
}

const julianDayOf1970 = 2440588

func (n *node) inspectTimes(v *column.Vector) {
	const nearDays = 106_750 // Either side of 1970.
	for _, text := range v.Texts {
		if len(text.Data) > 0 {
			days := int64(binary.LittleEndian.Uint32(text.Data[8:])) - julianDayOf1970
			n.found.farTimes = n.found.farTimes || max(days, -days) > nearDays && n.int96Type().Unit != arrow.Nanosecond
			n.found.fineTimes = n.found.fineTimes || binary.LittleEndian.Uint64(text.Data)%1000 != 0
		}
	}
}

// int96Type is the type in which polars reads an INT96.
func (n *node) int96Type() *arrow.TimestampType {
	if t, ok := n.arrowValueType().(*arrow.TimestampType); ok {
		return &arrow.TimestampType{Unit: t.Unit, TimeZone: t.TimeZone}
	}
	return &arrow.TimestampType{Unit: arrow.Nanosecond}
}

// unionInt96 returns the finest of the inputs' units that reaches all their times. INT96 has no unit or zone of its own.
func unionInt96(inputs []*node) arrow.DataType {
	out := inputs[0].int96Type()
	for _, in := range inputs {
		own := in.int96Type()
		out.Unit = max(out.Unit, own.Unit)
		if own.TimeZone != out.TimeZone {
			out.TimeZone = ""
		}
	}
	if slices.ContainsFunc(inputs, func(n *node) bool { return n.found.farTimes }) {
		out.Unit = arrow.Microsecond
	}
	return out
}

// checkTimesKept fails if an input's INT96 times would be cut, or shown by another clock.
func checkTimesKept(input, output *schema) error {
	for _, leaf := range output.leaves {
		if leaf.Type.V != footer.Int96 {
			continue
		}
		a := newAdapter(input, leaf)
		if !a.hasValues {
			continue
		}
		before, after := a.source.int96Type(), leaf.int96Type()
		cut := a.source.found.fineTimes && after.Unit < before.Unit
		if cut || before.TimeZone != after.TimeZone {
			return fmt.Errorf("%w: its INT96 column %q is %v, and no Arrow type holds both that and the other inputs' times; write them all as one type",
				format.ErrUnsupported, leaf.path, before)
		}
	}
	return nil
}
