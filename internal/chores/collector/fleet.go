package collector

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/checks"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// How often a round that waits for workers asks what they have found.
const fleetPoll = 50 * time.Millisecond

// An openRound is one whose checks have begun.
type openRound struct {
	*Round
	began time.Time
	// store is nil in a cluster that has none.
	store *site
	// batch is nil once nothing is left with the workers.
	batch *checks.Batch
	// checked is set once the coordinator has begun its own reads.
	checked bool
	// read holds the paths that have been through the batch, and unsound why any path is not known to be sound.
	read    map[string]bool
	unsound map[string]error
	// soundHeirs and soundKept are the chore's, and outlast its forgetting them.
	soundHeirs  map[string]reading
	soundKept   *keptReadings
	heirsToRead map[string]reading
}

// begin hands a round's large outputs and heirs to the workers, if any offer to read them.
func (r *replaced) begin(ctx context.Context, store *site, round *Round) (*openRound, error) {
	if store != nil && store.turn != r.readIn {
		r.readIn, r.soundHeirs, r.soundKept = store.turn, nil, nil
	}
	if r.soundHeirs == nil || len(r.soundHeirs) > maxSoundHeirs {
		r.soundHeirs = map[string]reading{}
	}
	r.soundKept = r.soundKept.asOf(r.env.Now())
	o := &openRound{Round: round, began: r.env.Now(), store: store, soundHeirs: r.soundHeirs, soundKept: r.soundKept, read: map[string]bool{}, unsound: map[string]error{}}
	if store == nil {
		return o, nil
	}
	// In a store that is down or another's, every output would seem to be at fault.
	if err := r.guard.Look(ctx, store.chain); err != nil {
		return nil, err
	}
	o.heirsToRead = round.unreadHeirs(r.soundHeirs)
	var outputs []checks.Output
	posted := map[string]bool{}
	post := func(rm *removal, f *tampv1.File) {
		if r.desk.Takes(f) && !posted[f.Path] {
			posted[f.Path], outputs = true, append(outputs, checks.Output{Table: rm.table.Name(), File: f})
		}
	}
	for i := range round.removals {
		if rm := &round.removals[i]; rm.offered {
			for _, f := range rm.Outputs {
				post(rm, f)
			}
			for _, f := range rm.Heirs() {
				if _, toRead := o.heirsToRead[f.Path]; toRead {
					post(rm, f)
				}
			}
		}
	}
	if len(outputs) > 0 {
		o.batch = r.desk.Post(store.location, outputs)
	}
	return o, nil
}

// hearFleet notes what the workers have found, and reads a few of the files that they have left. If it can only wait, it does so briefly.
func (r *replaced) hearFleet(ctx context.Context, o *openRound) error {
	vouched, returned, done := o.batch.Poll(s3store.LargeChecksAtOnce)
	faults, err := r.checkFiles(ctx, o.store, returned, func(ctx context.Context, f *tampv1.File) error { return compare(ctx, o.store, f) })
	if err != nil {
		return err
	}
	maps.Copy(o.unsound, faults)
	for _, f := range slices.Concat(vouched, returned) {
		o.read[f.Path] = true
	}
	switch {
	case done:
		o.batch = nil
	case !r.shard.Leads() || r.guard.Turn() != o.store.turn:
		return errNewTerms
	case len(returned) == 0 && !r.env.Sleep(ctx, fleetPoll):
		return context.Canceled
	}
	return nil
}

func (o *openRound) abandon() {
	if o.batch != nil {
		o.batch.Withdraw()
	}
}
