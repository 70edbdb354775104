package api

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A recovery may keep any prefix of each shard's log, so only a shard's own ledger says what its tables have imported.
// Reservations just keep apart the imports that are under way.

// So many parts of a list of unneeded objects are judged at once, and share the shards' reads.
const unneededAtOnce = 64

// askLedgers returns a refusal if any shard but the table's own has given one of the runs' paths to another table.
// Otherwise it returns each of those shards' incarnations, or nil if some shard's members may not know the question.
func (s *Service) askLedgers(ctx context.Context, table string, id uint64, runs []*tampv1.Run) (incarnations []uint32, _ error) {
	shards := s.node.Genesis().GetShards()
	req, home := &tampv1.ImportRequest{Table: table, Id: id, Runs: runs, DryRun: true}, rules.ShardOf(table, shards)
	incarnations, failures, allKnow := make([]uint32, shards), make([]error, shards), s.storesLevel4()
	var asking sync.WaitGroup
	for shard := range shards {
		if shard != home && (allKnow || shard == catalog.LedgerShard || s.node.Hosts(shard)) {
			asking.Go(func() {
				resp, err := s.judgeImportIn(ctx, req, home, shard)
				incarnations[shard], failures[shard] = resp.GetTable().GetIncarnation(), err
			})
		}
	}
	if asking.Wait(); !allKnow {
		incarnations = nil
	}
	return incarnations, cmp.Or(failures...)
}

func (s *Service) storesLevel4() bool { return s.node.Status().GetStoredLevel() >= wire.Level4 }

// An unneededFilter ends a table's list before the first part with an object that another shard's table has imported too.
// A release covers only what was listed.
type unneededFilter struct {
	service *Service
	send    func(*tampv1.Unneeded) error
	waiting []*tampv1.Unneeded
	// A table's parts come together, so one id is enough.
	ended uint64
}

func (f *unneededFilter) add(ctx context.Context, part *tampv1.Unneeded) error {
	if f.waiting = append(f.waiting, part); len(f.waiting) < unneededAtOnce {
		return nil
	}
	return f.flush(ctx)
}

func (f *unneededFilter) flush(ctx context.Context) error {
	parts, shared := f.waiting, make([]bool, len(f.waiting))
	f.waiting = nil
	var group errgroup.Group
	for i, part := range parts {
		group.Go(func() (err error) {
			shared[i], err = f.service.isShared(ctx, part)
			return err
		})
	}
	err := group.Wait()
	for i, part := range parts {
		if shared[i] {
			f.ended = part.Id
		}
		if err == nil && part.Id != f.ended {
			err = f.send(part)
		}
	}
	return err
}

func (s *Service) isShared(ctx context.Context, part *tampv1.Unneeded) (bool, error) {
	const pathsInARequest = 1000 // Even the longest fit one command.
	for paths := range slices.Chunk(part.Paths, pathsInARequest) {
		runs := make([]*tampv1.Run, len(paths))
		for i, path := range paths {
			runs[i] = &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}}
		}
		if _, err := s.askLedgers(ctx, part.Table, part.Id, runs); status.Code(err) == codes.AlreadyExists {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}
