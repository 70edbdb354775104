package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	// A reader that gets every table has a page of each shard in hand, with its own copy of each idle table. So those pages are short.
	relistedPerPage, relistedTableBytes = 128, 2 << 10
	// A visit takes no further query after this much work, which is a few milliseconds'. Looking at a table counts as 1, and
	// unpacking an idle one as much more.
	roundWorkPerVisit, workOfASleeper = 64 << 10, 128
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
		// A round that had too much to do still serves some of its readers, so the next has less.
		if r.pages[q] != nil {
			return r, nil
		}
		return nil, r.err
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
	if r.readers == 1 {
		return
	}
	encodings := &sharedEncodings{allBytes: &s.rounds.sharedBytes}
	for _, page := range r.pages {
		if page == nil {
			continue
		}
		for _, change := range page.changes {
			change.shared = encodings
		}
	}
	time.AfterFunc(sharedFor, encodings.drop)
}

var errNoPromise = errors.New("the shard has yet to promise its delete delay")

// readRound takes as many visits as its queries need. A round that is due has its first at once, since a shard has
// few of those, and readers that are up to date should not fall behind while others start.
func (s *Service) readRound(ctx context.Context, shard uint32, r *round) error {
	visit, left := s.walkTables, slices.Collect(maps.Keys(r.pages))
	if r.done != nil {
		visit = s.withTables
	}
	for ; len(left) > 0; visit = s.walkTables {
		if len(left) == len(r.pages) {
			r.began = time.Now()
		}
		var fault error
		err := visit(ctx, shard, func(c *catalog.Reader) { left, fault = r.fill(c, left) })
		if err = cmp.Or(err, fault); errors.Is(err, errNoPromise) {
			err = s.promiseDelay(ctx, shard)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fill makes the pages of some queries, and returns the others. It runs in the shard's turn, so it only takes images.
// The round's progress is that of its first visit. As with any later page, the next batch may then repeat some changes.
func (r *round) fill(c *catalog.Reader, queries []tablesQuery) (left []tablesQuery, _ error) {
	switch {
	case !c.MayPromiseDelay():
		return queries, errNoPromise
	case len(queries) == len(r.pages):
		r.progress, r.settings = c.Progress(), c.Settings()
	case c.Progress().Era != r.progress.Era || c.Progress().Index < r.progress.Index:
		return queries, errChangedHistory(c.Shard())
	}
	finders, work := map[catalog.Progress]*changeFinder{}, 0
	for ; len(queries) > 0 && work < roundWorkPerVisit; queries = queries[1:] {
		q := queries[0]
		f := finders[q.since]
		if f == nil {
			f = &changeFinder{catalog: c, made: map[changeKey]*tableChange{}, work: &work}
			f.changed, f.known = c.ChangedSince(q.since)
			finders[q.since], work = f, work+len(f.changed)
		}
		page := f.page(q)
		if f.damaged {
			return queries, status.Error(codes.Unavailable, "ask another node: "+intact.Complaint("this one's records of a table"))
		}
		r.pages[q] = page
	}
	return queries, nil
}

func errChangedHistory(shard uint32) error {
	return status.Errorf(codes.Unavailable, "shard %d changed its history while it was listed; ask again", shard)
}

// A changeFinder makes the pages of all the queries that have one cursor.
type changeFinder struct {
	catalog *catalog.Reader
	changed []*catalog.ChangedTable
	known   bool
	made    map[changeKey]*tableChange
	damaged bool
	// work counts that of the visit.
	work *int
}

type changeKey struct {
	table      catalog.TableID
	readsPacks bool
}

func (f *changeFinder) page(q tablesQuery) *tablesPage {
	page, seen, last := &tablesPage{relisted: !f.known}, 0, q.after
	most := tablesPerVisit
	if page.relisted {
		most = relistedPerPage
	}
	for changed, t := range f.after(q.after, q.prefix) {
		if seen++; seen > most {
			page.last = last
			break
		}
		last = changed.ID
		if *f.work++; t != nil && t.IsAsleep() {
			*f.work += workOfASleeper
		}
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
