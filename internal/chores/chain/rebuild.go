package chain

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A replica can join a link that is older than its snapshot only if that is among the last few.
const linksBeforeSnapshot = 32

var (
	errNoStore    = errors.New("the cluster has none")
	errNotReached = errors.New("the chain does not reach this replica's log")
)

// Rebuild makes a damaged replica's state again, from the latest link that its log joins. It returns a checkpoint, and its place in that log.
func Rebuild[S Store](ctx context.Context, env chores.Env, cluster uint64, open func(*tampv1.Store) (S, error), request *shard.Rebuild) (place *wire.Snapshot, state io.WriterTo, err error) {
	defer pager.Catch(&err)
	site := request.Site
	if site.Store.GetEndpoint() == "" {
		return nil, nil, errNoStore
	}
	store, err := open(site.Store)
	if err != nil {
		return nil, nil, err
	}
	from := func(id uint64) error {
		return Folder{Env: env, Store: store, Root: site.Root, ID: id, Shard: site.Shard}.search(ctx, func(s *search) (err error) {
			place, state, err = s.rebuild(ctx, request)
			return err
		})
	}
	if err = from(cmp.Or(site.ID, cluster)); site.ID != 0 || !errors.Is(err, errNotReached) {
		return place, state, err
	}
	// The replica may have lost all that said which chain a restore gave it.
	ids, unlisted := IDs(ctx, store, site.Root)
	if slices.ContainsFunc(ids, func(id uint64) bool { return id != cluster && from(id) == nil }) {
		return place, state, nil
	}
	return nil, nil, cmp.Or(unlisted, err)
}

func (s *search) rebuild(ctx context.Context, request *shard.Rebuild) (*wire.Snapshot, io.WriterTo, error) {
	head, err := s.listedHead(ctx)
	if err != nil {
		return nil, nil, err
	}
	for name, left := head.Link.Name, linksBeforeSnapshot; name != "" && left > 0; {
		header, err := s.Header(ctx, name)
		if err != nil {
			return nil, nil, err
		}
		if entries, place := request.Join(header); place != nil {
			state, err := s.checkpointAfter(ctx, name, entries)
			return place, state, err
		}
		if header.GetLastIndex() <= request.After {
			left--
		}
		name = Name(cmp.Or(header.GetParent(), header.GetPrevious()))
	}
	return nil, nil, errNotReached
}

func (s *search) checkpointAfter(ctx context.Context, name Name, entries [][]byte) (io.WriterTo, error) {
	c, link, err := s.load(ctx, goal{end: name}, nil)
	if err != nil {
		return nil, err
	}
	preface := outbox.PrefaceOf(&wire.Unshipped{Link: string(name), Count: c.Chain().GetNamed(), Entries: entries, Changed: true})
	if _, err := s.apply(c, readLink{link, entries}, nil); err != nil {
		return nil, err
	}
	checkpoint := c.Pager().Writer().Checkpoint(c.RootNow())
	checkpoint.Preface = preface
	return checkpoint, nil
}
