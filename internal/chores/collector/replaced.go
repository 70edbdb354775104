package collector

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A round holds the shard's loop for a visit to each of its tables.
	roundTables = 2048
	// A few seconds of a store's work, which is also how long a pause takes to bite.
	roundFiles = 8000
	// Without a store, a round costs only its read and its log entry.
	roundFilesWithoutStore = 64_000

	heldRest = 10 * time.Second
	// A pass over held files or over the store is followed by a rest this many times as long.
	restFactor = 10
	// A step that took longer than this met a pause, an outage or a jump of the clock, which earn no rest.
	maxStepWork = 15 * time.Second
)

// replaced is a chore that deletes the files which merges and drops removed from tables.
type replaced struct {
	*collector
	warned time.Time
	// The pass over held removals: where it is, and how long it has worked.
	cursor     Cursor
	busy       time.Duration
	soundHeirs map[string]bool
}

func (r *replaced) deleteDue(ctx context.Context) (time.Duration, error) {
	began := r.env.Now()
	var tables []*catalog.Garbage
	due := func(limit int) func(*catalog.Catalog) {
		return func(c *catalog.Catalog) {
			tables = nil
			if r.mayDelete(c) {
				tables = c.DueGarbage(limit)
			}
		}
	}
	if err := r.shard.Inspect(ctx, due(1)); err != nil || len(tables) == 0 {
		return idleRest, err
	}
	// Garbage that was once due stays due, but only a current view knows whether deleting was paused.
	store, err := r.view(ctx, r.shard.Read, due(roundTables))
	if err != nil || len(tables) == 0 {
		return idleRest, err
	}
	maxFiles := roundFiles
	if store == nil {
		maxFiles = roundFilesWithoutStore
	}
	round := DueRound(tables, maxFiles)
	err = r.carryOut(ctx, store, round)
	if len(tables) == roundTables || round.files >= maxFiles/2 {
		return 0, err
	}
	// A rest on top of a long round would only make the next one larger.
	return max(idleRest-r.since(began), 0), err
}

func (r *replaced) retryHeld(ctx context.Context) (time.Duration, error) {
	var tables []*catalog.Garbage
	held := func(c *catalog.Catalog) {
		tables = nil
		if r.mayDelete(c) {
			tables = c.HeldGarbage()
		}
	}
	if err := r.shard.Inspect(ctx, held); err != nil || len(tables) == 0 {
		return heldRest, err
	}
	store, err := r.view(ctx, r.shard.Read, held)
	if err != nil {
		return 0, err
	}
	start := r.env.Now()
	var round *Round
	// The cursor moves even if the round fails, so that removals which always fail hide no others.
	round, r.cursor = HeldRound(tables, r.cursor, roundFiles)
	if err := r.carryOut(ctx, store, round); err != nil {
		return 0, err
	}
	r.busy += r.workSince(start)
	if r.cursor != (Cursor{}) {
		return 0, nil
	}
	rest := max(heldRest, restFactor*r.busy)
	r.busy = 0
	return rest, nil
}

// checkOutputs returns why each of a round's outputs and heirs that is not known to be sound is not.
func (r *replaced) checkOutputs(ctx context.Context, store *site, round *Round) (map[string]error, error) {
	overwriting := round.overwriting()
	unsound, err := r.checkFiles(ctx, store, round.Outputs(), func(ctx context.Context, f *tampv1.File) error {
		// A writer need declare no checksum, and has given up the rows that it replaced.
		if f.Checksum == nil && overwriting[f] {
			return compareSize(ctx, store, f)
		}
		return compare(ctx, store, f)
	})
	if err != nil {
		return nil, err
	}
	return unsound, r.checkHeirs(ctx, store, round.Heirs(), unsound)
}

// checkAndDelete returns the cause for each path that it could not delete.
func (r *replaced) checkAndDelete(ctx context.Context, store *site, round *Round) (map[string]error, error) {
	// In a store that is down or another's, every output would seem to be at fault.
	if err := r.guard.Look(ctx, store.chain); err != nil {
		return nil, err
	}
	unsound, err := r.checkOutputs(ctx, store, round)
	if err != nil {
		return nil, err
	}
	if round.restsOnLaterEntries(unsound) {
		if store, err = r.confirm(ctx, store); err != nil {
			return nil, err
		}
	}
	// Reading the outputs may have taken minutes, so the catalog is asked again.
	paused, err := r.pausedOf(ctx, round.tables())
	if err != nil {
		return nil, err
	}
	round.leaveOut(paused)
	return r.deleteAll(ctx, store, round.Deletable(unsound))
}

// carryOut takes a round through its steps. Without a store, every output counts as present.
func (r *replaced) carryOut(ctx context.Context, store *site, round *Round) error {
	var undeleted map[string]error
	if store != nil {
		var err error
		if undeleted, err = r.checkAndDelete(ctx, store, round); err != nil {
			return err
		}
	}
	reports := round.Reports(undeleted)
	if files, example := round.kept(); files > 0 && ctx.Err() == nil && r.since(r.warned) >= chores.WarningInterval {
		r.warned = r.env.Now()
		r.log.Warn("holding replaced files; they will be deleted once the cause is put right",
			"files", files, "table", example.table.Name(), "cause", example.kept)
	}
	if len(reports) == 0 {
		return nil
	}
	commands := make([]*wire.Command, len(reports))
	for i, report := range reports {
		commands[i] = &wire.Command{Op: &wire.Command_Collected{Collected: report}}
	}
	_, err := r.shard.Log(ctx, rules.ShardOfTableID(wire.TableID(max(commands[0].GetCondemn().GetTable(), commands[0].GetCollected().GetTable()))), commands...)
	return err
}
