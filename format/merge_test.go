package format_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

// table stands in for the catalog, with one cell.
type table struct {
	spec   *tampv1.TableSpec
	store  worker.Store
	memory *memstore.Store
	runs   []*tampv1.Run
	leases int
}

func newTable(rule tampv1.MergeRule, targetBytes uint64) *table {
	memory := memstore.New()
	return &table{store: memory, memory: memory, spec: &tampv1.TableSpec{
		Format: sstable.Name, MergeRule: rule, Policy: &tampv1.Policy{TargetFileBytes: targetBytes},
	}}
}

func (tb *table) task(job *tampv1.Job) *worker.Task {
	tb.leases++
	return worker.NewTask(&tampv1.Lease{Prefix: fmt.Sprint(tb.leases, "-"), Table: tb.spec, Job: job}, tb.store, nil)
}

func (tb *table) writer(t fataler) *format.RunWriter {
	t.Helper()
	w, err := format.NewRunWriter(context.Background(), tb.task(nil), sstable.Format)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return w
}

func (tb *table) ingest(t fataler, rows []format.Row) {
	t.Helper()
	w := tb.writer(t)
	defer w.Close()
	files, err := w.WriteRun(rows)
	if err != nil {
		t.Fatalf("ingest: %v", err)
	}
	tb.runs = append(tb.runs, &tampv1.Run{Files: files})
}

func (tb *table) merge(ctx context.Context, from, to int) (worker.Result, error) {
	return format.Merger(sstable.Format).Merge(ctx, tb.task(&tampv1.Job{Inputs: tb.runs[from:to], MayDropTombstones: from == 0}))
}

func (tb *table) scan(t fataler) (rows []string) {
	t.Helper()
	err := format.Scan(context.Background(), tb.store, sstable.Format, tb.spec, tb.runs, func(_ *tampv1.Run, row *format.Row) error {
		rows = append(rows, fmt.Sprintf("%q=%q", row.Key, row.Value))
		return nil
	})
	if err != nil {
		t.Fatalf("scan: %v", err)
	}
	return rows
}

func totals(runs ...*tampv1.Run) (rows, digest uint64) {
	for _, run := range runs {
		for _, file := range run.Files {
			rows, digest = rows+file.Rows, digest+file.GetDigest()
		}
	}
	return rows, digest
}

const (
	newestWins = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
	appendOnly = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
)

func TestScansMatchAMapWhateverIsMerged(t *testing.T) {
	// Keys that are empty, are prefixes of each other, or tie in their first eight bytes.
	stems := []string{"", "a", "\x00", "\xff\xff\xff\xff\xff\xff\xff\xff", "same start"}
	key := rapid.Custom(func(t *rapid.T) string {
		return rapid.SampledFrom(stems).Draw(t, "stem") + rapid.SampledFrom([]string{"", "\x00", "x", "\xff"}).Draw(t, "end")
	})
	rapid.Check(t, func(t *rapid.T) {
		rule := rapid.SampledFrom([]tampv1.MergeRule{newestWins, appendOnly}).Draw(t, "rule")
		tb := newTable(rule, rapid.SampledFrom([]uint64{1, 100, 1 << 20}).Draw(t, "target"))
		model := map[string][]string{}
		t.Repeat(map[string]func(*rapid.T){
			"ingest": func(t *rapid.T) {
				var rows []format.Row
				for _, k := range rapid.SliceOfN(key, 1, 20).Draw(t, "keys") {
					value := rapid.StringN(0, 3, -1).Draw(t, "value")
					row := format.Row{Key: []byte(k), Value: []byte(value)}
					switch {
					case rule == appendOnly:
						model[k] = append(model[k], value)
					case rapid.Bool().Draw(t, "delete"):
						row = format.Row{Key: []byte(k), Deleted: true}
						delete(model, k)
					default:
						model[k] = []string{value}
					}
					rows = append(rows, row)
				}
				tb.ingest(t, rows)
			},
			"merge": func(t *rapid.T) {
				if len(tb.runs) == 0 {
					t.Skip()
				}
				from := rapid.IntRange(0, len(tb.runs)-1).Draw(t, "from")
				to := rapid.IntRange(from+1, len(tb.runs)).Draw(t, "to")
				result, err := tb.merge(context.Background(), from, to)
				if err != nil {
					t.Fatal(err)
				}
				output, drops := &tampv1.Run{Files: result.Files}, result.Drops
				rowsIn, digestIn := totals(tb.runs[from:to]...)
				rowsOut, digestOut := totals(output)
				if rowsIn != rowsOut+drops.Overwritten+drops.Tombstones || digestIn != digestOut+drops.Digest {
					t.Fatalf("%d rows in, %d out, drops %v", rowsIn, rowsOut, drops)
				}
				if rule == appendOnly && rowsIn != rowsOut || from > 0 && drops.Tombstones > 0 || from == 0 && to == len(tb.runs) && rule == newestWins && int(rowsOut) != len(model) {
					t.Fatalf("wrong drops: %v", drops)
				}
				for i, file := range result.Files {
					if i > 0 && bytes.Compare(result.Files[i-1].MaxKey, file.MinKey) >= 0 || int(file.Bytes) != len(tb.memory.Object(file.Path)) {
						t.Fatalf("output %d overlaps or has the wrong size: %v", i, result.Files)
					}
				}
				tb.runs = slices.Replace(tb.runs, from, to, output)
			},
			"": func(t *rapid.T) {
				var want []string
				for _, k := range slices.Sorted(maps.Keys(model)) {
					for _, value := range model[k] {
						want = append(want, fmt.Sprintf("%q=%q", k, value))
					}
				}
				if got := tb.scan(t); !slices.Equal(got, want) {
					t.Fatalf("scanned %v, want %v", got, want)
				}
			},
		})
	})
}

// numbered makes n rows whose keys are first, first+step and so on, with values that do not compress.
func numbered(first, step, n, valueBytes int) []format.Row {
	random := rand.NewChaCha8([32]byte{byte(first)})
	rows := make([]format.Row, n)
	for i := range rows {
		rows[i] = format.Row{Key: fmt.Appendf(nil, "key%09d", first+i*step), Value: make([]byte, valueBytes)}
		_, _ = random.Read(rows[i].Value)
	}
	return rows
}

func TestOutputsSplitNearTheTargetSize(t *testing.T) {
	const target = 200 << 10
	tb := newTable(newestWins, target)
	tb.ingest(t, numbered(0, 2, 5000, 100))
	tb.ingest(t, numbered(1, 2, 5000, 100))
	result, err := tb.merge(t.Context(), 0, 2)
	if err != nil || len(result.Files) < 5 {
		t.Fatal(len(result.Files), err)
	}
	for _, file := range result.Files[:len(result.Files)-1] {
		if file.Bytes < target*9/10 || file.Bytes > target*11/10 {
			t.Errorf("%s has %d bytes, want about %d", file.Path, file.Bytes, target)
		}
	}
}

func TestScanKeepsCellsApart(t *testing.T) {
	tb := newTable(newestWins, 0)
	for _, value := range []string{"1", "2", "3", "4"} {
		tb.ingest(t, []format.Row{{Key: []byte("k"), Value: []byte(value)}})
	}
	tb.runs[2].Window = 1
	tb.runs[3].Window, tb.runs[3].Partition = 1, "p"
	if got := strings.Join(tb.scan(t), " "); got != `"k"="2" "k"="3" "k"="4"` {
		t.Fatal(got)
	}
}

func TestRunWriterRefusesWhatTheRuleForbids(t *testing.T) {
	a, b := format.Row{Key: []byte("a")}, format.Row{Key: []byte("b")}
	for name, c := range map[string]struct {
		rule   tampv1.MergeRule
		second format.Row
	}{
		"long key":    {newestWins, format.Row{Key: bytes.Repeat([]byte("c"), format.MaxKeyBytes+1)}},
		"falling key": {appendOnly, a}, "repeated key": {newestWins, b}, "tombstone": {appendOnly, format.Row{Key: []byte("c"), Deleted: true}},
	} {
		w := newTable(c.rule, 1).writer(t)
		if err := w.Add(&b); err != nil {
			t.Fatal(err)
		}
		if w.Add(&c.second) == nil {
			t.Errorf("%s was taken", name)
		}
		if _, err := w.EndRun(); err == nil {
			t.Errorf("a run was ended without its %s", name)
		}
		w.Close()
	}
}

func TestADamagedInputIsNamed(t *testing.T) {
	for name, damage := range map[string]func(tb *table, file *tampv1.File){
		"missing":      func(tb *table, f *tampv1.File) { tb.memory.SetObject(f.Path, nil) },
		"cut short":    func(tb *table, f *tampv1.File) { tb.memory.SetObject(f.Path, tb.memory.Object(f.Path)[:f.Bytes-1]) },
		"flipped bit":  func(tb *table, f *tampv1.File) { tb.memory.Object(f.Path)[10] ^= 1 },
		"no size":      func(_ *table, f *tampv1.File) { f.Bytes = 0 },
		"smaller size": func(_ *table, f *tampv1.File) { f.Bytes-- },
		"more rows":    func(_ *table, f *tampv1.File) { f.Rows++ },
		"fewer rows":   func(_ *table, f *tampv1.File) { f.Rows-- },
		"digest":       func(_ *table, f *tampv1.File) { *f.Digest++ },
		"low range":    func(_ *table, f *tampv1.File) { f.MinKey = append(f.MinKey, 0) },
		"high range":   func(_ *table, f *tampv1.File) { f.MaxKey = f.MinKey },
		"order": func(tb *table, f *tampv1.File) {
			first := tb.runs[1].Files[0]
			tb.memory.SetObject(f.Path, tb.memory.Object(first.Path))
			f.Checksum, f.Bytes, f.Rows, f.Digest, f.MinKey, f.MaxKey = first.Checksum, first.Bytes, first.Rows, first.Digest, first.MinKey, first.MaxKey
		},
	} {
		tb := newTable(newestWins, 1000)
		for i := range 3 {
			tb.ingest(t, numbered(i, 3, 100, 20))
		}
		file := tb.runs[1].Files[1]
		damage(tb, file)
		_, err := tb.merge(t.Context(), 0, 3)
		if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != file.Path {
			t.Errorf("%s: got %v, want %s named", name, err, file.Path)
		}
	}
}

func TestNoFlippedByteChangesAMergesRows(t *testing.T) {
	tb := newTable(newestWins, 0)
	tb.ingest(t, numbered(0, 1, 20, 5))
	file := tb.runs[0].Files[0]
	data := tb.memory.Object(file.Path)
	for i := range data {
		data[i] ^= 0x55
		result, err := tb.merge(t.Context(), 0, 1)
		data[i] ^= 0x55
		if _, bad := errors.AsType[*worker.BadInputError](err); !bad && (err != nil || result.Files[0].GetDigest() != file.GetDigest()) {
			t.Fatalf("byte %d: %v, %v", i, result, err)
		}
	}
}

// failingStore fails one request, and counts them all.
type failingStore struct {
	worker.Store
	failAt int64
	// If readsCount is set, so does each read of an answer, since one request may serve a whole file.
	readsCount bool
	requests   atomic.Int64
}

func (s *failingStore) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if s.requests.Add(1) == s.failAt {
		return nil, io.ErrUnexpectedEOF
	}
	body, err := s.Store.Get(ctx, path, offset, length)
	if err == nil && s.readsCount {
		body = failingBody{body, s}
	}
	return body, err
}

type failingBody struct {
	io.ReadCloser
	store *failingStore
}

func (b failingBody) Read(p []byte) (int, error) {
	if b.store.requests.Add(1) == b.store.failAt {
		return 0, io.ErrUnexpectedEOF
	}
	return b.ReadCloser.Read(p)
}

func (s *failingStore) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	if s.requests.Add(1) == s.failAt {
		return io.ErrUnexpectedEOF
	}
	return s.Store.Put(ctx, path, body, size)
}

func TestAnOutageAtAnyRequestBlamesNoInput(t *testing.T) {
	tb := newTable(newestWins, 2<<20)
	tb.ingest(t, numbered(0, 2, 3000, 1000))
	tb.ingest(t, numbered(1, 2, 30, 1000))
	for failAt := int64(1); ; failAt++ {
		store := &failingStore{Store: tb.memory, failAt: failAt, readsCount: true}
		tb.store = store
		_, err := tb.merge(t.Context(), 0, 2)
		if store.requests.Load() < failAt {
			if err != nil || failAt < 8 {
				t.Fatalf("without a failure, after %d requests: %v", failAt, err)
			}
			return
		}
		if _, down := errors.AsType[*worker.StoreDownError](err); !down {
			t.Fatalf("request %d failed: %v", failAt, err)
		}
	}
}

func TestASmallJobTakesOneRequestForEachFile(t *testing.T) {
	tb := smallJob(t)
	store := &failingStore{Store: tb.memory}
	tb.store = store
	if _, err := tb.merge(t.Context(), 0, 10); err != nil || store.requests.Load() != 11 {
		t.Fatal(store.requests.Load(), err)
	}
}

func TestALargeInputTakesTwoRequests(t *testing.T) {
	tb := newTable(newestWins, 0)
	tb.ingest(t, numbered(0, 2, 6000, 1000))
	store := &failingStore{Store: tb.memory}
	tb.store = store
	if _, err := tb.merge(t.Context(), 0, 1); err != nil || store.requests.Load() != 3 {
		t.Fatal(store.requests.Load(), err)
	}
}

func TestACancelledMergeStops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := smallJob(t).merge(ctx, 0, 10); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestRowHashesNeverChangeAndTellRowsApart(t *testing.T) {
	hash := func(key, value string) uint64 { return (&format.Row{Key: []byte(key), Value: []byte(value)}).Hash() }
	if got := hash("key", "value"); got != 0x122ad8b6e7417b03 {
		t.Errorf("hash is %#x: stored digests would no longer match", got)
	}
	if hash("a", "") == (&format.Row{Key: []byte("a"), Deleted: true}).Hash() || hash("ab", "c") == hash("a", "bc") ||
		hash("a", "1")+hash("b", "2") == hash("a", "2")+hash("b", "1") {
		t.Error("different rows have the same digest")
	}
}

// smallJob has ten runs of about 3 KB.
func smallJob(t fataler) *table {
	tb := newTable(newestWins, 0)
	for i := range 10 {
		tb.ingest(t, numbered(i, 10, 100, 14))
	}
	return tb
}

func BenchmarkSmallJob(b *testing.B) {
	tb := smallJob(b)
	b.ReportAllocs()
	for b.Loop() {
		tb.leases = 10
		if _, err := tb.merge(b.Context(), 0, 10); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(tb.runs[0].Files[0].Bytes), "B/input")
}
