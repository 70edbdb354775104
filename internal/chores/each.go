package chores

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/pager"
)

// Each calls do for each number below n, some at a time. It starts no more after a failure, and returns the lowest number's error.
func Each(env Env, n, parallel int, do func(i int) error) error {
	call := func(i int) (err error) {
		defer pager.Catch(&err)
		return do(i)
	}
	if parallel = env.Parallel(max(1, parallel)); parallel == 1 {
		for i := range n {
			if err := call(i); err != nil {
				return err
			}
		}
		return nil
	}
	errs := make([]error, n)
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(parallel)
	for i := range n {
		calls.Go(func() error {
			if failed.Err() == nil {
				errs[i] = call(i)
			}
			return errs[i]
		})
	}
	_ = calls.Wait() // It is one of errs.
	return cmp.Or(errs...)
}
