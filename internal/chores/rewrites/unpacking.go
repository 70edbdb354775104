package rewrites

import (
	"context"
	"maps"
	"math"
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
	rest, turns := unpackingRest, 0
	for _, g := range seen {
		if u.tables[g.id] == nil {
			u.tables[g.id] = &packing{}
		}
		t := u.tables[g.id]
		if t.round = u.round; !t.isDue(g, now) {
			continue
		}
		if err := u.turn(ctx, g, t, ageMs); err != nil {
			return unpackingRest, err
		}
		if t.walk != nil {
			rest = busyRest
		}
		if turns++; turns == turnsPerStep {
			last = g.id
			break
		}
	}
	if u.after = last; last != 0 {
		return busyRest, nil
	}
	maps.DeleteFunc(u.tables, func(_ catalog.TableID, t *packing) bool { return t.round != u.round })
	u.round++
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
	g := packGlance{id: t.ID()}
	if g.version, g.revision = t.VersionAndRevision(); t.Spec().GetPacks() == tampv1.Packs_PACKS_ON {
		g.limit = min(time.Duration(t.Spec().GetPolicy().GetQuietMs())*time.Millisecond*3/2, longestPacked)
	}
	return g
}

func (t *packing) isDue(g packGlance, now time.Time) bool {
	return t.walk != nil || g.revision != t.began.revision || g.id != t.began.id || !now.Before(t.next) && (!t.isClear || g != t.began || g.limit == 0)
}

func (u *unpacker) turn(ctx context.Context, g packGlance, t *packing, ageMs int64) error {
	var image *coretable.Image
	var room int
	err := u.shard.Inspect(ctx, func(c *catalog.Reader) {
		if of := c.TableByID(g.id); of != nil {
			g, image, room = packGlanceAt(of), of.Image(), of.RoomForRewrites()
		}
	})
	if err != nil || image == nil {
		return err
	}
	if t.walk == nil {
		t.walk, t.began = rewrite.NewUnpackWalk(), g
	}
	arrivedByMs := ageMs - g.limit.Milliseconds()
	if g.limit == 0 {
		arrivedByMs = math.MaxInt64
	}
	starts, more := t.walk.Step(image, arrivedByMs, runsPerTurn)
	// Deletions get the other half.
	if room -= coretable.MaxOpenRewrites / 2; room > 0 {
		err = startUpTo(ctx, u.shard, u.id, g.id, starts, room, nil)
	}
	if more {
		return err
	}
	walk, wait := t.walk, g.limit
	if walk.Found {
		wait = time.Duration(walk.OldestMs-min(arrivedByMs, walk.OldestMs)) * time.Millisecond
	}
	t.walk, t.isClear = nil, !walk.Found
	t.next = u.env.Now().Add(max(wait, time.Duration(walk.Read)*walkRestPerRun))
	if err != nil || walk.Found || t.began.limit != 0 {
		return err
	}
	return u.endPacks(ctx, t.began, g, image)
}

// endPacks follows a walk that found no packed file. A join can move a run behind a walk that takes several images, so after
// one of those the last image is read whole.
func (u *unpacker) endPacks(ctx context.Context, began, now packGlance, image *coretable.Image) error {
	if began.revision != now.revision {
		return nil
	}
	if began != now {
		whole := rewrite.NewUnpackWalk()
		if whole.Step(image, math.MinInt64, math.MaxInt/2); whole.Found {
			return nil
		}
	}
	step := &wire.PackStep{UnpackedTable: uint64(now.id), UnpackedRevision: now.revision}
	_, err := u.shard.Log(ctx, u.id, &wire.Command{Op: &wire.Command_Packs{Packs: step}})
	return err
}
