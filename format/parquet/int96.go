package parquet

import (
	"maps"
	"math"
	"time"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
)

// Hive, Impala and Spark store INT96 times with no Arrow schema, and so with no unit. Such a file fits a table of either
// unit, since a merge copies the twelve bytes. Only the output's Arrow schema needs one, which must hold all its times.

var leastNanos, mostNanos = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

// int96Needs reports whether an INT96 leaf has a time that only nanoseconds hold, and one that only microseconds do.
func (p *pass) int96Needs(in *input, leaf *node) (nanos, micros bool, err error) {
	err = p.visit(in, leaf, func(v *column.Vector) {
		for _, text := range v.Texts {
			if len(text.Data) > 0 {
				at := timeOfInt96(text.Data)
				nanos, micros = nanos || at.Nanosecond()%1000 != 0, micros || at.Before(leastNanos) || at.After(mostNanos)
			}
		}
	})
	return nanos, micros, err
}

// inUnitsOf gives a file's INT96 leaves the table's unit, unless the file's writer chose one. A merge's choice does not count.
func (in *input) inUnitsOf(table, own *columns.Schema) *columns.Schema {
	units := table.Int96Units()
	for _, leaf := range in.leaves {
		if len(units) > 0 && leaf.part.arrow != nil && !in.isTamps {
			delete(units, leaf.part.path())
		}
	}
	return own.WithInt96Units(units)
}

// withUnitsFor gives an output's INT96 leaf the other unit, if the inputs' times need that and all fit it.
func (p *pass) withUnitsFor(table *columns.Schema, inputs []*input) (*columns.Schema, error) {
	units, needsOwn, needsOther := table.Int96Units(), map[string]bool{}, map[string]bool{}
	if len(units) == 0 {
		return table, nil
	}
	// An input that has the table's unit is read only if some other needs a change.
	for _, sameUnit := range []bool{false, true} {
		for _, in := range inputs {
			for _, leaf := range in.leaves {
				if leaf.Type.V != footer.Int96 {
					continue
				}
				path := leaf.part.path()
				isSame := leaf.part.arrow != nil && leaf.part.field().Nanos == units[path]
				if isSame != sameUnit || isSame && !needsOther[path] {
					continue
				}
				own, other, err := p.int96Needs(in, leaf)
				if err != nil {
					return nil, err
				}
				if !units[path] {
					own, other = other, own
				}
				needsOwn[path], needsOther[path] = needsOwn[path] || own, needsOther[path] || other
			}
		}
	}
	maps.DeleteFunc(units, func(path string, _ bool) bool { return needsOwn[path] || !needsOther[path] })
	for path, nanos := range units {
		units[path] = !nanos
	}
	return table.WithInt96Units(units), nil
}
