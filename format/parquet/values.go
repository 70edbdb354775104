package parquet

import (
	"fmt"
	"math/big"
	"slices"
	"unicode/utf8"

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
	if leaf.kind.Logical != "STRING" && leaf.kind.Logical != "JSON" {
		return "", nil
	}
	return "text that is not UTF-8, which DuckDB and polars cannot read; convert it, or store it as bytes", func(v *column.Vector) bool {
		return slices.ContainsFunc(v.Texts, func(t *column.Text) bool { return !utf8.Valid(t.Data) })
	}
}
