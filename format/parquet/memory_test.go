package parquet

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/worker"
)

func TestConversionsThatNeedMuchMemoryTakeTurns(t *testing.T) {
	for bytes, turns := range map[int64]float64{conversionAllowance / 4: 1, conversionAllowance / 2: 2, 3 * conversionAllowance: 4} {
		synctest.Test(t, func(t *testing.T) {
			j := &job{ctx: t.Context(), task: worker.NewTask(nil, nil, nil), allowance: semaphore.NewWeighted(conversionAllowance)}
			var running sync.WaitGroup
			began := time.Now()
			for range 4 {
				running.Go(func() {
					release, err := j.reserve(bytes)
					if err != nil {
						t.Error(err)
						return
					}
					time.Sleep(time.Second)
					release()
				})
			}
			if running.Wait(); time.Since(began).Seconds() != turns {
				t.Errorf("four that need %d bytes for a second took %v", bytes, time.Since(began))
			}
		})
	}
}
