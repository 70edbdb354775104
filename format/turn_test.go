package format

import (
	"testing"
	"testing/synctest"

	"github.com/quarrystone/tamp/worker"
)

func TestOneMergeAtATimeHoldsLargeBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn := make(chan struct{}, 1)
		grown := make(chan *budget, 2)
		for range 2 {
			go func() {
				b := &budget{ctx: t.Context(), task: worker.NewTask(nil, nil, nil), turn: turn}
				if err := b.grow(2*modestBytes, 2*modestBytes); err != nil {
					t.Error(err)
				}
				grown <- b
			}()
		}
		for range 2 {
			if synctest.Wait(); len(grown) != 1 {
				t.Fatalf("%d merges hold large blocks", len(grown))
			}
			(<-grown).close()
		}
	})
}
