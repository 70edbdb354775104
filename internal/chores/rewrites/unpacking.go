package rewrites

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/rewrite"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// One live file keeps its whole pack in the store, with the dead rows of other tables. So a packed file that no merge has taken
// is copied to an object of its own: after one and a half times its table's quiet time, which lets the quiet merge come first.

const (
	unpackingRest = time.Second
	// However long the quiet time is, a file is copied out after this.
	longestPacked = time.Hour
	// A walk through a table is followed by a rest this long for each run that it read: under two minutes for 100,000 runs.
	walkRestPerRun = time.Millisecond
	// While one table's walk hurries the rounds, this keeps the others from being walked in each.
	leastWalkRest = unpackingRest / 2
	// So many tables have their turns together, and share one wait for the log.
	turnsTogether = 256
	// Deletions get the other half of a table's room for rewrites.
	maxOpenCopies = coretable.MaxOpenRewrites / 2
)

// Unpacking returns the chore that has packed files copied out, and that finds when a table's packs have ended.
// It also has files rewritten that lack a published table's new column.
func Unpacking(env chores.Env, id uint32, shard Shard) chores.Chore {
	u := &unpacker{env: env, id: id, shard: shard, tables: map[catalog.TableID]*packing{}}
	w := &widener{env: env, id: id, shard: shard, tables: map[catalog.TableID]*widening{}}
	step := func(ctx context.Context) (time.Duration, error) {
		rest, err := u.step(ctx)
		if err != nil || !u.addsColumns {
			clear(w.tables)
			return rest, err
		}
		other, err := w.step(ctx)
		return min(rest, other), err
	}
	pause := func() {
		clear(u.tables)
		clear(w.tables)
	}
	return chores.Chore{Name: "copying files out of packs, or adding columns to them", Step: step, Idle: unpackingRest, Pause: pause}
}

type unpacker struct {
	env    chores.Env
	id     uint32
	shard  Shard
	tables map[catalog.TableID]*packing
	// The round through the tables, and the last that it has looked at.
	round int
	after catalog.TableID
	// walking is set if the round has left a walk unfinished.
	walking bool
	// The catalog's clock of ages moves only with its entries. This is its latest reading, and when that was first seen.
	ageMs   int64
	ageSeen time.Time
	// addsColumns says whether the last step saw work for a widener.
	addsColumns bool
}

// packing is what the chore remembers of a table.
type packing struct {
	round int
	// walk is nil between two, and began is what the table had when the last began.
	walk  *rewrite.UnpackWalk
	began packGlance
	// waiting has the starts that the walk has found, and that have had no room yet. walkEnded is set if it will find no more.
	waiting   []*wire.RewriteStart
	walkEnded bool
	// isClear is set if the last walk found no packed file. Another is due at next, if there may be any.
	isClear bool
	next    time.Time
}

// A packGlance is what a table's header says.
type packGlance struct {
	id                catalog.TableID
	version, revision uint64
	// limit is how long a file may stay packed. It is 0 while packs are ending.
	limit time.Duration
	// room is how many more copies may start.
	room int
}

func (u *unpacker) step(ctx context.Context) (time.Duration, error) {
	var seen []packGlance
	var ageMs int64
	var addsColumns bool
	after, last := u.after, catalog.TableID(0)
	if err := u.shard.Inspect(ctx, func(c *catalog.Reader) {
		seen, last = packGlancesAfter(c, after)
		ageMs, addsColumns = c.AgeMs(), c.AddsColumns()
	}); err != nil {
		return unpackingRest, err
	}
	u.addsColumns = addsColumns
	now := u.env.Now()
	if ageMs != u.ageMs || u.ageSeen.IsZero() {
		u.ageMs, u.ageSeen = ageMs, now
	}
	ageMs += now.Sub(u.ageSeen).Milliseconds()
	var due []packGlance
	for _, g := range seen {
		if u.tables[g.id] == nil {
			u.tables[g.id] = &packing{}
		}
		t := u.tables[g.id]
		if t.round = u.round; t.isDue(g, now) {
			due = append(due, g)
		}
	}
	for some := range slices.Chunk(due, turnsTogether) {
		if err := u.turns(ctx, some, ageMs); err != nil {
			return unpackingRest, err
		}
	}
	for _, g := range seen {
		u.walking = u.walking || u.tables[g.id].walk != nil
	}
	if u.after = last; last != 0 {
		return busyRest, nil
	}
	maps.DeleteFunc(u.tables, func(_ catalog.TableID, t *packing) bool { return t.round != u.round })
	rest := unpackingRest
	if u.walking {
		rest = busyRest
	}
	u.round, u.walking = u.round+1, false
	return rest, nil
}

// packGlancesAfter returns the next tables that have packs, and the last that it looked at, or 0 at the end.
func packGlancesAfter(c *catalog.Reader, after catalog.TableID) (seen []packGlance, last catalog.TableID) {
	if c.RefuseWrite() != nil {
		return nil, 0
	}
	for t := range c.PackingAfter(after) {
		if seen = append(seen, packGlanceAt(t)); len(seen) == tablesPerStep {
			return seen, t.ID()
		}
	}
	return seen, 0
}

func packGlanceAt(t *catalog.Table) packGlance {
	g := packGlance{id: t.ID(), room: max(0, t.RoomForRewrites()-(coretable.MaxOpenRewrites-maxOpenCopies))}
	if g.version, g.revision = t.VersionAndRevision(); t.Spec().GetPacks() == tampv1.Packs_PACKS_ON {
		g.limit = min(time.Duration(t.Spec().GetPolicy().GetQuietMs())*time.Millisecond*3/2, longestPacked)
	}
	return g
}

// isOf reports whether two glances are of the same state of a table.
func (g packGlance) isOf(other packGlance) bool {
	g.room = other.room
	return g == other
}

func (t *packing) isDue(g packGlance, now time.Time) bool {
	if t.walk != nil {
		return len(t.waiting) == 0 || g.room > 0
	}
	return g.revision != t.began.revision || g.id != t.began.id || !now.Before(t.next) && (!t.isClear || !g.isOf(t.began) || g.limit == 0)
}

// turns takes some tables' walks a step further, and logs all that they start at once.
func (u *unpacker) turns(ctx context.Context, due []packGlance, ageMs int64) error {
	glances, images := make([]packGlance, len(due)), make([]*coretable.Image, len(due))
	err := u.shard.Inspect(ctx, func(c *catalog.Reader) {
		for i, g := range due {
			if of := c.TableByID(g.id); of != nil {
				glances[i], images[i] = packGlanceAt(of), of.Image()
			}
		}
	})
	if err != nil {
		return err
	}
	var commands []*wire.Command
	for i, g := range glances {
		if images[i] == nil {
			continue
		}
		t := u.tables[g.id]
		if t.walk == nil {
			t.walk, t.began, t.walkEnded = rewrite.NewUnpackWalk(), g, false
		}
		if len(t.waiting) == 0 && !t.walkEnded {
			var more bool
			t.waiting, more = t.walk.Step(images[i], g.arrivedByMs(ageMs), runsPerTurn)
			t.walkEnded = !more
		}
		started, err := u.takeStarts(ctx, g.id, t)
		if err != nil {
			return err
		}
		commands = append(commands, commandsOf(g.id, started)...)
		if len(t.waiting) == 0 && t.walkEnded && t.endWalk(u.env.Now(), g, ageMs) && t.began.limit == 0 && hasNoPacked(t.began, g, images[i]) {
			step := &wire.PackStep{UnpackedTable: uint64(g.id), UnpackedRevision: g.revision}
			commands = append(commands, &wire.Command{Op: &wire.Command_Packs{Packs: step}})
		}
	}
	if len(commands) > 0 {
		_, err = u.shard.Log(ctx, u.id, commands...)
	}
	return err
}

// arrivedByMs returns the time by which a file must have arrived to be due.
func (g packGlance) arrivedByMs(ageMs int64) int64 {
	if g.limit == 0 {
		return math.MaxInt64
	}
	return ageMs - g.limit.Milliseconds()
}

// takeStarts returns the waiting starts that have room. Those that a job or a merge is in the way of are left to the next walk.
func (u *unpacker) takeStarts(ctx context.Context, id catalog.TableID, t *packing) ([]*wire.RewriteStart, error) {
	if len(t.waiting) == 0 {
		return nil, nil
	}
	var taken []*wire.RewriteStart
	left := t.waiting
	err := u.shard.Inspect(ctx, func(c *catalog.Reader) {
		of := c.TableByID(id)
		if of == nil || !of.Merging() {
			left = nil
			return
		}
		for room := packGlanceAt(of).room; len(left) > 0 && len(taken) < room; left = left[1:] {
			if c.MayCopyOut(of, left[0]) {
				taken = append(taken, left[0])
			}
		}
	})
	if err != nil {
		return nil, err
	}
	t.waiting = left
	return taken, nil
}

// endWalk sets the time of the next, and reports whether this one found no packed file.
func (t *packing) endWalk(now time.Time, g packGlance, ageMs int64) (isClear bool) {
	walk, wait := t.walk, g.limit
	if walk.Found {
		wait = time.Duration(walk.OldestMs-min(g.arrivedByMs(ageMs), walk.OldestMs)) * time.Millisecond
	}
	t.walk, t.isClear = nil, !walk.Found
	t.next = now.Add(max(wait, time.Duration(walk.Read)*walkRestPerRun, leastWalkRest))
	return t.isClear
}

// hasNoPacked follows a walk that found no packed file. A join can move a run behind a walk that takes several images, so after
// one of those the last image is read whole.
func hasNoPacked(began, now packGlance, image *coretable.Image) bool {
	if began.revision != now.revision || began.isOf(now) {
		return began.revision == now.revision
	}
	whole := rewrite.NewUnpackWalk()
	whole.Step(image, math.MinInt64, math.MaxInt/2)
	return !whole.Found
}
