package collector

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A Collection is what a round did with the files that one job replaced.
type Collection struct {
	Table   string
	TableID catalog.TableID
	// Job is the token of the attempt that committed.
	Job   catalog.Origin
	Files int
	Began time.Time
	// Kept says why the files were not deleted, if they were not.
	Kept error
}

type observerKey struct{}

// WithObserver has the chores that run under the context report each collection. observe may be nil, and must not block.
func WithObserver(ctx context.Context, observe func(Collection)) context.Context {
	return context.WithValue(ctx, observerKey{}, observe)
}

func (o *openRound) tellObserver(ctx context.Context) {
	observe, _ := ctx.Value(observerKey{}).(func(Collection))
	if observe == nil {
		return
	}
	for i := range o.removals {
		rm := &o.removals[i]
		if stillHeld := o.retry && (rm.kept != nil || rm.paused); !stillHeld && rm.By.Counter != 0 && !rm.Overwritten() {
			observe(Collection{Table: rm.table.Name(), TableID: rm.table.Table(), Job: rm.By, Files: len(rm.Paths), Began: o.began, Kept: rm.kept})
		}
	}
}
