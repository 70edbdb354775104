package rewrites

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// The chore looks this often while any deletion is open, and otherwise for new ones.
	busyRest, idleRest = 50 * time.Millisecond, 250 * time.Millisecond
	// After going through a table it rests this long for each run, which is about ten times what reading it took.
	restPerRun = 3 * time.Microsecond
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
	planning       catalog.Walk
	survey         catalog.Survey
	plans, surveys laps
}

// laps paces a walk.
type laps struct {
	read int
	next time.Time
}

func (l *laps) note(now time.Time, read int, more bool) {
	if l.read += read; !more {
		*l = laps{next: now.Add(time.Duration(l.read) * restPerRun)}
	}
}

func (d *deleter) step(ctx context.Context) (time.Duration, error) {
	var ids []catalog.TableID
	err := d.shard.Inspect(ctx, func(c *catalog.Catalog) {
		if c.RefuseWrite() == nil {
			ids = c.DeletingTables()
		}
	})
	had := d.tables
	if d.tables = nil; err != nil || len(ids) == 0 {
		return idleRest, err
	}
	tables := make(map[catalog.TableID]*table, len(ids))
	for _, id := range ids {
		if tables[id] = had[id]; had[id] == nil {
			tables[id] = &table{}
		}
	}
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
	var image *catalog.Image
	var room int
	err := d.shard.Inspect(ctx, func(c *catalog.Catalog) {
		if of := c.TableByID(id); of != nil {
			image, room = of.Image(), of.RoomForRewrites()
		}
	})
	if err != nil || image == nil {
		return err
	}
	if room > 0 && !d.env.Now().Before(t.plans.next) {
		starts, read, more := image.PlanDeletions(&t.planning, room, runsPerTurn)
		if t.plans.note(d.env.Now(), read, more); !more {
			t.planning = catalog.Walk{}
		}
		if err := start(ctx, d.shard, d.id, id, starts); err != nil {
			return err
		}
	}
	if d.env.Now().Before(t.surveys.next) {
		return nil
	}
	read, more := t.survey.Step(image, runsPerTurn)
	if t.surveys.note(d.env.Now(), read, more); more {
		return nil
	}
	progress := t.survey.Progress()
	if t.survey = (catalog.Survey{}); progress != nil {
		progress.UnixMs = d.env.Now().UnixMilli()
		_, err = d.shard.Log(ctx, d.id, &wire.Command{Op: &wire.Command_DeletionProgress{DeletionProgress: progress}})
	}
	return err
}
