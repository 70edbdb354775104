package shipper

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

// The trimmer asks its replica this often for a reason to trim. It lists the store at most once in a delete delay, or in maxTrimGap.
const trimRest, maxTrimGap = 2 * time.Second, 10 * time.Minute

// A trimmer is the chore that deletes the links which no tag needs, and which are older than the delete delay.
type trimmer struct {
	*Shipper
	at time.Time
	// Nothing more can go while the checkpoint and the tags are these.
	checkpoint chain.Name
	tags       []*wire.TagLink
}

func (r *trimmer) step(ctx context.Context) (time.Duration, error) {
	// The turn is read first, so any tag that is made after the catalog is read names a later link than its own.
	t := r.turn.Load()
	if t == nil || t.settled != t.count || !r.InTurn() {
		return trimRest, nil
	}
	keep := chain.Keep{Settled: t.mine, Latest: t.path.Checkpoint}
	var delay time.Duration
	take := func(c *catalog.Reader) { keep.Tags, delay = chain.TagsOf(c), c.DeleteDelay() }
	if err := r.shard.Inspect(ctx, take); err != nil {
		return 0, err
	}
	sameTags := slices.EqualFunc(r.tags, keep.Tags, func(a, b *wire.TagLink) bool { return proto.Equal(a, b) })
	if r.checkpoint == t.path.Checkpoint.Name() && sameTags || r.since(r.at) < min(delay, maxTrimGap) {
		return trimRest, nil
	}
	if err := r.shard.Read(ctx, take); err != nil {
		return 0, err
	}
	keep.SinceMs = r.nowMs() - delay.Milliseconds()
	if err := r.trim(ctx, t, keep); err != nil {
		return 0, err
	}
	if r.at = r.env.Now(); t.checkpointMs <= keep.SinceMs && r.unsaved.Load() == nil {
		r.checkpoint, r.tags = t.path.Checkpoint.Name(), keep.Tags
	}
	return trimRest, nil
}

func (r *trimmer) trim(ctx context.Context, t *turn, keep chain.Keep) error {
	v, err := r.view(ctx)
	if err != nil || v.GetTenure() != t.tenure || !v.MayDelete() {
		return err
	}
	at, err := r.site(v)
	if err != nil {
		return err
	}
	keep.Floor = chain.Name(v.GetFloor())
	trim, err := at.Trimmable(ctx, keep)
	for _, fault := range trim.Faults[:min(len(trim.Faults), shownFaults)] {
		r.log.Warn("an object in the chain's folder is passed over", "object", fault.Path, "cause", fault.Cause)
	}
	if err != nil || len(trim.Paths) == 0 {
		return err
	}
	if trim.Floor != keep.Floor {
		if _, err := r.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Floor{Floor: string(trim.Floor)}}); err != nil {
			return err
		}
	}
	// A tag that has ended is still a tag to any history that lacks the entry.
	decided, err := r.Confirm(ctx)
	if err != nil || decided.GetTenure() != t.tenure || decided.GetFloor() != string(trim.Floor) {
		return err
	}
	return cmp.Or(r.delete(ctx, at, decided, trim.Paths), r.abortUploads(ctx, at, t.mine))
}

func (r *trimmer) delete(ctx context.Context, at site, decided chainstate.State, paths []string) error {
	look := func() error { return r.Look(ctx, decided) }
	for batch := range slices.Chunk(paths, s3store.PageSize) {
		if err := look(); err != nil {
			return err
		}
		failed := at.store.Delete(s3store.BeforeRetry(ctx, look), batch)
		if i := slices.IndexFunc(batch, func(path string) bool { return failed[path] != nil }); i >= 0 {
			return failed[batch[i]]
		}
	}
	return nil
}

// abortUploads ends the uploads of large links that earlier leaders left, which no listing of objects shows.
// It spares one whose object is there, since in SeaweedFS the two can share their bytes.
func (*trimmer) abortUploads(ctx context.Context, at site, settled chain.Name) error {
	uploads, err := at.store.ListMultiparts(ctx, at.Prefix())
	for _, upload := range uploads {
		if name := chain.Name(strings.TrimPrefix(upload.Path, at.Prefix())); name.Valid() && name < settled {
			err = cmp.Or(err, abortUnlessStored(ctx, at.store, upload))
		}
	}
	return err
}

func abortUnlessStored(ctx context.Context, store Store, upload s3store.Multipart) error {
	listed, err := store.List(ctx, upload.Path, "")
	if err != nil || len(listed) > 0 && listed[0].Path == upload.Path {
		return err
	}
	return store.AbortMultipart(ctx, upload)
}
