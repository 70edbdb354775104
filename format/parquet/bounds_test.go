package parquet

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// BoundsOfRows works out from a file's values the bounds that its writer took from statistics.
func BoundsOfRows(table *tampv1.TableSpec, file []byte) (packed []byte, _ error) {
	c, err := newCodec(table)
	if err != nil {
		return nil, err
	}
	in, err := openInput(bytes.NewReader(file), int64(len(file)), nil)
	if err != nil {
		return nil, err
	}
	for _, name := range c.table.Bounded() {
		var values []string
		leaf := in.column(name)
		if leaf != nil {
			if err := (&pass{ctx: context.Background()}).visit(in, leaf, func(v *column.Vector) { values = appendForms(values, leaf, v) }); err != nil {
				return nil, err
			}
		}
		b := predicate.Bounds{Column: name, Nulls: uint64(in.rows) - uint64(len(values))}
		if len(values) > 0 {
			b.Type, b.Least, b.Most = leaf.valueType(), slices.Min(values), slices.Max(values)
			b.HasNaN = b.Type.Kind == predicate.Float && math.IsNaN(predicate.FloatOf(b.Most))
			b.HasValues = !b.HasNaN
		}
		packed = b.Append(packed)
	}
	return packed, nil
}

func appendForms(values []string, leaf *node, v *column.Vector) []string {
	form := leaf.valueForm()
	for item := range v.Len() {
		switch {
		case leaf.isNull(v, item):
		case leaf.stored.HasTexts():
			values = append(values, string(form.ofText(new([]byte), v.Texts[item].Data)))
		default:
			values = append(values, string(form.ofNumber(nil, v.Numbers[item])))
		}
	}
	return values
}
