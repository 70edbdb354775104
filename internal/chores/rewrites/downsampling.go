package rewrites

import (
	"context"
	"maps"
	"math"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/core/catalog"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/rewrite"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	downsamplingRest = 500 * time.Millisecond
	// A step looks at this many tables, and gives a turn to at most so many of them.
	tablesPerStep, turnsPerStep = 2048, 32
	// Late rows are found by reading all of a table's old cells. The next such search waits this long for each run beyond the
	// first few: a quarter of an hour for a year of hourly windows.
	searchRestPerRun, freeRuns, longestSearchRest = 100 * time.Millisecond, 1000, 6 * time.Hour
)

// Downsampling returns the chore that has a shard's old cells folded. now returns a time that has surely come.
func Downsampling(env chores.Env, id uint32, shard Shard, now func(context.Context) (time.Time, error)) chores.Chore {
	d := &downsampler{env: env, id: id, shard: shard, now: now, tables: map[catalog.TableID]*ageing{}}
	return chores.Chore{Name: "downsampling", Step: d.step, Idle: downsamplingRest, Pause: func() { clear(d.tables) }}
}

type downsampler struct {
	env    chores.Env
	id     uint32
	shard  Shard
	now    func(context.Context) (time.Time, error)
	tables map[catalog.TableID]*ageing
	// The round through the tables, the last that it has looked at, and whether any walk in it has more to read.
	round int
	after catalog.TableID
	busy  bool
}

// ageing is what the chore remembers of a table.
type ageing struct {
	round int
	// walk is nil between two. began is what its table had then, and from is where the next begins, unless that is a search.
	walk  *rewrite.FoldWalk
	began glance
	from  int64
	laps  laps
	waits bool
	// The table's version at the last search, and when the next may begin.
	searched    uint64
	isSearching bool
	nextSearch  time.Time
}

// A glance is what a table's header says.
type glance struct {
	id        catalog.TableID
	version   uint64
	rule      *tampv1.Downsampling
	isCounted bool
	// before is the rule's DueBefore.
	before int64
}

// asRetention lets the time before which cells are folded move as a retention's cutoff does, with the same distrust of clocks.
func asRetention(d *tampv1.Downsampling) *tampv1.Retention {
	return &tampv1.Retention{Seconds: uint64(d.GetAgeSeconds()), Cutoff: d.FoldsBefore(), Paused: d.GetPaused()}
}

// DueBefore returns the second by which a cell must end to be folded at a time. A rule that was given below level 4 has kept the
// time of any shorter age before it.
func DueBefore(d *tampv1.Downsampling, now time.Time) int64 {
	return min(d.FoldsBefore(), now.Unix()-d.GetAgeSeconds())
}

// DownsamplingStalled reports whether a table's waits for an operator: it is paused, or far behind a clock.
func DownsamplingStalled(d *tampv1.Downsampling, now time.Time) bool {
	return d.GetAgeSeconds() > 0 && retention.Stalled(asRetention(d), now)
}

func (d *downsampler) step(ctx context.Context) (time.Duration, error) {
	var seen []glance
	after, last := d.after, catalog.TableID(0)
	if err := d.shard.Inspect(ctx, func(c *catalog.Reader) { seen, last = glanceAfter(c, after) }); err != nil {
		return downsamplingRest, err
	}
	var now time.Time
	var err error
	if len(seen) > 0 {
		if now, err = d.now(ctx); err != nil {
			return downsamplingRest, err
		}
	}
	var due []glance
	for _, g := range seen {
		if d.tables[g.id] == nil {
			d.tables[g.id] = &ageing{}
		}
		t := d.tables[g.id]
		g.before = DueBefore(g.rule, now)
		if t.round = d.round; t.isDue(g, d.env.Now()) || retention.Next(asRetention(g.rule), now) != nil {
			due = append(due, g)
		}
		if len(due) == turnsPerStep {
			last = g.id
			break
		}
	}
	err = chores.Each(d.env, len(due), parallelTables, func(i int) error { return d.turn(ctx, due[i], d.tables[due[i].id], now) })
	for _, g := range due {
		d.busy = d.busy || d.tables[g.id].walk != nil
	}
	return d.moveOn(last), err
}

func (d *downsampler) moveOn(last catalog.TableID) (rest time.Duration) {
	if d.after = last; last != 0 {
		return busyRest
	}
	if maps.DeleteFunc(d.tables, func(_ catalog.TableID, t *ageing) bool { return t.round != d.round }); !d.busy {
		rest = downsamplingRest
	}
	d.round, d.busy = d.round+1, false
	return rest
}

// glanceAfter returns the next tables that are being downsampled, and the last that it looked at, or 0 at the end.
func glanceAfter(c *catalog.Reader, after catalog.TableID) (seen []glance, last catalog.TableID) {
	if c.RefuseWrite() != nil {
		return nil, 0
	}
	count := 0
	for t := range c.DownsamplingAfter(after) {
		if t.Downsamples() {
			info := t.Info()
			seen = append(seen, glance{id: t.ID(), version: info.GetVersion(), rule: t.Spec().GetDownsampling(), isCounted: info.GetDownsamplingLeft() != nil})
		}
		if count++; count == tablesPerStep {
			return seen, t.ID()
		}
	}
	return seen, 0
}

func isSameRule(a, b *tampv1.Downsampling) bool {
	return a.GetEdition() == b.GetEdition() && a.GetAgeSeconds() == b.GetAgeSeconds()
}

func (t *ageing) mustSearch(g glance, now time.Time) bool {
	return !isSameRule(g.rule, t.began.rule) || g.version != t.searched && !now.Before(t.nextSearch)
}

func (t *ageing) isDue(g glance, now time.Time) bool {
	return t.walk != nil || t.mustSearch(g, now) || (t.waits || !g.isCounted || g.before != t.began.before) && !now.Before(t.laps.next)
}

func (d *downsampler) log(ctx context.Context, g glance, step *wire.DownsamplingStep) error {
	step.Table, step.AgeSeconds = uint64(g.id), g.rule.GetAgeSeconds()
	_, err := d.shard.Log(ctx, d.id, &wire.Command{Op: &wire.Command_DownsamplingStep{DownsamplingStep: step}})
	return err
}

func (d *downsampler) turn(ctx context.Context, g glance, t *ageing, now time.Time) error {
	if next := retention.Next(asRetention(g.rule), now); next != nil {
		if err := d.log(ctx, g, &wire.DownsamplingStep{Before: next.GetCutoff()}); err != nil || !t.isDue(g, d.env.Now()) {
			return err
		}
	}
	var image *coretable.Image
	var room int
	err := d.shard.Inspect(ctx, func(c *catalog.Reader) {
		if of := c.TableByID(g.id); of != nil && isSameRule(g.rule, of.Spec().GetDownsampling()) {
			image, room = of.Image(), of.RoomForRewrites()
		}
	})
	if err != nil || image == nil {
		return err
	}
	starts, left := t.advance(g, image, d.env.Now())
	// Deletions get the other half.
	if room -= coretable.MaxOpenRewrites / 2; room > 0 {
		err = startUpTo(ctx, d.shard, d.id, g.id, starts, room, g.rule)
	}
	if shown := image.Info().GetDownsamplingLeft(); err == nil && left != nil && (shown == nil || left.Files != shown.Files || left.Bytes != shown.Bytes) {
		err = d.log(ctx, g, &wire.DownsamplingStep{Left: left})
	}
	t.waits = t.waits || err != nil
	return err
}

// advance reads some cells. It returns a count only at the end of a walk.
func (t *ageing) advance(g glance, image *coretable.Image, now time.Time) (starts []*wire.RewriteStart, left *tampv1.DownsamplingLeft) {
	if t.walk == nil || !isSameRule(g.rule, t.began.rule) {
		if t.isSearching = t.mustSearch(g, now); t.isSearching {
			t.from, t.searched = math.MinInt64, g.version
		}
		t.walk, t.began, t.from = rewrite.NewFoldWalk(t.from, g.before), g, image.NextToAge(g.before)
	}
	starts, read, more := t.walk.Step(image, runsPerTurn)
	if t.isSearching {
		t.nextSearch = now.Add(min(time.Duration(t.laps.read+read-freeRuns)*searchRestPerRun, longestSearchRest))
	}
	if t.laps.note(now, read, more); !more {
		left, t.waits, t.from, t.walk = t.walk.Left, t.walk.Left.Files > 0, min(t.from, t.walk.Oldest), nil
	}
	return starts, left
}
