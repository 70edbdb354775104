package chaos

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	parquetgo "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A sample is a row of a Parquet table. The lab writes and reads it with a Parquet library, and not with Tamp's
// format, so that a merge which changes a value or misaligns a column cannot also hide that.
type sample struct {
	Key   string   `parquet:"key"`
	Host  string   `parquet:"host,dict"`
	Count int64    `parquet:"count,delta"`
	Value *float64 `parquet:"value,optional"`
	Tags  []string `parquet:"tags,list"`
}

func (s sample) recorded() *check.Row {
	text := fmt.Appendf(nil, "%q %d %q", s.Host, s.Count, s.Tags)
	if s.Value != nil {
		text = fmt.Appendf(text, " %x", *s.Value)
	}
	return &check.Row{Key: []byte(s.Key), Value: xxhash.Sum64(text)}
}

func recordedSamples(samples []sample) []*check.Row {
	rows := make([]*check.Row, len(samples))
	for i, s := range samples {
		rows[i] = s.recorded()
	}
	return rows
}

func decodeParquet(data []byte) ([]*check.Row, error) {
	samples, err := parquetgo.Read[sample](bytes.NewReader(data), int64(len(data)))
	return recordedSamples(samples), err
}

func (t *sideTable) samples() []sample {
	samples := make([]sample, 1+t.random.IntN(20))
	for i := range samples {
		s := sample{Key: fmt.Sprintf("%03d", t.random.IntN(keysPerCell)), Host: fmt.Sprint("host", t.random.IntN(5)), Count: t.random.Int64()}
		if t.random.IntN(4) > 0 {
			s.Value = new(t.random.NormFloat64())
		}
		for range t.random.IntN(3) {
			s.Tags = append(s.Tags, fmt.Sprint("tag", t.random.IntN(100)))
		}
		samples[i] = s
	}
	slices.SortStableFunc(samples, func(a, b sample) int { return bytes.Compare([]byte(a.Key), []byte(b.Key)) })
	if t.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS {
		return slices.CompactFunc(samples, func(a, b sample) bool { return a.Key == b.Key })
	}
	return samples
}

func (t *sideTable) writeParquet(ctx context.Context) error {
	samples, sent := t.samples(), t.history.now()
	var encoded bytes.Buffer
	if err := parquetgo.Write(&encoded, samples); err != nil {
		return err
	}
	return t.ingest(ctx, t.random.Int64N(2), func(ingest *client.Ingest) ([]*tampv1.File, error) {
		data, size := bytes.NewReader(encoded.Bytes()), int64(encoded.Len())
		file, _, err := parquet.Describe(asFormat(parquet.Format, t.spec), data, size)
		if err != nil {
			return nil, err
		}
		stored, err := worker.NewTask(ingest.Lease.Lease, t.plan.direct(t.store), ingest).Upload(ctx, "0.parquet", data, size)
		if err != nil {
			return nil, err
		}
		file.Path, file.Checksum = stored.GetPath(), stored.Checksum
		t.history.object(sent, check.Access_ACCESS_PUT, file.GetPath(), recordedSamples(samples))
		return []*tampv1.File{file}, nil
	})
}

// parquetOptions declares the columns of a sample. If that fails, so does every write, with the cause.
func parquetOptions(rule tampv1.MergeRule) string {
	var encoded bytes.Buffer
	_ = parquetgo.Write(&encoded, []sample{{}})
	spec := &tampv1.TableSpec{Format: parquet.Name, MergeRule: rule, FormatOptions: `{"sort_by":["key"]}`}
	if rule == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS {
		spec.FormatOptions = `{"sort_by":["key"],"newest_wins":true}`
	}
	_, wider, _ := parquet.Describe(spec, bytes.NewReader(encoded.Bytes()), int64(encoded.Len()))
	return wider.GetFormatOptions()
}
