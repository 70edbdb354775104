package manifests

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

type store struct {
	*memstore.Store
	gets, puts atomic.Int64
}

func (*store) Addressing() (string, bool) { return "", true }

func (s *store) Stat(_ context.Context, path string) (int64, error) {
	if s.Object(path) == nil {
		return 0, fs.ErrNotExist
	}
	return int64(len(s.Object(path))), nil
}

func (s *store) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	s.gets.Add(1)
	return s.Store.Get(ctx, path, offset, length)
}

func (s *store) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	s.puts.Add(1)
	return s.Store.Put(ctx, path, body, size)
}

// A model is a table of runs with one file each, whose only key is its number, and the snapshot that follows it.
type model struct {
	*testing.T
	store    *store
	bucket   Bucket
	shape    *metadata.Shape
	edition  *Edition
	now      time.Time
	snapshot *Snapshot
	runs     []*tampv1.Run
	changes  *tampv1.Listing
	files    uint64
}

const use = time.Hour

func newModel(t *testing.T, cacheBytes int) *model {
	shape, err := metadata.ShapeOf(&tampv1.TableSpec{FormatOptions: `{"sort_by":["id"],"partition_by":"p","window_by":"at","window_seconds":3600,` +
		`"columns":{"id":"INT64","p":"INT64","at":"INT64/TIMESTAMP(MICROS,UTC)"}}`})
	m := &model{T: t, store: &store{Store: memstore.New()}, shape: shape, now: time.Unix(1e9, 0), changes: &tampv1.Listing{}}
	m.must(err)
	m.bucket = Bucket{m.store, &tampv1.Store{Bucket: "b"}, NewCache(cacheBytes)}
	m.pass(0)
	return m
}

func (m *model) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// pass takes a new edition after some time, and deletes what no load may be answered with any more.
func (m *model) pass(d time.Duration) {
	m.now = m.now.Add(d)
	name := rules.EditionName{Number: uint64(m.now.Unix()), Table: 1}
	m.edition = &Edition{Edition: &tampv1.Edition{Number: name.Number, Folder: name.Folder("root"), UseMs: uint64(use.Milliseconds())}, Table: "t", Asked: m.now}
	m.must(m.store.WalkAfter(m.Context(), "", "", func(object s3store.Entry) {
		if old, _ := rules.ParseEditionPath("root", object.Path); m.now.Sub(time.Unix(int64(old.Number), 0)) > 2*use {
			m.store.SetObject(object.Path, nil)
		}
	}))
}

func (m *model) run(partition string, window int64, position uint64) *tampv1.Run {
	m.files++
	key := binary.BigEndian.AppendUint64([]byte{0}, 1<<63+m.files)
	file := &tampv1.File{Path: strconv.FormatUint(m.files, 10), Rows: 1, Bytes: 10, MinKey: key, MaxKey: key}
	return &tampv1.Run{Partition: partition, Window: window, Position: position, Files: []*tampv1.File{file}}
}

func (m *model) note(at *tampv1.Run, now ...*tampv1.Run) {
	m.changes.Replaced = append(m.changes.Replaced, &tampv1.Span{Partition: at.Partition, Window: at.Window, First: at.Position, Last: at.Position})
	m.changes.Runs = append(m.changes.Runs, now...)
}

func (m *model) add(partition, hour int) {
	run := m.run(strconv.Itoa(partition), int64(hour)*3600, m.files+1)
	m.runs = append(m.runs, run)
	m.note(run, run)
}

func (m *model) follow() error {
	b, err := NewBuilder(m.Context(), m.bucket, m.edition, m.shape, m.files)
	m.must(errors.Join(err, b.Add(m.changes)))
	m.changes = &tampv1.Listing{}
	m.snapshot, err = b.Finish(m.Context(), m.snapshot, m.now)
	return err
}

func (m *model) want(snapshot int64, runs []*tampv1.Run, filter string, chosen func(*tampv1.Run) bool) {
	m.Helper()
	scan := Scan{Root: "root", Table: &tampv1.Table{Id: 1}, Shape: m.shape, Snapshot: snapshot}
	if filter != "" {
		var err error
		scan.Filter, err = predicate.Parse(filter)
		m.must(err)
	}
	var got, wanted []string
	m.must(m.bucket.Plan(m.Context(), scan, func(f File) error {
		got = append(got, fmt.Sprint(f.Address, f.Window, f.Partition))
		return nil
	}))
	for _, run := range runs {
		if chosen == nil || chosen(run) {
			wanted = append(wanted, fmt.Sprint("s3://b/"+run.Files[0].Path, run.Window, run.Partition))
		}
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(wanted))) {
		m.Fatalf("%q plans %d files, and not the %d that it should", filter, len(got), len(wanted))
	}
}

func TestSnapshotsHaveExactlyTheListedFiles(t *testing.T) {
	for seed := range uint64(3) {
		m, r := newModel(t, int(seed)<<16), rand.New(rand.NewPCG(seed, 1))
		for range 50 {
			earlier, earlierRuns := m.snapshot, slices.Clone(m.runs)
			odds := 1 << (3 + r.IntN(10))
			m.runs = slices.DeleteFunc(m.runs, func(run *tampv1.Run) bool {
				gone := r.IntN(odds) == 0
				if gone {
					m.note(run)
				}
				return gone
			})
			for i, run := range m.runs {
				if r.IntN(odds) == 0 {
					m.runs[i] = m.run(run.Partition, run.Window, run.Position)
					if m.note(run, m.runs[i]); r.IntN(2) == 0 { // It is joined.
						m.runs[i].Window, m.runs[i].WindowSeconds = run.Window/86400*86400, 86400
					}
				}
			}
			for range r.IntN(1 << r.IntN(12)) {
				m.add(r.IntN(140)-20, r.IntN(100))
			}
			if r.IntN(3) == 0 {
				m.pass(use / 3)
			}
			m.must(m.follow())
			for _, each := range m.snapshot.manifests {
				if name, _ := rules.ParseEditionPath("root", each.path); m.now.Sub(time.Unix(int64(name.Number), 0)) > use {
					t.Fatalf("%s is shared beyond its edition's time", each.path)
				}
			}
			p, hour, file := r.IntN(140)-20, r.Int64N(100), r.Uint64N(m.files+1)
			m.want(m.snapshot.ID, m.runs, "", nil)
			m.want(m.snapshot.ID, m.runs, fmt.Sprintf("p < %d AND at = '%s' OR id = %d", p, time.Unix(hour*3600, 0).UTC().Format(time.RFC3339), file), func(run *tampv1.Run) bool {
				cell := m.shape.CellOf(run)
				return metadata.PartitionNumber(run.Partition) < int64(p) && cell.Window <= hour*3600 && hour*3600 <= cell.Last() || run.Files[0].Path == strconv.FormatUint(file, 10)
			})
			if earlier != nil {
				m.want(earlier.ID, earlierRuns, "", nil)
			}
		}
	}
}

func TestAChangeOrAQueryTouchesFewManifests(t *testing.T) {
	m := newModel(t, 0)
	for i := range 256 * 256 {
		m.add(1000+i/256, i%256)
	}
	m.must(m.follow())
	for filter, chosen := range map[string]func(*tampv1.Run) bool{
		"p = 1100":                    func(run *tampv1.Run) bool { return run.Partition == "1100" },
		"at = '1970-01-02T00:30:00Z'": func(run *tampv1.Run) bool { return run.Window == 86400 },
	} {
		if m.want(m.snapshot.ID, m.runs, filter, chosen); m.store.gets.Swap(0) != 1+8 {
			t.Errorf("%s did not read just the list and 8 of the 64 manifests", filter)
		}
	}
	const loads = 300
	m.store.puts.Store(0)
	for i := range loads * 20 {
		if m.add(1000+i*7%256, i*13%256); i%20 == 19 {
			m.must(m.follow())
		}
	}
	if puts, listed := m.store.puts.Swap(0), len(m.snapshot.manifests); puts > 2*loads+20 || listed > 64+20 {
		t.Errorf("%d loads made %d objects, and left %d manifests", loads, puts, listed)
	}
	if m.must(m.follow()); m.store.puts.Load() > 0 {
		t.Error("a load of the same version wrote something")
	}
}

func TestADamagedManifestIsNotCopied(t *testing.T) {
	m := newModel(t, 0)
	m.add(1, 1)
	m.add(2, 2)
	m.must(m.follow())
	base := m.snapshot
	path := base.manifests[0].path
	sound := m.store.Object(path)
	for i := range sound {
		damaged := slices.Clone(sound)
		damaged[i] ^= 1
		m.store.SetObject(path, damaged)
		m.note(m.runs[0])
		m.snapshot = base
		if err := m.follow(); !errors.Is(err, ErrLost) {
			m.must(err)
			m.want(m.snapshot.ID, m.runs[1:], "", nil)
		}
	}
}

func TestAPlanFindsOnlyItsOwnTablesSnapshotOfAnEarlierIncarnation(t *testing.T) {
	m := newModel(t, 0)
	m.add(1, 1)
	m.must(m.follow())
	for name, want := range map[string]error{"t": nil, "other": ErrLost} {
		files, table := 0, &tampv1.Table{Id: 1, Incarnation: 7, Spec: &tampv1.TableSpec{Name: name}}
		scan := Scan{Root: "root", Table: table, Shape: m.shape, Snapshot: m.snapshot.ID}
		count := func(File) error { files++; return nil }
		if err := m.bucket.Plan(t.Context(), scan, count); !errors.Is(err, want) || (files == 1) != (want == nil) {
			t.Errorf("%s: %d files, and %v", name, files, err)
		}
		if scan.Snapshot++; !errors.Is(m.bucket.Plan(t.Context(), scan, count), ErrLost) {
			t.Errorf("%s has a snapshot that was never made", name)
		}
	}
}
