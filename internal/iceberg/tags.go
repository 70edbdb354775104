package iceberg

import (
	"context"
	"errors"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// To list a backup, a coordinator reads its whole shard from the store. A load waits this long for that, and then goes without the tag.
	tagPatience = 5 * time.Second
	tagRetry    = time.Minute
)

// A tag is a table as one backup has it.
type tag struct {
	began time.Time
	// done is closed once the other two are set. Both are nil if the backup has no such table that engines could read.
	done     chan struct{}
	snapshot *manifests.Snapshot
	err      error
}

func (g *tag) await(until time.Time) bool {
	select {
	case <-g.done:
		return true
	default:
	}
	select {
	case <-g.done:
		return true
	case <-time.After(time.Until(until)):
		return false
	}
}

// tagsOf returns those of the table's view that the caller may see. The backups are asked for after the view's edition was
// granted, so that keeps their files even if they expire.
func (s *Server) tagsOf(ctx context.Context, c *caller, t *table, e engine) (snapshots []metadata.Snapshot, _ error) {
	v := t.view
	ids, err := newestBackups(ctx, c, int(v.table.GetSpec().GetIceberg().GetTags()))
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	had := t.tags
	t.tags = map[string]*tag{}
	for _, id := range ids {
		if t.tags[id] = had[id]; had[id] == nil {
			t.tags[id] = s.startTag(ctx, c, v, id)
		}
	}
	for _, id := range ids {
		g := t.tags[id]
		if !g.await(g.began.Add(tagPatience)) {
			continue
		}
		if g.snapshot != nil && !v.began.Before(g.snapshot.SharedUntil) {
			g.snapshot, g.err = renewed(ctx, v, g.snapshot)
		}
		if g.err != nil && (errors.Is(g.err, manifests.ErrLost) || time.Since(g.began) > tagRetry) {
			g = s.startTag(ctx, c, v, id)
			if t.tags[id] = g; !g.await(g.began.Add(tagPatience)) {
				continue
			}
		}
		if parsed, err := backup.ParseID(id); g.snapshot != nil && err == nil {
			shown, err := s.show(ctx, v, g.snapshot, e)
			if errors.Is(err, manifests.ErrLost) {
				delete(t.tags, id)
				continue
			} else if err != nil {
				return nil, err
			}
			snapshot := shown.Snapshot
			snapshot.Tag, snapshot.UnixMs = id, parsed.Time().UnixMilli()
			snapshots = append(snapshots, snapshot)
		}
	}
	return snapshots, nil
}

func newestBackups(ctx context.Context, c *caller, count int) ([]string, error) {
	if count == 0 {
		return nil, nil
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	held, err := c.HeldBackups(ctx)
	return held.GetIds()[max(0, len(held.GetIds())-count):], err
}

func (s *Server) startTag(ctx context.Context, c *caller, v *view, id string) *tag {
	g := &tag{began: time.Now(), done: make(chan struct{})}
	s.callers.retain(c)
	go func() {
		defer close(g.done)
		defer s.callers.release(c)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), MaxRequestTime)
		defer cancel()
		if g.snapshot, g.err = listTag(ctx, c, v, id); g.err != nil {
			s.config.Log.Warn("a backup cannot be made a tag", "table", v.table.GetSpec().GetName(), "backup", id, "error", g.err)
		}
	}()
	return g
}

func listTag(ctx context.Context, c *caller, v *view, id string) (*manifests.Snapshot, error) {
	var builder *manifests.Builder
	err := c.ListParts(ctx, &tampv1.ListFilesRequest{Table: v.table.GetSpec().GetName(), Backup: id}, func(part *tampv1.Listing) (err error) {
		if builder == nil {
			if !v.reads(part.GetTable()) {
				return errChanged
			}
			if builder, err = manifests.NewTagBuilder(ctx, v.bucket, v.edition, v.shape, part.GetTable().GetVersion()); err != nil {
				return err
			}
		}
		return builder.Add(part)
	})
	if errors.Is(err, errChanged) || client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return builder.Finish(ctx, nil, v.began)
}

// reads reports whether the view's schema and partitions hold for the files of a table's past.
func (v *view) reads(past *tampv1.Table) bool {
	shape, err := metadata.ShapeOf(past.GetSpec())
	return err == nil && checkPublished(past) == nil && past.GetId() == v.table.GetId() && shape.Ties == v.shape.Ties && v.shape.IcebergReads(shape.Schema) == nil
}

// renewed copies to the view's edition those of a snapshot's manifests that can no longer be shared.
func renewed(ctx context.Context, v *view, old *manifests.Snapshot) (*manifests.Snapshot, error) {
	builder, err := manifests.NewTagBuilder(ctx, v.bucket, v.edition, v.shape, uint64(old.Sequence-1))
	if err != nil {
		return nil, err
	}
	return builder.Finish(ctx, old, v.began)
}
