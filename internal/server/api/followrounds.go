package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The readers of FollowTables are due at multiples of their intervals. All that are due together share one round, which is one read
// of a shard. That leaves them at the same cursor, so their next batches are alike too, and each table's change is encoded once for all.

const (
	// A shard that takes longer than this to read is left out of a batch, so that the others go on.
	roundPatience = 1500 * time.Millisecond
	// A round keeps its encodings this long, and all rounds together keep so many bytes. A reader that comes later encodes for itself.
	sharedFor, maxSharedBytes = time.Second, 64 << 20
)

// A tablesQuery asks for one page of a shard's changes.
type tablesQuery struct {
	since      catalog.Progress
	prefix     string
	readsPacks bool
	// after is the last id of the page before.
	after catalog.TableID
}

// A tablesPage has the changes of the tables with some ids.
type tablesPage struct {
	changes []*tableChange
	// relisted says that the replica cannot tell what has changed, so that the pages have every table.
	relisted bool
	// last is the highest id that was looked at, if there are more.
	last catalog.TableID
}

// A round is one read of a shard, for any number of queries.
type round struct {
	pages map[tablesQuery]*tablesPage
	// readers counts those that have joined. The rest is set once done is closed.
	readers  int
	done     chan struct{}
	err      error
	began    time.Time
	progress catalog.Progress
	settings *tampv1.Settings
}

type roundKey struct {
	shard     uint32
	dueUnixMs int64
}

// rounds are those that have yet to begin. The zero value is ready.
type rounds struct {
	mu          sync.Mutex
	waiting     map[roundKey]*round
	sharedBytes atomic.Int64
}

// readNow runs a round for one reader.
func (s *Service) readNow(ctx context.Context, shard uint32, q tablesQuery) (*round, error) {
	r := &round{pages: map[tablesQuery]*tablesPage{q: nil}}
	return r, s.readRound(ctx, shard, r)
}

// readWhenDue joins the round of a moment.
func (s *Service) readWhenDue(ctx context.Context, shard uint32, q tablesQuery, due time.Time) (*round, error) {
	key := roundKey{shard, due.UnixMilli()}
	s.rounds.mu.Lock()
	r := s.rounds.waiting[key]
	if r == nil {
		if r = (&round{pages: map[tablesQuery]*tablesPage{}, done: make(chan struct{})}); s.rounds.waiting == nil {
			s.rounds.waiting = map[roundKey]*round{}
		}
		s.rounds.waiting[key] = r
		time.AfterFunc(min(time.Until(due), followRecheck), func() { s.runRound(key, r) })
	}
	r.pages[q] = nil
	r.readers++
	s.rounds.mu.Unlock()
	select {
	case <-r.done:
		return r, r.err
	case <-ctx.Done():
		return nil, statusOfFault(ctx.Err())
	}
}

// runRound belongs to no reader, since any may leave.
func (s *Service) runRound(key roundKey, r *round) {
	s.rounds.mu.Lock()
	delete(s.rounds.waiting, key)
	s.rounds.mu.Unlock()
	defer close(r.done)
	ctx, cancel := context.WithTimeout(context.Background(), roundPatience)
	defer cancel()
	if r.err = s.readRound(ctx, key.shard, r); r.err != nil && ctx.Err() != nil {
		r.err = status.Errorf(codes.Unavailable, "shard %d was not read within %v; ask again, of any node", key.shard, roundPatience)
	}
	if r.err != nil || r.readers == 1 {
		return
	}
	encodings := &sharedEncodings{allBytes: &s.rounds.sharedBytes}
	for _, page := range r.pages {
		for _, change := range page.changes {
			change.shared = encodings
		}
	}
	time.AfterFunc(sharedFor, encodings.drop)
}

var errNoPromise = errors.New("the shard has yet to promise its delete delay")

func (s *Service) readRound(ctx context.Context, shard uint32, r *round) error {
	for {
		var fault error
		r.began = time.Now()
		err := s.withTables(ctx, shard, func(c *catalog.Reader) { fault = r.fill(c) })
		if err = cmp.Or(err, fault); !errors.Is(err, errNoPromise) {
			return err
		}
		if err := s.promiseDelay(ctx, shard); err != nil {
			return err
		}
	}
}

// fill runs in the shard's turn, so it only takes images.
func (r *round) fill(c *catalog.Reader) error {
	if !c.MayPromiseDelay() {
		return errNoPromise
	}
	r.progress, r.settings = c.Progress(), c.Settings()
	finders := map[catalog.Progress]*changeFinder{}
	for q := range r.pages {
		f := finders[q.since]
		if f == nil {
			f = &changeFinder{catalog: c, made: map[changeKey]*tableChange{}}
			f.changed, f.known = c.ChangedSince(q.since)
			finders[q.since] = f
		}
		if r.pages[q] = f.page(q); f.damaged {
			return status.Error(codes.Unavailable, "ask another node: "+intact.Complaint("this one's records of a table"))
		}
	}
	return nil
}

// A changeFinder makes the pages of all the queries that have one cursor.
type changeFinder struct {
	catalog *catalog.Reader
	changed []*catalog.ChangedTable
	known   bool
	made    map[changeKey]*tableChange
	damaged bool
}

type changeKey struct {
	table      catalog.TableID
	readsPacks bool
}

func (f *changeFinder) page(q tablesQuery) *tablesPage {
	page, seen, last := &tablesPage{relisted: !f.known}, 0, q.after
	for changed, t := range f.after(q.after, q.prefix) {
		if seen++; seen > tablesPerVisit {
			page.last = last
			break
		}
		last = changed.ID
		name := changed.DroppedName
		if changed.Kind != catalog.ChangedByDrop {
			// A table that was dropped before the cursor may still have changes, as its runs are tidied.
			if t == nil || t.Dropped() {
				continue
			}
			name = t.Spec().GetName()
		}
		if strings.HasPrefix(name, q.prefix) {
			page.changes = append(page.changes, f.change(changed, t, name, q.readsPacks))
		}
	}
	return page
}

// after yields the changed tables with higher ids, or at least all of a prefix if it is not known which have changed.
func (f *changeFinder) after(id catalog.TableID, prefix string) func(func(*catalog.ChangedTable, *catalog.Table) bool) {
	return func(yield func(*catalog.ChangedTable, *catalog.Table) bool) {
		if !f.known {
			f.catalog.TablesUnder(prefix, id)(func(t *catalog.Table) bool {
				return yield(&catalog.ChangedTable{ID: t.ID(), Kind: catalog.ChangedWholly}, t)
			})
			return
		}
		first, _ := slices.BinarySearchFunc(f.changed, id+1, func(t *catalog.ChangedTable, id catalog.TableID) int { return cmp.Compare(t.ID, id) })
		for _, changed := range f.changed[first:] {
			if !yield(changed, f.catalog.PeekTable(changed.ID)) {
				return
			}
		}
	}
}

func (f *changeFinder) change(changed *catalog.ChangedTable, t *catalog.Table, name string, readsPacks bool) *tableChange {
	key := changeKey{changed.ID, readsPacks}
	if f.made[key] == nil {
		change := &tableChange{name: name, shard: f.catalog.Shard(), kind: changed.Kind, readsPacks: readsPacks, store: f.catalog.Settings().GetStore()}
		if changed.Kind != catalog.ChangedByDrop {
			f.damaged = f.damaged || f.catalog.HasChangedInMemory(t)
			change.update = table.Update{Image: t.Image(), ChangesOnly: changed.Kind < catalog.ChangedWholly, Changes: changed.Spans, Level: f.catalog.Level()}
		}
		f.made[key] = change
	}
	return f.made[key]
}
