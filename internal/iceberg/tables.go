package iceberg

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A turn is a lock for which a request can give up waiting.
type turn chan struct{}

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turn) end() { <-t }

// A table is what this process remembers of one that has lately been read. All callers share it.
type table struct {
	name string

	granting turn
	edition  *manifests.Edition

	loading turn
	view    *view
	tags    map[string]*tag
	// answers has the last answer of each kind.
	answers map[answerKind]*answer

	// forgetAt is guarded by tables.mu.
	forgetAt time.Time
}

type tables struct {
	mu      sync.Mutex
	byName  map[string]*table
	sweptAt time.Time
}

func (all *tables) get(found *tampv1.Table) *table {
	all.mu.Lock()
	defer all.mu.Unlock()
	now, name := time.Now(), found.GetSpec().GetName()
	if all.byName == nil {
		all.byName = map[string]*table{}
	}
	if now.Sub(all.sweptAt) > time.Minute {
		all.sweptAt = now
		maps.DeleteFunc(all.byName, func(_ string, t *table) bool { return now.After(t.forgetAt) })
	}
	t := all.byName[name]
	if t == nil {
		t = &table{name: name, granting: make(turn, 1), loading: make(turn, 1), answers: map[answerKind]*answer{}}
		all.byName[name] = t
	}
	// None of its manifests can be shared by then.
	t.forgetAt = now.Add(time.Duration(found.GetSpec().GetIceberg().GetKeepMs()) * time.Millisecond)
	return t
}

// editionFor returns one that keeps the files of any listing which is asked for afterwards, for a request of some time.
func (t *table) editionFor(ctx context.Context, c *caller, found *tampv1.Table, asked time.Time) (*manifests.Edition, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	if err := t.granting.take(ctx); err != nil {
		return nil, err
	}
	defer t.granting.end()
	if !t.edition.Serves(found, asked) {
		sent := time.Now()
		granted, err := c.BeginEdition(ctx, t.name)
		if err != nil {
			return nil, err
		}
		t.edition = &manifests.Edition{Edition: granted, Table: t.name, Asked: sent}
	}
	return t.edition, nil
}

// errChanged means that a listing is not of the table that its edition or its filter was made for.
var errChanged = errors.New("the table was replaced, taken over or altered during the request")

// checkListing judges the first part of a listing.
func checkListing(head *tampv1.Listing, edition *manifests.Edition) error {
	if head.GetTable().GetId() != edition.GetTableId() || head.GetTable().GetIncarnation() != edition.GetIncarnation() ||
		head.GetTable().GetSpec().GetIceberg().GetKeepMs() > edition.GetKeepMs() {
		return errChanged
	}
	return checkPublished(head.GetTable())
}

func (s *Server) bucketAt(location *tampv1.Store) (manifests.Bucket, error) {
	if location.GetEndpoint() == "" {
		return manifests.Bucket{}, badRequest("the cluster is metadata only, so it has no files to read")
	}
	store, err := s.config.OpenStore(location)
	return manifests.Bucket{Store: store, Location: location, Cache: s.cache}, err
}

// storeOf asks the cluster where its objects are.
func (s *Server) storeOf(ctx context.Context, c *caller) (_ manifests.Bucket, root string, _ error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		return manifests.Bucket{}, "", err
	}
	bucket, err := s.bucketAt(status.GetSettings().GetStore())
	return bucket, status.GetSettings().GetRoot(), err
}
