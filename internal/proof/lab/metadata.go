package lab

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// The shape of a file that exists only as metadata.
const (
	keyBytes  = 48
	nameBytes = 32
	fileRows  = 10_000
	fileBytes = 1 << 20
	// The default policy leaves a run of this size alone.
	fullFileBytes = 1 << 30
)

// partition is that of every run.
const partition = "tenant-0042/eu-west"

// preloadRuns is the most runs that one untimed ingest carries.
const preloadRuns = 1000

// madeUpRun keeps the messages of a run of one file together, so that a writer can make them at once, and reuse them.
type madeUpRun struct {
	run    tampv1.Run
	file   tampv1.File
	files  [1]*tampv1.File
	digest uint64
	keys   [2 * keyBytes]byte
	stamp  [8]byte
}

// makeUp fills in the nth run of a lease. The keys of all runs overlap.
func (m *madeUpRun) makeUp(seed uint64, lease *client.Lease, n int, window int64) *tampv1.Run {
	hash := mix(seed, lease.GetToken().GetCounter(), uint64(n))
	for at := 0; at < len(m.keys); at += 8 {
		hash = mix(hash)
		binary.BigEndian.PutUint64(m.keys[at:], hash)
	}
	m.keys[0] &^= 0x80
	m.keys[keyBytes] |= 0x80
	m.digest = mix(hash, 1)
	m.file.Path, m.file.Bytes, m.file.Rows, m.file.Digest = lease.Path(fileName(m.digest)), fileBytes, fileRows, &m.digest
	m.file.MinKey, m.file.MaxKey, m.file.Blob = m.keys[:keyBytes], m.keys[keyBytes:], m.stamp[:0]
	m.files[0], m.run.Files, m.run.Partition, m.run.Window = &m.file, m.files[:], partition, window
	return &m.run
}

// A writer commits made-up runs, one ingest after another.
type writer struct {
	*bench
	client *client.Client
	madeUp []madeUpRun
	runs   []*tampv1.Run
}

// newWriter returns the ith writer, whose ingests have at most so many runs.
func (b *bench) newWriter(i, runs int) writer {
	return writer{b, b.cluster.client(i), make([]madeUpRun, runs), make([]*tampv1.Run, runs)}
}

// ingest takes a lease and commits n runs of one window, once adjust has seen them.
func (w writer) ingest(ctx context.Context, t *table, window int64, n int, adjust func(runs []*tampv1.Run)) error {
	ingest, err := w.beginIngest(ctx, w.client, t.name)
	if err != nil {
		return fmt.Errorf("begin an ingest into %s: %w", t.name, err)
	}
	runs := w.runs[:n]
	for i := range runs {
		runs[i] = w.madeUp[i].makeUp(w.seed, ingest.Lease, i, window)
	}
	adjust(runs)
	return w.commitIngest(ctx, t, ingest, runs)
}

// fileName returns a name that looks like a UUID, as many engines' names do.
func fileName(seed uint64) string {
	var id [nameBytes / 2]byte
	binary.BigEndian.PutUint64(id[:], seed)
	binary.BigEndian.PutUint64(id[8:], mix(seed))
	var name [nameBytes]byte
	hex.Encode(name[:], id[:])
	return string(name[:])
}

func (b *bench) commitIngest(ctx context.Context, t *table, ingest *client.Ingest, runs []*tampv1.Run) error {
	// The sums are taken while the runs are still in this core's cache.
	added, size := contentsOf(runs), bytesOf(runs)
	version, err := ingest.Commit(ctx, runs...)
	if err != nil {
		return fmt.Errorf("commit an ingest into %s: %w", t.name, err)
	}
	t.acknowledge(added, version)
	b.tally.ingested(size)
	return nil
}

// cellOf chooses where the ith job's runs go.
func (b *bench) cellOf(i int) (t *table, window int64) {
	t = b.tableOf(i)
	switch hash := mix(b.seed, uint64(i), 1); {
	case b.isCold(hash):
		return b.coldCell(uint64(i))
	case b.overwrites():
		window = int64(hash % uint64(t.cells.Load()))
	case b.cells > 0:
		window = int64(hash % uint64(b.cells))
		raise(&t.cells, window+1)
	default:
		window = t.cells.Add(1) - 1
	}
	return t, window
}

// feedMetadata ingests the runs that make the ith job possible.
func (b *bench) feedMetadata(ctx context.Context, i int, due time.Time) error {
	t, window := b.cellOf(i)
	w := b.newWriter(i, b.runsPerIngest)
	return b.inIngests(due, func(_, n int, due time.Time) error {
		return w.ingest(ctx, t, window, n, func(runs []*tampv1.Run) { stamp(runs[n-1], due) })
	})
}

// inIngests splits a job's runs into ingests, and sends one after another. If the first is late, so are the rest.
func (b *bench) inIngests(due time.Time, send func(first, n int, due time.Time) error) error {
	late := time.Since(due)
	for first := 0; first < b.fanIn; first += b.runsPerIngest {
		if err := send(first, min(b.runsPerIngest, b.fanIn-first), due); err != nil {
			return err
		}
		due = due.Add(b.timeIngest(due) - late)
	}
	return nil
}

// timeIngest records how long an ingest that has just committed took, and returns that.
func (b *bench) timeIngest(due time.Time) time.Duration {
	took := time.Since(due)
	b.tally.ingest.add(took)
	raise(&b.tally.slowestIngest, int64(took))
	return took
}

// preload gives each table new cells, in a few large ingests. A cell gets some full runs, and then some small ones.
func (b *bench) preload(ctx context.Context, tables []*table, cells func(*table) int, small, full int) error {
	type batch struct {
		table *table
		first int64
		cells int
	}
	perCell := small + full
	perBatch := max(preloadRuns/perCell, 1)
	var batches []batch
	runs := 1
	for _, t := range tables {
		for left := cells(t); left > 0; left -= perBatch {
			n := min(left, perBatch)
			runs += n * perCell
			batches = append(batches, batch{t, t.cells.Add(int64(n)) - int64(n), n})
		}
	}
	// Small tables make small ingests, so more of those are in flight.
	return parallel(ctx, min(max(64, 64*preloadRuns*len(batches)/runs), 512), len(batches), func(ctx context.Context, i int) error {
		batch, now := batches[i], time.Now()
		n := batch.cells * perCell
		return b.newWriter(i, n).ingest(ctx, batch.table, batch.first, n, func(runs []*tampv1.Run) {
			for i, run := range runs {
				run.Window += int64(i / perCell)
				if i%perCell < full {
					run.Files[0].Bytes = fullFileBytes
				} else if i%perCell == b.fanIn-1 && full == 0 {
					stamp(run, now)
				}
			}
		})
	})
}

// stamp writes into a run when its ingest was due. The grant then tells any worker how long the job waited.
func stamp(run *tampv1.Run, due time.Time) {
	file := run.Files[0]
	file.Blob = binary.BigEndian.AppendUint64(file.Blob[:0], uint64(due.UnixNano()))
}

// latestStamp is 0 for a job that only merges the outputs of others.
func latestStamp(runs []*tampv1.Run) (unixNanos int64) {
	for _, run := range runs {
		if blob := run.GetFiles()[0].GetBlob(); len(blob) == 8 {
			unixNanos = max(unixNanos, int64(binary.BigEndian.Uint64(blob)))
		}
	}
	return unixNanos
}

// mergeMetadata returns one file that holds all the inputs' rows. With overwrite it holds only those
// of the newest file, as if every run had the same keys.
func mergeMetadata(job *tampv1.Job, path string, overwrite bool) worker.Result {
	first := job.GetInputs()[0].GetFiles()[0]
	out := &tampv1.File{Path: path, MinKey: first.GetMinKey(), MaxKey: first.GetMaxKey(), Digest: new(uint64)}
	result := worker.Result{Files: []*tampv1.File{out}}
	if overwrite {
		result.Drops = &tampv1.Drops{}
	}
	for _, run := range job.GetInputs() {
		for _, in := range run.GetFiles() {
			if overwrite {
				result.Drops.Overwritten += out.Rows
				result.Drops.Digest += *out.Digest
				out.Bytes, out.Rows, *out.Digest = 0, 0, 0
			}
			out.Bytes += in.GetBytes()
			out.Rows += in.GetRows()
			*out.Digest += in.GetDigest()
			if bytes.Compare(in.GetMinKey(), out.MinKey) < 0 {
				out.MinKey = in.GetMinKey()
			}
			if bytes.Compare(in.GetMaxKey(), out.MaxKey) > 0 {
				out.MaxKey = in.GetMaxKey()
			}
		}
	}
	return result
}
