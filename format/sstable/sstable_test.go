package sstable_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	pebblesst "github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

var spec = &tampv1.TableSpec{Format: sstable.Name}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// An engine is a real Pebble database, each of whose flushes becomes a run.
type engine struct {
	*pebble.DB
	dir     string
	options *pebble.Options
	store   *memstore.Store
	runs    []*tampv1.Run
}

func newEngine(t *testing.T, configure func(*pebble.Options)) *engine {
	e := &engine{dir: t.TempDir(), store: &memstore.Store{}}
	e.options = &pebble.Options{DisableAutomaticCompactions: true, Logger: quiet{pebble.DefaultLogger}}
	configure(e.options)
	e.options.EnsureDefaults()
	e.DB = must(pebble.Open(e.dir, e.options))
	t.Cleanup(func() { _ = e.Close() })
	return e
}

func (e *engine) flush(t *testing.T) {
	if err := e.Flush(); err != nil {
		t.Fatal(err)
	}
	for _, path := range must(filepath.Glob(e.dir + "/*.sst"))[len(e.runs):] {
		data := must(os.ReadFile(path))
		e.store.SetObject(path, data)
		file := &tampv1.File{Path: path, Bytes: uint64(len(data)), Rows: e.properties(t, data).NumEntries, MaxKey: []byte{255}}
		e.runs = append(e.runs, &tampv1.Run{Files: []*tampv1.File{file}})
	}
}

func (e *engine) properties(t *testing.T, data []byte) pebblesst.Properties {
	table := must(pebblesst.NewMemReader(data, e.options.MakeReaderOptions()))
	defer table.Close()
	return must(table.ReadPropertiesBlock(t.Context(), nil))
}

// merge returns the one output of a merge of all the runs.
func (e *engine) merge(t *testing.T) ([]byte, error) {
	lease := &tampv1.Lease{Table: spec, Job: &tampv1.Job{Inputs: e.runs, MayDropTombstones: true}}
	result, err := format.Merger(sstable.Format).Merge(t.Context(), worker.NewTask(lease, e.store, nil))
	if err != nil {
		return nil, err
	}
	return e.store.Object(result.Files[0].Path), nil
}

// ingestInto gives a file to a new database of the same engine.
func ingestInto(t *testing.T, configure func(*pebble.Options), data []byte) *engine {
	e := newEngine(t, configure)
	path := filepath.Join(t.TempDir(), "merged.sst")
	if err := errors.Join(os.WriteFile(path, data, 0o600), e.Ingest(t.Context(), []string{path})); err != nil {
		t.Fatal(err)
	}
	return e
}

func (e *engine) contents() map[string]string {
	all := map[string]string{}
	rows := must(e.NewIter(nil))
	defer rows.Close()
	for rows.First(); rows.Valid(); rows.Next() {
		all[string(rows.Key())] = string(rows.Value())
	}
	return all
}

func compressed(profile *pebblesst.CompressionProfile) func(*pebble.Options) {
	return func(o *pebble.Options) {
		o.FormatMajorVersion = pebble.FormatNewest
		o.Levels[0].Compression = func() *pebblesst.CompressionProfile { return profile }
	}
}

var engines = map[string]func(*pebble.Options){
	"default":           func(*pebble.Options) {},
	"rows of version 4": func(o *pebble.Options) { o.FormatMajorVersion = pebble.FormatVirtualSSTables },
	"value blocks": func(o *pebble.Options) {
		o.FormatMajorVersion, o.Experimental.EnableValueBlocks = pebble.FormatVirtualSSTables, func() bool { return true }
	},
	"columns":         func(o *pebble.Options) { o.FormatMajorVersion = pebble.FormatColumnarBlocks },
	"checked footer":  func(o *pebble.Options) { o.FormatMajorVersion = pebble.FormatTableFormatV6 },
	"two-level index": func(o *pebble.Options) { o.Levels[0].BlockSize, o.Levels[0].IndexBlockSize = 128, 128 },
	"bloom":           func(o *pebble.Options) { o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) },
	"zstd rows": func(o *pebble.Options) {
		o.Levels[0].Compression = func() *pebblesst.CompressionProfile { return pebblesst.ZstdCompression }
	},
	"zstd":         compressed(pebblesst.ZstdCompression),
	"minlz":        compressed(pebblesst.MinLZCompression),
	"uncompressed": compressed(pebblesst.NoCompression),
	"unused merge operator": func(o *pebble.Options) {
		o.Merger = &pebble.Merger{Name: "counters", Merge: pebble.DefaultMerger.Merge}
	},
}

// churn flushes four times. Snapshots keep several versions of a key in one file.
func (e *engine) churn(t *testing.T, random *rand.Rand) {
	for flush := range 4 {
		var err error
		var snapshots []*pebble.Snapshot
		for i := range 1500 {
			key := fmt.Appendf(nil, "%0*d", random.IntN(4)*random.IntN(60), random.IntN(300))
			switch choice := random.IntN(20); {
			// Pebble's writer panics if a block ends with the empty key, and with the race detector if a
			// block of columns begins with it.
			case choice == 0 && e.options.Levels[0].BlockSize > 1000 && e.FormatMajorVersion() < pebble.FormatColumnarBlocks:
				key = []byte{}
				fallthrough
			case choice < 16:
				err = errors.Join(err, e.Set(key, bytes.Repeat([]byte{byte(i)}, random.IntN(3)*random.IntN(150)), pebble.NoSync))
			case choice == 16 && e.FormatMajorVersion() >= pebble.FormatDeleteSizedAndObsolete:
				err = errors.Join(err, e.DeleteSized(key, 7, pebble.NoSync))
			default:
				err = errors.Join(err, e.Delete(key, pebble.NoSync))
			}
			if i%400 == 0 {
				snapshots = append(snapshots, e.NewSnapshot())
			}
		}
		err = errors.Join(err, e.Set(fmt.Append(nil, "once", flush), []byte("v"), nil), e.SingleDelete(fmt.Append(nil, "once", flush-1), nil))
		e.flush(t)
		for _, snapshot := range snapshots {
			err = errors.Join(err, snapshot.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestALiveDatabasesFilesMergeIntoOneThatItReadsTheSame(t *testing.T) {
	for name, configure := range engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEngine(t, configure)
			e.churn(t, rand.New(rand.NewPCG(1, uint64(len(name)))))
			merged, err := e.merge(t)
			if err != nil {
				t.Fatal(err)
			}
			after, want := ingestInto(t, configure, merged), e.contents()
			if got := after.contents(); !maps.Equal(got, want) {
				t.Errorf("the merged file has %d keys, the database %d, and they differ", len(got), len(want))
			}
			for key, value := range want {
				got, closer, err := after.Get([]byte(key))
				if err != nil || string(got) != value {
					t.Fatalf("getting %q gave %q, %v; want %q", key, got, err, value)
				}
				_ = closer.Close()
			}
			in, out := e.properties(t, e.store.Object(e.runs[0].Files[0].Path)), e.properties(t, merged)
			if out.FilterPolicyName != in.FilterPolicyName || out.CompressionName != strings.Replace(in.CompressionName, "MinLZ", "Snappy", 1) {
				t.Errorf("the inputs have %q and %q, the output %q and %q", in.FilterPolicyName, in.CompressionName, out.FilterPolicyName, out.CompressionName)
			}
			if out.NumEntries != uint64(len(want)) {
				t.Errorf("the output counts %d entries, want %d", out.NumEntries, len(want))
			}
		})
	}
}

func TestARangeOfKeysIsWhatTheDatabaseHasThere(t *testing.T) {
	for name, configure := range engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(2, uint64(len(name))))
			e := newEngine(t, configure)
			e.churn(t, random)
			all := e.contents()
			keys := slices.Sorted(maps.Keys(all))
			for range 30 {
				first := random.IntN(len(keys))
				want := keys[first:min(first+1+random.IntN(3)*random.IntN(50), len(keys))]
				var got []string
				between := format.KeyRange{Min: []byte(want[0]), Max: []byte(want[len(want)-1])}
				err := format.ScanRange(t.Context(), e.store, sstable.Format, spec, e.runs, between, func(_ *tampv1.Run, row *format.Row) error {
					if got = append(got, string(row.Key)); string(row.Value) != all[string(row.Key)] {
						return fmt.Errorf("key %q has a stale value", row.Key)
					}
					return nil
				})
				if err != nil || !slices.Equal(got, want) {
					t.Fatalf("got %q, %v; want %q", got, err, want)
				}
			}
		})
	}
}

func TestAFilterOfPrefixesIsNotRemadeAsOneOfWholeKeys(t *testing.T) {
	configure := func(o *pebble.Options) {
		versioned := *pebble.DefaultComparer
		versioned.Split = func(key []byte) int { return min(len(key), 5) }
		o.Comparer, o.Levels[0].FilterPolicy = &versioned, bloom.FilterPolicy(10)
	}
	e := newEngine(t, configure)
	for i := range 100 {
		if err := e.Set(fmt.Appendf(nil, "%05d@1", i), []byte("v"), nil); err != nil {
			t.Fatal(err)
		}
	}
	e.flush(t)
	if name := e.properties(t, must(e.merge(t))).FilterPolicyName; name != "" {
		t.Errorf("the output has the filter %q", name)
	}
}

func TestWhatAMergeWouldLoseIsRefusedOnOpening(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	reversed := *pebble.DefaultComparer
	reversed.Name = "reversed"
	for want, test := range map[string]struct {
		comparer *pebble.Comparer
		write    func(*pebblesst.Writer) error
	}{
		"range deletions": {nil, func(w *pebblesst.Writer) error { return w.DeleteRange(a, b) }},
		"range keys":      {nil, func(w *pebblesst.Writer) error { return w.RangeKeySet(a, b, nil, b) }},
		"merge operands":  {nil, func(w *pebblesst.Writer) error { return w.Merge(a, b) }},
		"reversed":        {&reversed, func(w *pebblesst.Writer) error { return w.Set(a, b) }},
	} {
		for _, version := range []pebblesst.TableFormat{pebblesst.TableFormatPebblev2, pebblesst.TableFormatMax} {
			var file objstorage.MemObj
			w := pebblesst.NewWriter(&file, pebblesst.WriterOptions{TableFormat: version, Comparer: test.comparer})
			if err := errors.Join(test.write(w), w.Close()); err != nil {
				t.Fatal(err)
			}
			_, err := must(sstable.Format.Codec(spec)).NewReader(bytes.NewReader(file.Data()), file.Size())
			if !errors.Is(err, format.ErrUnsupported) || !strings.Contains(err.Error(), want) {
				t.Errorf("%v, %s: got %v", version, want, err)
			}
		}
	}
}
