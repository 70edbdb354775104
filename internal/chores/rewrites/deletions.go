package rewrites

import (
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/rewrite"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// The chore looks this often while any deletion is open, and otherwise for new ones.
	busyRest, idleRest = 50 * time.Millisecond, 250 * time.Millisecond
	// After going through a table it rests this long for each run, which is about ten times what reading it took.
	restPerRun = 3 * time.Microsecond
	// A table in which nothing moves rests for this part of the time since, up to a limit.
	stillnessPerRest, longestRest = 8, 2 * time.Second
)

// Deletions returns the chore that carries a shard's deletions through.
func Deletions(env chores.Env, id uint32, shard Shard) chores.Chore {
	d := &deleter{env: env, id: id, shard: shard}
	return chores.Chore{Name: "deleting rows", Step: d.step, Idle: idleRest, Pause: func() { d.tables = nil }}
}

type deleter struct {
	env    chores.Env
	id     uint32
	shard  Shard
	tables map[catalog.TableID]*table
}

// Two walks go round a table. One starts rewrites, and waits while the table has enough. The other counts what is left.
type table struct {
	planning       rewrite.Walk
	survey         rewrite.Survey
	plans, surveys laps
	// When its counts last changed, and when it has its next turn.
	moved, due time.Time
}

// laps paces a walk.
type laps struct {
	read int
	next time.Time
	rest time.Duration
}

// isAhead reports whether a rest is still going on. A clock that is set back makes it no longer.
func isAhead(end, now time.Time, rest time.Duration) bool {
	return now.Before(end) && end.Sub(now) <= rest
}

func (l *laps) resting(now time.Time) bool { return isAhead(l.next, now, l.rest) }

func (l *laps) note(now time.Time, read int, more bool) {
	if l.read += read; !more {
		rest := time.Duration(l.read) * restPerRun
		*l = laps{next: now.Add(rest), rest: rest}
	}
}

func (d *deleter) step(ctx context.Context) (time.Duration, error) {
	var ids []catalog.TableID
	err := d.shard.Inspect(ctx, func(c *catalog.Reader) {
		if c.RefuseWrite() == nil {
			ids = c.DeletingTables()
		}
	})
	had := d.tables
	if d.tables = nil; err != nil || len(ids) == 0 {
		return idleRest, err
	}
	tables := make(map[catalog.TableID]*table, len(ids))
	now := d.env.Now()
	ids = slices.DeleteFunc(ids, func(id catalog.TableID) bool {
		if tables[id] = had[id]; had[id] == nil {
			tables[id] = &table{moved: now}
		}
		return isAhead(tables[id].due, now, longestRest)
	})
	// A turn that fails may have counted part of a cell, so all start again.
	if err := chores.Each(d.env, len(ids), parallelTables, func(i int) error { return d.turn(ctx, ids[i], tables[ids[i]]) }); err != nil {
		return 0, err
	}
	d.tables = tables
	for _, t := range tables {
		if t.surveys.read > 0 {
			return 0, nil
		}
	}
	return busyRest, nil
}

func (d *deleter) turn(ctx context.Context, id catalog.TableID, t *table) error {
	var image *coretable.Image
	var room int
	var quarantines map[catalog.Position]catalog.JobID
	err := d.shard.Inspect(ctx, func(c *catalog.Reader) {
		if of := c.TableByID(id); of != nil {
			image, room, quarantines = of.Image(), of.RoomForRewrites(), of.Quarantines()
		}
	})
	if err != nil || image == nil {
		return err
	}
	if room > 0 && !image.DeletionsPaused() && !t.plans.resting(d.env.Now()) {
		starts, read, more := rewrite.PlanDeletions(image, &t.planning, room, runsPerTurn)
		if t.plans.note(d.env.Now(), read, more); !more {
			t.planning = rewrite.Walk{}
		}
		if commands := image.StartsPastQuarantines(starts, quarantines); len(commands) > 0 {
			if _, err := d.shard.Log(ctx, d.id, commands...); err != nil {
				return err
			}
		}
		if err := start(ctx, d.shard, d.id, id, starts); err != nil {
			return err
		}
	}
	if t.surveys.resting(d.env.Now()) {
		return nil
	}
	read, more := t.survey.Step(image, runsPerTurn)
	if t.surveys.note(d.env.Now(), read, more); more {
		return nil
	}
	progress, now := t.survey.Progress(), d.env.Now()
	if t.survey = (rewrite.Survey{}); progress == nil && t.plans.read == 0 {
		t.due = now.Add(min(now.Sub(t.moved)/stillnessPerRest, longestRest))
	} else if progress != nil {
		t.moved, progress.UnixMs = now, now.UnixMilli()
		_, err = d.shard.Log(ctx, d.id, &wire.Command{Op: &wire.Command_DeletionProgress{DeletionProgress: progress}})
	}
	return err
}
