// Package manifests keeps a table's Iceberg manifests in step with its listings, and plans scans from them.
//
// It remembers only a summary of each manifest. One that may have lost a file is read back, from a cache or from the store.
package manifests

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/internal/iceberg/avro"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// So many manifests are read or written at once.
const parallelManifests = 64

// A Snapshot's files never change. Later ones share its manifests.
type Snapshot struct {
	metadata.Snapshot
	// ListPath is that of its manifest list.
	ListPath string
	// SharedUntil is the last time at which a request may be answered with it.
	SharedUntil time.Time
	manifests   []*manifest
	// showings has what engines were last shown of it, by whether the load was thorough.
	showings map[bool]showing
}

type manifest struct {
	path                     string
	size, files, rows, bytes int64
	spec                     metadata.Spec
	box
	batch       int64
	sharedUntil time.Time
	// These are its record and its note in a list.
	record, extent []byte
	// passedBy has found no fault in its files.
	passedBy *StandIns
}

var batches atomic.Int64

// ErrLost means that the store has lost or damaged a manifest.
var ErrLost = errors.New("a manifest is gone or damaged")

func noteLoss(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, avro.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	return err
}

// A Builder makes a snapshot from the parts of a listing. It is for one goroutine.
type Builder struct {
	recorder
	bucket  Bucket
	edition *Edition
	compare func(a, b string) int
	headers [metadata.Specs]func() map[string]string

	ctx context.Context
	// Bands are sorted by one group, which hands their tiles to the other.
	sorting, storing *errgroup.Group

	pools    [metadata.Specs][]entry
	replaced replaced
	changed  bool
	// guarded is the table's guarded version. An append that is based on an earlier snapshot is a conflict.
	guarded uint64

	mu        sync.Mutex
	manifests []*manifest
}

// NewBuilder begins the snapshot of a table's version. End ctx to abandon it.
func NewBuilder(ctx context.Context, bucket Bucket, edition *Edition, shape *metadata.Shape, version uint64) (*Builder, error) {
	id, err := edition.nextSnapshot()
	b := &Builder{
		recorder: recorder{Shape: shape, bucket: bucket.Address(""), table: edition.Table, snapshot: id, sequence: int64(version) + 1},
		bucket:   bucket, edition: edition, compare: shape.ComparePartitions(), sorting: &errgroup.Group{},
	}
	for spec := range metadata.Specs {
		b.headers[spec] = sync.OnceValue(func() map[string]string { return manifestHeader(shape, spec) })
	}
	b.storing, b.ctx = errgroup.WithContext(ctx)
	b.sorting.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	b.storing.SetLimit(parallelManifests)
	return b, err
}

// NewTagBuilder is NewBuilder for a table as a backup has it.
func NewTagBuilder(ctx context.Context, bucket Bucket, edition *Edition, shape *metadata.Shape, version uint64) (*Builder, error) {
	b, err := NewBuilder(ctx, bucket, edition, shape, version)
	b.snapshot |= tagBit
	return b, err
}

// Add takes the next part.
func (b *Builder) Add(part *tampv1.Listing) error {
	b.replaced, b.changed = append(b.replaced, part.GetReplaced()...), b.changed || len(part.GetReplaced())+len(part.GetRuns()) > 0
	b.guarded = max(b.guarded, part.GetTable().GetGuardedVersion())
	for _, run := range part.GetRuns() {
		spec := b.SpecOf(b.CellOf(run))
		for _, f := range run.GetFiles() {
			b.pools[spec] = append(b.pools[spec], b.entryOf(run, spec, f))
		}
		if len(b.pools[spec]) >= poolEntries {
			b.flush(spec)
			b.pools[spec] = make([]entry, 0, poolEntries+tileEntries)
		}
	}
	return context.Cause(b.ctx)
}

func (b *Builder) flush(spec metadata.Spec) {
	batch := batches.Add(1)
	cutTiles(b.pools[spec], b.compare, func(band []entry) {
		b.sorting.Go(func() error {
			for _, tile := range tilesOf(band) {
				b.storing.Go(func() error { return b.write(spec, batch, tile) })
			}
			return nil
		})
	})
	b.pools[spec] = nil
}

func (b *Builder) write(spec metadata.Spec, batch int64, entries []entry) error {
	if len(entries) == 0 || b.ctx.Err() != nil {
		return b.ctx.Err()
	}
	file := encodeManifest(maps.Clone(b.headers[spec]()), entries)
	path, err := b.bucket.Write(b.ctx, b.edition.Path("m.avro"), file)
	if err != nil {
		return err
	}
	m := &manifest{
		path: path, size: int64(len(file)), files: int64(len(entries)),
		spec: spec, box: boxOf(entries, b.compare), batch: batch, sharedUntil: b.edition.sharedUntil(),
	}
	for i := range entries {
		m.rows, m.bytes = m.rows+entries[i].rows, m.bytes+entries[i].bytes
	}
	m.record, m.extent = b.listRecord(m), b.Extent(m.leastPartition, m.mostPartition, m.leastWindow, m.lastSecond)
	b.keep(m)
	b.bucket.Cache.put(m.path, file)
	return nil
}

func (b *Builder) keep(m *manifest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.manifests = append(b.manifests, m)
}

// Finish returns a snapshot with which a request of some time may be answered. If the listing had only changes, base is
// the snapshot that they follow. That is the result too, if it will do.
func (b *Builder) Finish(ctx context.Context, base *Snapshot, asked time.Time) (*Snapshot, error) {
	if base != nil && !b.changed && uint64(base.Sequence-1) >= b.guarded && asked.Before(base.SharedUntil) {
		return base, b.storing.Wait()
	}
	var err error
	if base != nil {
		err = b.carryOver(base.manifests, asked)
	}
	for spec := range metadata.Specs {
		b.flush(spec)
	}
	if err := errors.Join(b.sorting.Wait(), b.storing.Wait(), err); err != nil {
		return nil, err
	}
	s := &Snapshot{ListPath: b.edition.GetFolder() + listName(b.snapshot), SharedUntil: b.edition.sharedUntil(), manifests: b.manifests}
	s.Snapshot = metadata.Snapshot{ID: b.snapshot, Sequence: b.sequence, UnixMs: asked.UnixMilli(), List: b.bucket.Address(s.ListPath)}
	for _, m := range s.manifests {
		s.Files, s.Rows, s.Bytes = s.Files+m.files, s.Rows+m.rows, s.Bytes+m.bytes
		if m.sharedUntil.Before(s.SharedUntil) {
			s.SharedUntil = m.sharedUntil
		}
	}
	// The list's name follows from the snapshot's id. So if its write is in doubt, the caller builds another snapshot.
	list := b.encodeList(s.manifests)
	return s, b.bucket.Put(freshname.Renaming(ctx), s.ListPath, bytes.NewReader(list), int64(len(list)))
}

// carryOver keeps the manifests that it can. The rest lose their replaced files, and are written again or pooled.
func (b *Builder) carryOver(old []*manifest, asked time.Time) error {
	var reading errgroup.Group
	reading.SetLimit(parallelManifests)
	b.replaced.sort()
	pooled := batchesToPool(old)
	for _, m := range old {
		spans, shared := b.replaced.within(&m.box, b.compare), asked.Before(m.sharedUntil) && !pooled[m.batch]
		if spans == nil && shared {
			b.keep(m)
			continue
		}
		reading.Go(func() error {
			entries, err := b.bucket.entriesOf(b.ctx, m.path, m.size)
			if err != nil {
				return noteLoss(err)
			}
			if entries = slices.DeleteFunc(entries, spans.has); shared && len(entries) == int(m.files) {
				b.keep(m)
				return nil
			}
			if b.bucket.Cache.demote(m.path); !pooled[m.batch] {
				b.storing.Go(func() error { return b.write(m.spec, m.batch, entries) })
				return nil
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			b.pools[m.spec] = append(b.pools[m.spec], entries...)
			return nil
		})
	}
	return reading.Wait()
}
