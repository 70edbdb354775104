package parquet

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// checkValues fails at a value that its column's type does not allow. Other readers refuse the whole file for it, or miss
// the row, and a merge would bring sound rows into that file.
func (p *pass) checkValues(in *input) error {
	for _, leaf := range in.leaves {
		fault, isIn := faultOf(leaf)
		if isIn == nil {
			continue
		}
		found := false
		if err := p.visit(in, leaf, func(v *column.Vector) { found = found || isIn(v) }); err != nil {
			return err
		}
		if found {
			return fmt.Errorf("its column %q has %s", leaf.path, fault)
		}
	}
	return nil
}

func (n *node) isText() bool { return n.kind.Logical == "STRING" || n.kind.Logical == "JSON" }

// checkMixedText follows a merge. If that has put text which is not UTF-8 beside a sound file's rows, it blames a file of the
// rarer kind, so that the others can merge. A deletion is no exception, unless it takes all that text or all the sound rows.
func (j *job) checkMixedText(merged *pass) error {
	if !slices.ContainsFunc(merged.columns, func(c *passColumn) bool { return c.leaf.isText() && !c.plan.IsUTF8 }) {
		return nil
	}
	p := &pass{ctx: j.ctx, progress: j.task.Progress, maxItems: merged.maxItems}
	var sound, unsound []*input
	var path string
	for _, in := range j.inputs {
		if merged.deletes && !in.outlivesDeletes {
			continue
		}
		found := false
		for _, leaf := range in.leaves {
			if found || !leaf.isText() {
				continue
			}
			if err := p.visit(in, leaf, func(v *column.Vector) { found = found || hasOtherText(v) }); err != nil {
				return err
			}
			if found {
				unsound, path = append(unsound, in), leaf.path
			}
		}
		if !found {
			sound = append(sound, in)
		}
	}
	if len(sound) == 0 || len(unsound) == 0 {
		return nil
	}
	odd, whose := unsound[len(unsound)-1], "its"
	if len(sound) < len(unsound) {
		odd, whose = sound[0], "its neighbours'"
	}
	return odd.blame(unfit("%s column %q has text that is not UTF-8, and DuckDB and polars could not read the sound rows that a merge would put beside it; "+
		`find it with "tamp verify --contents", and delete those rows or replace their cell`, whose, path))
}

// noteSurvivors takes the places in a batch of the rows that are kept.
func noteSurvivors(takes []take, kept []uint16) {
	first := 0
	for _, t := range takes {
		isOwn := func(place uint16) bool { return first <= int(place) && int(place) < first+t.rows }
		t.in.outlivesDeletes = t.in.outlivesDeletes || slices.ContainsFunc(kept, isOwn)
		first += t.rows
	}
}

func hasOtherText(v *column.Vector) bool {
	return slices.ContainsFunc(v.Texts, func(t *column.Text) bool { return !t.IsUTF8() })
}

// faultOf returns no test for a leaf whose type allows all that can be stored.
func faultOf(leaf *node) (fault string, isIn func(*column.Vector) bool) {
	if precision, _ := leaf.kind.Decimal(); precision > 0 {
		var n big.Int
		limit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(precision)), nil)
		return fmt.Sprintf("a decimal of over %d digits; give it a wider type", precision), func(v *column.Vector) bool {
			return slices.ContainsFunc(v.Numbers, func(number uint64) bool { return n.SetInt64(int64(number)).CmpAbs(limit) >= 0 }) ||
				slices.ContainsFunc(v.Texts, func(t *column.Text) bool { return setTwosComplement(&n, t.Data).CmpAbs(limit) >= 0 })
		}
	}
	if !leaf.isText() {
		return "", nil
	}
	return "text that is not UTF-8, which DuckDB and polars cannot read; convert it, or store it as bytes", hasOtherText
}
