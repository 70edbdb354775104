package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	var passed []*wire.LinkHeader
	for name, left := head.Link.Name, linksBeforeSnapshot; s.has(string(name)) && left > 0; {
		header, err := s.Header(ctx, name)
		if s.setAside(err) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		if entries, place := request.Join(header); place != nil {
			state, err := s.checkpointAfter(ctx, name, entries)
			return place, state, err
		}
		if header.GetLastIndex() <= request.After {
			left--
		}
		name, passed = Name(cmp.Or(header.GetParent(), header.GetPrevious())), append(passed, header)
	}
	return s.rebuildByTrail(ctx, request, passed)
}

// rebuildByTrail makes the state of the replica's snapshot, from one of some links and the entries that its disk has kept since.
func (s *search) rebuildByTrail(ctx context.Context, request *shard.Rebuild, links []*wire.LinkHeader) (*wire.Snapshot, io.WriterTo, error) {
	if request.Trail == nil {
		return nil, nil, errNotReached
	}
	name, skip, err := request.Trail.Find(links)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errNotReached, err)
	} else if name == "" {
		return nil, nil, errNotReached
	}
	c, link, err := s.load(ctx, goal{end: Name(name)}, nil)
	if err == nil {
		err = request.Trail.After(skip, func(entries [][]byte) error {
			_, err := s.apply(c, readLink{link, entries}, nil)
			return cmp.Or(err, ctx.Err())
		})
	}
	if err != nil {
		return nil, nil, err
	}
	return request.Snapshot, c.Reader().Pager().Writer().Checkpoint(c.Storage().RootNow()), nil
}

func (s *search) checkpointAfter(ctx context.Context, name Name, entries [][]byte) (io.WriterTo, error) {
	c, link, err := s.load(ctx, goal{end: name}, nil)
	if err != nil {
		return nil, err
	}
	preface := outbox.PrefaceOf(&wire.Unshipped{Link: string(name), Count: c.Reader().Chain().GetNamed(), Entries: entries, Changed: true})
	if _, err := s.apply(c, readLink{link, entries}, nil); err != nil {
		return nil, err
	}
	checkpoint := c.Reader().Pager().Writer().Checkpoint(c.Storage().RootNow())
	checkpoint.Preface = preface
	return checkpoint, nil
}
