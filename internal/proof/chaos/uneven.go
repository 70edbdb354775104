package chaos

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/worker"
)

// The workers of an uneven fleet, by index. The others are sound.
const (
	smallWorker, otherSmallWorker = 1, 2
	slowWorker                    = 3
	preemptedWorker               = 4

	smallMemory, largeMemory, largeJobMemory = 256 << 20, 16 << 30, 512 << 20
)

// workUnevenly runs a worker that may be small, slow or preempted. The last two end with the load, so that merging can settle.
func (c *child) workUnevenly(ctx context.Context, config worker.Config) error {
	config.MemoryBytes = largeMemory
	if c.Index == smallWorker || c.Index == otherSmallWorker {
		config.MemoryBytes = smallMemory
	}
	for name, merger := range config.Mergers {
		config.Mergers[name] = c.uneven(merger)
	}
	for c.Index == preemptedWorker && c.underLoad() && ctx.Err() == nil {
		life, end := context.WithTimeout(ctx, c.Plan.Lease/2)
		err := worker.Run(life, c.client, config)
		if end(); err != nil {
			return err
		}
	}
	return worker.Run(ctx, c.client, config)
}

func (c *child) underLoad() bool { return time.Duration(c.history.now()) < c.Plan.Ended }

func (c *child) uneven(merger worker.Merger) worker.Merger {
	plain := worker.MergerFunc(func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		if task.Job.GetId()%10 == 0 {
			free, err := task.ReserveMemory(ctx, largeJobMemory)
			if err != nil {
				return worker.Result{}, err
			}
			free()
		}
		if c.Index == slowWorker && c.underLoad() && !sleep(ctx, 9*jobDuration) {
			return worker.Result{}, ctx.Err()
		}
		return merger.Merge(ctx, task)
	})
	if _, cuts := merger.(cutter); cuts {
		return c.cutter(plain)
	}
	return packReader{plain}
}
