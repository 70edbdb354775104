package parquet

import (
	"bytes"
	"encoding/base64"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	footer "github.com/parquet-go/parquet-go/format"
)

// arrowKey is the metadata in which Arrow keeps what Parquet's types cannot say.
const arrowKey = "ARROW:schema"

// maxArrowBytes bounds what a damaged length in an Arrow schema can allocate.
const maxArrowBytes = 16 << 20

// union returns the schema of a merge's outputs: that of the input with the most columns, followed
// by the columns that it lacks. Inputs with an Arrow schema are preferred, and then newer ones.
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
	// Readers match an Arrow schema to the columns by position, so it must cover them all or go.
	out.metadata = slices.DeleteFunc(slices.Clone(out.metadata), func(kv footer.KeyValue) bool { return kv.Key == arrowKey })
	var fields []arrow.Field
	for _, c := range out.columns {
		if c.arrow == nil {
			return out, nil
		}
		fields = append(fields, *c.arrow)
	}
	text, err := encodeArrow(arrow.NewSchema(fields, new(model.arrow.Metadata())))
	out.metadata = append(out.metadata, footer.KeyValue{Key: arrowKey, Value: text})
	return out, err
}

func decodeArrow(text string) (*arrow.Schema, error) {
	message, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	reader, err := ipc.NewReader(bytes.NewReader(message), ipc.WithMetadataSizeLimit(maxArrowBytes), ipc.WithBodySizeLimit(maxArrowBytes))
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	return reader.Schema(), nil
}

func encodeArrow(s *arrow.Schema) (string, error) {
	var stream bytes.Buffer
	if err := ipc.NewWriter(&stream, ipc.WithSchema(s)).Close(); err != nil {
		return "", err
	}
	const endOfStreamBytes = 8
	return base64.StdEncoding.EncodeToString(stream.Bytes()[:stream.Len()-endOfStreamBytes]), nil
}
