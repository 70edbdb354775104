package tableops

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A batch holds a shard's loop for a few milliseconds, so other tables hardly notice an import.
	importBatchFiles     = 2000
	importBatchBytes     = 512 << 10
	importBatchSequences = 2000
	// Tables at once. A table's batches go in order, and small ones share log entries.
	parallelImports = 128
	// A table's batches of this many files take the place of one small table, so that at most 16 full batches are in flight.
	filesPerPlace = importBatchFiles * 16 / parallelImports
	// A table's batches can be judged in any order, and so this many at once.
	parallelDryRuns = 4
)

func eachTable(ctx context.Context, tables []*importing, do func(context.Context, *importing) error) error {
	group, ctx := errgroup.WithContext(ctx)
	places := semaphore.NewWeighted(parallelImports)
	for _, t := range tables {
		taken := int64(max(min(filesIn(t.Runs), importBatchFiles)/filesPerPlace, 1))
		if err := places.Acquire(ctx, taken); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer places.Release(taken)
			return do(ctx, t)
		})
	}
	return group.Wait()
}

// An importBatch is one request, and the runs of the manifest that it carries.
type importBatch struct {
	runs    []manifest.Run
	request *tampv1.ImportRequest
	present []bool
}

// batches makes at least one, since even an empty request ends an unfinished import. Their runs are not yet decoded.
func (t *importing) batches(left []manifest.Run, dryRun bool) (all []importBatch) {
	declares := t.declaration != nil && !dryRun
	for sequences, more := t.Sequences, true; more; {
		request := &tampv1.ImportRequest{Table: t.Name, Id: t.id, Incarnation: t.incarnation, DryRun: dryRun, Name: t.importName, Borrowed: t.Borrowed, Joining: t.Joining, CheckedRuns: t.checkedRuns}
		request.OffsetsInDoubt = t.OffsetsInDoubt
		if t.unfinished.GetImportName() != "" { // Nothing is sent unless checkGoesOn allows this.
			request.TakeOverVersion = &t.unfinished.Version
		}
		n := min(len(sequences), importBatchSequences)
		request.Sequences, sequences = sequences[:n], sequences[n:]
		runs, files, size := 0, 0, 0
		for ; n == 0 && runs < len(left); runs++ {
			files, size = files+left[runs].Files(), size+left[runs].Size()
			if runs > 0 && (files > importBatchFiles || size > importBatchBytes) {
				break
			}
		}
		if declares && runs > 0 {
			request.Declare, declares = []*tampv1.DeclareSchemaRequest{t.declaration}, false
		}
		all, left = append(all, importBatch{runs: left[:runs], request: request}), left[runs:]
		more = len(left)+len(sequences) > 0
		request.More = more
	}
	return all
}

func (b *importBatch) send(ctx context.Context, conn *connection, written *copies) error {
	for _, run := range b.runs {
		b.request.Runs = append(b.request.Runs, written.locate(run.Decode()))
	}
	b.request.Borrowed = new(rules.Borrows(b.request)) // Without it the request could pass for an early release's.
	b.request.OffsetsInDoubt = b.request.OffsetsInDoubt && conn.Node.GetStoredLevel() >= wire.Level6
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	response, err := conn.importGuarded(ctx, b.request)
	if err != nil {
		return fmt.Errorf("table %q: %w", b.request.Table, err)
	}
	b.present = response.GetPresent()
	return nil
}

// importGuarded fails if the request's incarnation, or the store, is no longer the cluster's. A member that lacks
// level 4 would refuse those fields, so until then they are compared here.
func (c *connection) importGuarded(ctx context.Context, request *tampv1.ImportRequest) (*tampv1.ImportResponse, error) {
	store, incarnation := c.Node.GetSettings().GetStore().GetEndpoint(), request.Incarnation
	if c.Node.GetStoredLevel() >= wire.Level4 {
		request.CheckedStore = store
		return c.Import(ctx, request)
	}
	if len(request.Runs) > 0 && !request.DryRun {
		if now, err := c.Status(ctx); err != nil {
			return nil, err
		} else if now.GetSettings().GetStore().GetEndpoint() != store {
			return nil, errors.New("the store has moved since the objects were checked: copy them there, and repeat the import")
		}
	}
	request.Incarnation = 0
	response, err := c.Import(ctx, request)
	if now := response.GetTable().GetIncarnation(); incarnation != 0 && now != 0 && now != incarnation && !request.Undo {
		return nil, errors.New("the cluster was restored, overridden or taken over during the import, and may have lost part of it: undo it, and start again")
	}
	return response, err
}

// inBatches calls answered for each batch, in order.
func (t *importing) inBatches(ctx context.Context, conn *connection, runs []manifest.Run, dryRun bool,
	answered func(batch []manifest.Run, runs []*tampv1.Run, present []bool) error,
) error {
	atOnce := 1
	if dryRun {
		atOnce = parallelDryRuns
	}
	for batches := range slices.Chunk(t.batches(runs, dryRun), atOnce) {
		failures := make([]error, len(batches))
		var sending sync.WaitGroup
		for i := range batches {
			sending.Go(func() { failures[i] = batches[i].send(ctx, conn, t.copies) })
		}
		sending.Wait()
		for i, b := range batches {
			if failures[i] != nil {
				return failures[i]
			}
			if err := answered(b.runs, b.request.Runs, b.present); err != nil {
				return err
			}
			b.request.Runs = nil // The decoded runs of a large table would take gigabytes.
		}
	}
	return nil
}
