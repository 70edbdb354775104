package takeover

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file checks that another store has the uploads which wait for a salvage.
//
// Such an upload holds acknowledged rows, and is in no table, so a check of the tables' files would miss it. If the
// cluster went on in a copy of the bucket that lacks the upload, the salvage could never bring those rows back.

// missingOfSalvage looks for them there. It leaves out those that the store which is being left, if one is given, is known to lack too.
func (o Operator) missingOfSalvage(ctx context.Context, uploads iter.Seq2[string, uint64], leaving *tampv1.Store, at place) (map[string]uint64, error) {
	files, err := collector.RollCall(ctx, o.Env, at.store, uploads)
	if err != nil {
		return nil, err
	}
	missing := maps.Collect(files.Unticked(uploads))
	if len(missing) == 0 || leaving == nil {
		return missing, nil
	}
	if present, err := o.Open(leaving); err == nil {
		brief, cancel := context.WithTimeout(ctx, oldStorePatience)
		defer cancel()
		gone, _ := collector.Missing(brief, o.Env, present, missing)
		for _, path := range gone {
			delete(missing, path)
		}
	}
	return missing, nil
}

func (o Operator) noteMissingOfSalvage(ctx context.Context, check *tampv1.StoreCheck, uploads iter.Seq2[string, uint64], leaving *tampv1.Store, at place) error {
	missing, err := o.missingOfSalvage(ctx, uploads, leaving, at)
	if err != nil {
		return at.cannotRead(err)
	}
	return o.noteLack(ctx, check, at, lack{live: inOrder(missing), kept: noFiles, leaving: leaving, compare: true})
}

func inOrder(files map[string]uint64) sizes {
	return func(yield func(string, uint64) bool) {
		for _, path := range slices.Sorted(maps.Keys(files)) {
			if !yield(path, files[path]) {
				return
			}
		}
	}
}

// addMissingOfSalvage is for a shard that adopts a state. Either may come from another store than the target.
func (p *plan) addMissingOfSalvage(ctx context.Context, s *shardPlan, state *catalog.Reader) error {
	if s.old == nil && state.ChainStore().SameObjects(p.target.location) {
		return nil
	}
	check := s.report.Files
	if err := p.noteMissingOfSalvage(ctx, check, state.LostUploads(), s.old, p.target); err != nil || s.old == nil || catalog.IsUnborn(s.recovery) {
		return err
	}
	marks, err := state.IngestMarks().MarshalVT()
	if err != nil {
		return err
	}
	own, err := p.CheckStore(ctx, &tampv1.CheckStoreRequest{Shard: s.shard, Store: p.target.location, Adopting: marks})
	check.MissingFiles, check.Missing = check.MissingFiles+own.GetMissingFiles(), append(check.Missing, own.GetMissing()...)
	check.MissingSum += own.GetMissingSum()
	check.Copyable, check.FirstCopyable = check.Copyable+own.GetCopyable(), firstFew(append(check.FirstCopyable, own.GetFirstCopyable()...))
	return err
}

// checkUploadsLostTo is CheckShard for a shard that is to adopt a state.
func (o Operator) checkUploadsLostTo(ctx context.Context, shard chores.Shard, req *tampv1.CheckStoreRequest, at place) (*tampv1.StoreCheck, error) {
	marks, check := &wire.Unsettled{}, &tampv1.StoreCheck{}
	if err := marks.UnmarshalVT(req.GetAdopting()); err != nil {
		return nil, refusef("the request's adopting cannot be read: %v", err)
	}
	if req.GetForecast() {
		return check, o.forecastLeftOut(ctx, check, shard, marks, at)
	}
	var uploads iter.Seq2[string, uint64]
	var leaving *tampv1.Store
	if err := shard.Read(ctx, func(c *catalog.Reader) { uploads, leaving = c.UploadsLostTo(marks), c.ChainStore() }); err != nil {
		return nil, err
	}
	return check, o.noteMissingOfSalvage(ctx, check, uploads, leaving, at)
}

func (o Operator) forecastLeftOut(ctx context.Context, check *tampv1.StoreCheck, shard chores.Shard, marks *wire.Unsettled, at place) error {
	var lists []*wire.LostIngests
	var unlisted uint64
	if err := shard.Read(ctx, func(c *catalog.Reader) { lists, unlisted = c.IngestsLostTo(marks) }); err != nil {
		return err
	}
	missing, err := o.missingOfSalvage(ctx, catalog.UploadsOf(at.Root, lists), nil, at)
	if err != nil {
		return at.cannotRead(err)
	}
	noteLeftOut(check, lists, unlisted, func(in *wire.Ingest) bool {
		for name := range catalog.EachUpload(in) {
			if _, lacks := missing[catalog.PathOf(at.Root, in, name)]; lacks {
				return true
			}
		}
		return false
	})
	return nil
}
