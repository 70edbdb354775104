package rewrites

import (
	"context"
	"maps"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/rewrite"
	"github.com/quarrystone/tamp/internal/wire"
)

const newColumnsRest = 500 * time.Millisecond

// A widener has the older files of a published table rewritten once it has gained a column. That is rare, so it is not a chore
// of its own, which would wake every idle shard. The chore that [Unpacking] returns takes its steps while any table needs them.
type widener struct {
	env    chores.Env
	id     uint32
	shard  Shard
	tables map[catalog.TableID]*widening
	// The round through the tables, the last that it has looked at, and whether any walk in it has more to read.
	round int
	after catalog.TableID
	busy  bool
}

// widening is what the chore remembers of a table.
type widening struct {
	round int
	laps  laps
	// next is nil between two walks. before is the table's AddColumnsBefore when the walk began, and found is set once it has met such a file.
	next   *runstore.Place
	before uint64
	found  bool
}

func (w *widener) step(ctx context.Context) (time.Duration, error) {
	var ids []catalog.TableID
	after := w.after
	err := w.shard.Inspect(ctx, func(c *catalog.Reader) {
		for t := range c.AddingColumnsAfter(after) {
			if c.RefuseWrite() != nil || len(ids) == turnsPerStep {
				return
			}
			ids = append(ids, t.ID())
		}
	})
	if err != nil {
		return newColumnsRest, err
	}
	for _, id := range ids {
		if w.after = id; w.tables[id] == nil {
			w.tables[id] = &widening{}
		}
		t := w.tables[id]
		if t.round = w.round; t.laps.resting(w.env.Now()) {
			continue
		}
		if err := w.turn(ctx, id, t); err != nil {
			return newColumnsRest, err
		}
	}
	if len(ids) == turnsPerStep {
		return busyRest, nil
	}
	maps.DeleteFunc(w.tables, func(_ catalog.TableID, t *widening) bool { return t.round != w.round })
	rest := newColumnsRest
	if w.busy {
		rest = busyRest
	}
	w.round, w.after, w.busy = w.round+1, 0, false
	return rest, nil
}

func (w *widener) turn(ctx context.Context, id catalog.TableID, t *widening) error {
	var image *coretable.Image
	var before uint64
	var room int
	err := w.shard.Inspect(ctx, func(c *catalog.Reader) {
		// Deletions get the other half.
		if of := c.TableByID(id); of != nil && of.RoomForRewrites() > coretable.MaxOpenRewrites/2 {
			image, before, room = of.Image(), of.AddColumnsBefore(), of.RoomForRewrites()-coretable.MaxOpenRewrites/2
		}
	})
	if err != nil || before == 0 {
		return err
	}
	if t.next == nil || t.before != before {
		t.next, t.before, t.found = new(coretable.FirstPlace), before, false
	}
	starts, read, next := rewrite.FindLackingColumns(image, *t.next, before, runsPerTurn)
	t.next, t.found, w.busy = next, t.found || len(starts) > 0, w.busy || next != nil
	if t.laps.note(w.env.Now(), read, next != nil); t.found || next != nil {
		return startUpTo(ctx, w.shard, w.id, id, starts, room, nil)
	}
	// A join can move a run behind a walk, which then misses it. That only leaves the file to its stand-ins.
	done := &wire.StartRewrites{Table: uint64(id), ColumnsAddedBefore: before}
	_, err = w.shard.Log(ctx, w.id, &wire.Command{Op: &wire.Command_StartRewrites{StartRewrites: done}})
	return err
}
