package parquet

import (
	"github.com/quarrystone/tamp/internal/core/predicate"
)

// bounds packs those of the open file. They come from its chunks' statistics, so they take no pass over the values.
func (o *output) bounds(rows uint64) (packed []byte) {
	for _, name := range o.bounded {
		if leaf := o.schema.column(name); leaf == nil || leaf.kind.Logical == "NULL" {
			packed = predicate.Bounds{Column: name, Nulls: rows}.Append(packed)
		} else if b, known := o.boundsOf(leaf); known {
			packed = b.Append(packed)
		}
	}
	return packed
}

func (o *output) boundsOf(leaf *node) (b predicate.Bounds, known bool) {
	b = predicate.Bounds{Column: leaf.Name, Type: leaf.valueType()}
	if b.Type == (predicate.Type{}) {
		return b, false
	}
	for _, group := range o.groups {
		chunk := group.chunks[leaf.index]
		statistics := &chunk.Metadata.Statistics
		b.Nulls += uint64(statistics.NullCount)
		switch {
		case statistics.NullCount == group.rows:
		case chunk.Bounds == nil && b.Type.Kind == predicate.Float:
			b.HasNaN = true
		case chunk.Bounds == nil:
			return b, false
		case !b.HasValues:
			b.HasValues, b.Least, b.Most = true, leaf.valueOfBound(statistics.MinValue), leaf.valueOfBound(statistics.MaxValue)
		default:
			b.Least, b.Most = min(b.Least, leaf.valueOfBound(statistics.MinValue)), max(b.Most, leaf.valueOfBound(statistics.MaxValue))
		}
	}
	if !b.HasValues && !b.HasNaN {
		b.Type = predicate.Type{}
	}
	b.HasValues = b.HasValues && !b.HasNaN
	return b, true
}

func (n *node) valueOfBound(plain []byte) string {
	if n.stored.HasTexts() {
		return string(n.valueForm().ofText(new([]byte), plain))
	}
	value, _ := n.stored.ParseValue(plain)
	return string(n.valueForm().ofNumber(nil, value.Numbers[0]))
}
