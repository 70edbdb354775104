package parquet

import (
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"
)

// union returns the schema of a merge's outputs: that of one input, followed by the columns that it
// lacks. Inputs with an Arrow schema are preferred, then those with more columns, then newer ones.
func union(inputs []*schema) (*schema, error) {
	ranked := slices.Clone(inputs)
	slices.Reverse(ranked)
	slices.SortStableFunc(ranked, func(a, b *schema) int {
		switch {
		case a.arrow != nil && b.arrow == nil:
			return -1
		case a.arrow == nil && b.arrow != nil:
			return 1
		}
		return len(b.columns) - len(a.columns)
	})
	model := ranked[0]
	out := &schema{root: model.root, byName: map[string]*column{}, metadata: model.metadata}
	for _, input := range ranked {
		for _, c := range input.columns {
			if out.byName[c.name] == nil {
				out.columns, out.byName[c.name] = append(out.columns, c), c
			}
		}
	}
	if len(out.columns) == len(model.columns) || model.arrow == nil {
		return out, nil
	}
	// Readers match an Arrow schema to the columns by position, so it must cover them all.
	out.metadata = slices.DeleteFunc(slices.Clone(out.metadata), func(kv footer.KeyValue) bool { return kv.Key == arrowKey })
	var fields []arrow.Field
	for _, c := range out.columns {
		if c.arrow == nil {
			fields = append(fields, c.tree.arrowField())
		} else {
			fields = append(fields, *c.arrow)
		}
	}
	text, err := encodeArrow(arrow.NewSchema(fields, new(model.arrow.Metadata())))
	out.metadata = append(out.metadata, footer.KeyValue{Key: arrowKey, Value: text})
	return out, err
}
