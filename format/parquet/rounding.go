package parquet

import (
	"math/bits"
	"slices"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
)

// pandas reads the integers of a nested leaf as floats if a null is among them, and nothing in a file can tell it not
// to. So a merge must not bring a null to a large integer that pandas has read exactly.
// journal/bugs/parquet-pandas-types.md has what else was tried.

// pandas converts this many rows of a row group at a time.
const pandasRows = 1 << 17

// checkRounding blames a file of the rarer kind, so that the others can merge.
func (p *pass) checkRounding(target *schema, inputs []*input) error {
	for _, leaf := range target.leaves {
		if width, _ := leaf.kind.Integer(); width < 64 || leaf.part.parent == nil || !leaf.part.nullable {
			continue
		}
		if !slices.ContainsFunc(inputs, func(in *input) bool { return in.mayHaveNulls(leaf) }) {
			continue
		}
		var exact, nulls []*input
		for _, in := range inputs {
			isExact, hasNull, err := p.surveyIntegers(in, leaf)
			if err != nil {
				return err
			}
			if isExact {
				exact = append(exact, in)
			}
			if hasNull {
				nulls = append(nulls, in)
			}
		}
		if len(exact) == 0 || len(nulls) == 0 {
			continue
		}
		odd := exact[0]
		if both := slices.IndexFunc(exact, func(in *input) bool { return slices.Contains(nulls, in) }); both >= 0 {
			odd = exact[both]
		} else if len(nulls) < len(exact) {
			odd = nulls[0]
		}
		return odd.blame(unfit("a merge would put a null beside the integers above 2^53 in %q, and pandas would then round them; "+
			"write such integers as decimals or in a column of their own, and to merge these anyway, replace their cell by the same rows", leaf.part.path()))
	}
	return nil
}

// mayHaveNulls takes a leaf of a wider schema. It believes only the counts that Tamp wrote, and those include empty lists.
func (in *input) mayHaveNulls(leaf *node) bool {
	a := newAdapter(in.schema, leaf)
	for group := range in.groups {
		if !a.hasValues || !in.isTamps {
			return true
		}
		if known := &in.chunk(group, a.source).Statistics; known.NullCount != 0 || len(known.MinValue) == 0 {
			return true
		}
	}
	return false
}

// surveyIntegers reports whether pandas reads exactly some integer that a float cannot hold, and whether the leaf,
// which is of a wider schema, has a null.
func (p *pass) surveyIntegers(in *input, leaf *node) (isExact, hasNull bool, _ error) {
	// Items below this level stand for lists that are null or empty, and so take no place among the integers.
	var placed byte
	for outer := leaf.part.parent; outer != nil; outer = outer.parent {
		if outer.kind != columns.Struct {
			placed = max(placed, outer.filled)
		}
	}
	// pyarrow gives a required field no nulls, even where its struct is null.
	a := newAdapter(in.schema, leaf)
	showsNulls, unsigned := !a.hasValues || a.source.part.nullable, leaf.unsigned()
	for group := range in.groups {
		rows, large, null := 0, false, false
		endStretch := func() {
			isExact, hasNull = isExact || large && (!null || !showsNulls), hasNull || null
			rows, large, null = 0, false, false
		}
		err := p.visit(in.onlyGroup(group), leaf, func(v *column.Vector) {
			for i, level := range v.Definitions {
				if levelAt(v.Repetitions, i) == 0 {
					if rows == pandasRows {
						endStretch()
					}
					rows++
				}
				null = null || level >= placed && level < leaf.maxDefinition
				large = large || !fitsFloat(v.Numbers[i], unsigned)
			}
		})
		if err != nil {
			return false, false, err
		}
		endStretch()
	}
	return isExact, hasNull, nil
}

func fitsFloat(integer uint64, unsigned bool) bool {
	if !unsigned && int64(integer) < 0 {
		integer = -integer
	}
	return integer>>bits.TrailingZeros64(integer) < 1<<53
}
