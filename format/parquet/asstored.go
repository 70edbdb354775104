package parquet

import (
	"slices"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A merge writes the table's schema. Files that were stored as they came, by an import or by an earlier release, may
// have another, and are merged only if no reader would then read other values.

// A merge writes the columns that none of its inputs has only if they are this few, since each costs as much as a full one.
const maxAbsentColumns = 100

// habits are ways of reading that no table's schema has. Inputs that share them keep them.
type habits struct {
	// frame is nil unless pandas reads an index, or labels that are not the columns' names.
	frame *columns.Frame
	// leaves has those of single leaves, by their paths.
	leaves map[string]columns.Habit
}

func (j *job) outputSchema() (*schema, error) {
	p := &pass{ctx: j.ctx, progress: j.task.Progress, maxItems: j.maxItems(), reserve: j.reserveBeside}
	for _, in := range j.inputs {
		if _, err := p.findNullLists(in); err != nil {
			return nil, err
		}
	}
	distinct := slices.CompactFunc(slices.Clone(j.inputs), func(a, b *input) bool { return a.schema == b.schema })
	var kept habits
	var err error
	if kept.frame, err = p.sharedFrame(j.inputs); err != nil {
		return nil, err
	}
	// A newest-wins table's deletion can end only by merging its cell's runs.
	mustMerge := j.table.NewestWins && len(j.task.Job.GetRewrite().GetDeletes()) > 0
	if kept.leaves, err = sharedHabits(distinct, mustMerge); err != nil {
		return nil, err
	}
	table := j.columnsToWrite(distinct, kept)
	for _, in := range distinct {
		own, err := in.describe()
		if err != nil {
			return nil, in.blame(err)
		}
		if table, err = table.Admit(own, columns.Merged); err != nil {
			return nil, in.blame(unfitError{err})
		}
	}
	for _, in := range j.inputs {
		run := j.task.Job.GetInputs()[0]
		if err := p.checkCell(table.Joined(j.task.Job.GetWindowSeconds()), in, Cell{run.GetPartition(), run.GetWindow()}); err != nil {
			return nil, err
		}
	}
	if table, err = p.withUnitsFor(table, j.inputs); err != nil {
		return nil, err
	}
	target, err := targetOf(table, j.inputs, kept)
	if err != nil {
		return nil, err
	}
	return target, p.checkRounding(target, j.inputs)
}

func (j *job) columnsToWrite(inputs []*input, kept habits) *columns.Schema {
	absent := map[string]bool{}
	for _, c := range j.table.Columns {
		if !slices.ContainsFunc(inputs, func(in *input) bool { return in.column(c.Name) != nil }) {
			absent[c.Name] = true
		}
	}
	pads := len(absent) <= maxAbsentColumns && kept.frame == nil
	if j.published { // Some Iceberg engines misread a file that lacks a column.
		pads = kept.frame == nil || kept.frame.HasTextLabels()
	}
	// Only a file that has an open column can tell how it is read.
	return j.table.Only(func(c *columns.Field) bool {
		counts := aggregateOf(j.task.Job.GetRewrite().GetFold(), c.Name) == tampv1.Aggregate_AGGREGATE_COUNT
		return !absent[c.Name] || counts || !c.Nullable || pads && !c.Open && c.MayBeAbsent()
	})
}

const howToConvert = "to convert it, replace its cell by the same rows"

// sharedFrame blames the first input whose frame is not the plain one, unless all have the same.
func (p *pass) sharedFrame(inputs []*input) (*columns.Frame, error) {
	var first *input
	var frame, shared columns.Frame
	var layout string
	layouts := map[string]bool{}
	for i, in := range inputs {
		if i == 0 || in.schema != inputs[i-1].schema {
			frame = in.frame()
			layout = frame.Layout()
		}
		rounded, err := p.roundedColumns(in, frame.Index())
		if err != nil {
			return nil, err
		}
		if layouts[layout+rounded] = true; layout != "" && first == nil {
			first, shared = in, frame
		}
	}
	switch {
	case first == nil:
		return nil, nil
	case len(layouts) > 1:
		return nil, first.blame(unfit("pandas reads it with an index or with labels that its neighbours do not have alike; %s", howToConvert))
	}
	return &shared, nil
}

// roundedColumns names those of an index that pandas reads as floats, as it does all integers there beside one null.
func (p *pass) roundedColumns(in *input, index []string) (names string, _ error) {
	for _, name := range index {
		leaf := in.column(name)
		if leaf == nil || leaf.part == nil || leaf.maxDefinition == 0 {
			continue
		}
		if bits, _ := leaf.kind.Integer(); bits < 64 && !leaf.untyped() {
			continue
		}
		nulls := false
		if err := p.visit(in, leaf, func(v *column.Vector) { nulls = nulls || v.Nulls(&leaf.stored) > 0 }); err != nil {
			return "", err
		}
		if nulls {
			names += " " + name
		}
	}
	return names, nil
}

// isRawJSON reports whether a leaf has JSON that no Arrow schema describes as text.
func (n *node) isRawJSON() bool {
	t, ok := n.part.arrowType().(arrow.BinaryDataType)
	return n.kind.Logical == "JSON" && (!ok || !t.IsUtf8())
}

// habit returns how readers see a leaf, beyond what its type says.
func (n *node) habit() (h columns.Habit) {
	described := n.part.arrowType()
	switch n.kind.Logical {
	case "JSON":
		h.AsBytes = n.isRawJSON()
	case "FLOAT16":
		h.AsBytes = described == nil || described.ID() != arrow.FLOAT16
	case "TIME":
		h.OlderAnnotation = n.LogicalType.Value == nil
	case "TIMESTAMP":
		_, zone := n.kind.Clock()
		timestamp, isDescribed := described.(*arrow.TimestampType)
		h.OlderAnnotation = n.LogicalType.Value == nil
		h.Zoneless = zone != "" && (isDescribed && timestamp.TimeZone == "" || !isDescribed && h.OlderAnnotation)
	}
	return h
}

// sharedHabits blames the first input that has a habit, if another has a leaf of that path and type without it.
// If they must merge, times and half floats are instead written as the table has them, which the format gives the same values.
func sharedHabits(inputs []*input, mustMerge bool) (map[string]columns.Habit, error) {
	shared, first := map[string]*node{}, map[string]*input{}
	for _, in := range inputs {
		for _, leaf := range in.leaves {
			if leaf.habit() != (columns.Habit{}) && shared[leaf.part.path()] == nil {
				shared[leaf.part.path()], first[leaf.part.path()] = leaf, in
			}
		}
	}
	habits := map[string]columns.Habit{}
	for i := 0; i < len(inputs) && len(shared) > 0; i++ {
		for _, leaf := range inputs[i].leaves {
			path := leaf.part.path()
			other := shared[path]
			if other == nil || other.kind.Logical != leaf.kind.Logical {
				continue
			}
			if habits[path] = other.habit(); leaf.habit() == habits[path] {
				continue
			}
			if mustMerge && leaf.kind.Logical != "JSON" {
				delete(shared, path)
				delete(habits, path)
				continue
			}
			difference := "DuckDB or polars reads its times in column %q with no zone, and those of its neighbours otherwise; %s"
			switch leaf.kind.Logical {
			case "JSON":
				difference = "polars reads its JSON column %q as bytes, and that of its neighbours as text; %s"
			case "FLOAT16":
				difference = "polars reads its half floats in column %q as bytes, and those of its neighbours as numbers; %s"
			}
			return nil, first[path].blame(unfit(difference, path, howToConvert))
		}
	}
	return habits, nil
}

// keepsDigest reports whether a file's rows have the same column digest in another schema.
func (s *schema) keepsDigest(target *schema) bool {
	if s.hasOlderLists || slices.ContainsFunc(s.columns, func(c *part) bool { return target.column(c.name) == nil }) {
		return false
	}
	return !slices.ContainsFunc(target.leaves, func(leaf *node) bool { return newAdapter(s, leaf).changesBits })
}

// keepsRowDigest is keepsDigest for the older kind, which is also of each leaf's levels.
func (s *schema) keepsRowDigest(target *schema) bool {
	return !slices.ContainsFunc(s.columns, func(c *part) bool {
		other := target.parts[partKey{nil, c.name}]
		return other == nil || other.field().Text() != c.field().Text()
	})
}
