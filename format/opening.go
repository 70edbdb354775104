package format

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A remote store takes tens of milliseconds to answer, so up to this many runs are opened at once.
	maxOpening = 16
	// One more is opened at once for each such part of the time that the store takes.
	waitPerOpening = 2 * time.Millisecond
	// One connection to a remote store carries far less than a worker can merge, so another is used for each such part of a job.
	bytesPerOpening = 4 << 20
)

// A distance is the shortest time that a store has taken to give an input. Requests sent together hide
// that much. Any more is a queue at the store, which they would only lengthen, each on its own connection.
type distance struct{ shortest atomic.Int64 }

// saw ignores a packed file, which may have come from a pack that the worker had in memory, or was already fetching.
func (d *distance) saw(file *tampv1.File, took time.Duration) {
	if packname.IsPacked(file.GetPath()) {
		return
	}
	for {
		old := d.shortest.Load()
		if old != 0 && old <= int64(took) || d.shortest.CompareAndSwap(old, max(int64(took), 1)) {
			return
		}
	}
}

// widthFor returns how many of a job's files to open at once.
func (d *distance) widthFor(job *tampv1.Job) int {
	if d.shortest.Load() == 0 {
		return maxOpening // This costs a close store little, and the other guess would cost a distant one much.
	}
	var total uint64
	for _, run := range job.GetInputs() {
		for _, file := range run.Files {
			total += file.Bytes
		}
	}
	return int(min(1+max(uint64(d.shortest.Load()/int64(waitPerOpening)), total/bytesPerOpening), maxOpening))
}

// start moves each cursor to its first row, width at a time. All are fetched before any is read: between
// waits for the store, a format's code would meet cold caches each time.
func start(ctx context.Context, cursors []cursor, width int) error {
	if err := each(ctx, cursors, width, (*cursor).fetch); err != nil {
		return err
	}
	return each(ctx, cursors, width, (*cursor).next)
}

// each keeps a goroutine for many cursors. With errgroup.SetLimit, each would grow a stack of its own.
func each(ctx context.Context, cursors []cursor, width int, step func(*cursor) error) error {
	group, failed := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(width, len(cursors)) {
		group.Go(func() error {
			for i := taken.Add(1) - 1; int(i) < len(cursors) && failed.Err() == nil; i = taken.Add(1) - 1 {
				if err := step(&cursors[i]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
