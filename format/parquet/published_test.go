package parquet_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAPublishedTableGetsOnlyCodecsAndEncodingsThatAllEnginesRead(t *testing.T) {
	type plain struct {
		K int64 `parquet:"k"`
	}
	type split struct {
		K int64   `parquet:"k"`
		V float64 `parquet:"v,split"`
	}
	type deltas struct {
		K int64   `parquet:"k"`
		V [4]byte `parquet:"v,delta"`
	}
	for name, file := range map[string][]byte{
		"LZ4": fileWith(t, []plain{{1}}, pq.Compression(&pq.Lz4Raw)), "Brotli": fileWith(t, []plain{{1}}, pq.Compression(&pq.Brotli)),
		"split": fileWith(t, []split{{1, 2}}), "deltas": fileWith(t, []deltas{{K: 1}}),
	} {
		tb := newTable("k")
		check := func(data []byte) error {
			return parquet.CheckPublished(t.Context(), tb.spec, bytes.NewReader(data), int64(len(data)))
		}
		tb.mustPut(t, file)
		tb.spec.Iceberg = &tampv1.Iceberg{}
		tb.mustPut(t, file)
		if err := check(tb.store.Object(tb.runs[0].Files[0].Path)); !errors.Is(err, worker.ErrUnfit) {
			t.Errorf("%s: of a file from before, publishing says %v", name, err)
		}
		wantSoundCopy(t, tb.spec, bytes.NewReader(tb.store.Object(tb.runs[0].Files[0].Path)))
		if err := errors.Join(check(tb.store.Object(tb.runs[1].Files[0].Path)), check(tb.merge(t, 1)[0])); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARewriteGivesAPublishedFileAllNewColumns(t *testing.T) {
	type row struct {
		K  int64 `parquet:"k"`
		ID int64 `parquet:"id"`
	}
	const frame = `{"index_columns":["id"],"column_indexes":[{"pandas_type":%q}],"columns":[{"name":"id","field_name":"id"}]}`
	for name, c := range map[string]struct {
		pandas string
		added  int
		gains  bool
	}{
		"many columns": {"{}", 101, true},
		"an index":     {fmt.Sprintf(frame, "unicode"), 1, true},
		// pandas would fail to parse the new column's name.
		"labels that are numbers": {fmt.Sprintf(frame, "int64"), 1, false},
	} {
		tb := newTable("k")
		tb.mustIngest(t, fileWith(t, []row{{1, 7}}, pq.KeyValueMetadata("pandas", c.pandas)))
		tb.spec.Iceberg = &tampv1.Iceberg{}
		wider := pq.Group{"k": pq.Int(64), "id": pq.Int(64)}
		for i := range c.added {
			wider[fmt.Sprint("n", i)] = pq.Optional(pq.Int(64))
		}
		tb.mustPut(t, fileWith(t, []map[string]any{{"k": int64(2), "id": int64(9)}}, pq.NewSchema("schema", wider)))
		data := tb.merge(t, 1)[0]
		w, err := parquet.NewWriter(tb.spec, worker.NewTask(&tampv1.Lease{Table: tb.spec}, tb.store, nil))
		if err == nil {
			err = w.CheckForEngines(bytes.NewReader(data), int64(len(data)))
		}
		if c.gains && err != nil || !c.gains && !errors.Is(err, parquet.ErrLacksField) {
			t.Errorf("%s: after a rewrite: %v", name, err)
		}
	}
}

func TestASortReservesMemoryForItsPages(t *testing.T) {
	type row struct {
		K int64  `parquet:"k"`
		V string `parquet:"v,plain"`
	}
	rows, text := make([]row, 96), strings.Repeat("a", 1<<20)
	for i := range rows {
		rows[i] = row{int64(-i), text}
	}
	tb, file := newTable("k"), fileWith(t, rows, pq.Compression(&pq.Snappy), pq.PageBufferSize(1<<30))
	// This has room for a slice of the rows, and not for their page beside it.
	w, err := parquet.NewWriter(tb.spec, worker.NewBudget(136<<20).Within(worker.NewTask(&tampv1.Lease{Table: tb.spec}, tb.store, nil)))
	if err == nil {
		w.Sorts, err = true, w.Admit(t.Context(), bytes.NewReader(file), int64(len(file)))
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := w.Check(t.Context(), bytes.NewReader(file), int64(len(file))); err == nil || !strings.Contains(err.Error(), "of memory") {
		t.Error(err)
	}
}

func halfNullFile(t *testing.T) (*tampv1.TableSpec, *bytes.Reader) {
	t.Helper()
	type row struct {
		K int64  `parquet:"k"`
		V *int64 `parquet:"v,optional"`
	}
	tb := newTable("k")
	tb.mustPut(t, fileWith(t, []row{{1, new(int64(1))}, {2, nil}}))
	tb.spec.Iceberg = &tampv1.Iceberg{}
	return tb.spec, bytes.NewReader(tb.store.Object(tb.runs[0].Files[0].Path))
}

func TestPublishingFindsAnOlderHalfNullFile(t *testing.T) {
	spec, file := halfNullFile(t)
	if err := parquet.CheckPublished(t.Context(), spec, file, file.Size()); !errors.Is(err, worker.ErrUnfit) || !errors.Is(err, parquet.ErrHalfNull) {
		t.Error(err)
	}
}

func TestEnginesGetASoundCopyOfAWritersOwnHalfNullFile(t *testing.T) {
	spec, file := halfNullFile(t)
	if _, _, err := parquet.Describe(spec, file, file.Size()); err != nil {
		t.Fatal(err)
	}
	wantSoundCopy(t, spec, file)
}

func wantSoundCopy(t *testing.T, spec *tampv1.TableSpec, file *bytes.Reader) {
	t.Helper()
	store := memstore.New()
	w, err := parquet.NewWriter(spec, worker.NewTask(&tampv1.Lease{Table: spec}, store, nil))
	if err != nil {
		t.Fatal(err)
	}
	if err := w.CheckForEngines(file, file.Size()); !errors.Is(err, worker.ErrUnfit) {
		t.Errorf("the file passes: %v", err)
	}
	if _, err := w.CopyForEngines(t.Context(), "copy", file, file.Size()); err != nil {
		t.Fatal(err)
	}
	copied := bytes.NewReader(store.Object("copy"))
	if err := parquet.CheckPublished(t.Context(), spec, copied, copied.Size()); err != nil {
		t.Error(err)
	}
}
