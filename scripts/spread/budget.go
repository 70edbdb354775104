package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Tests have time bounds, so together they may expect to use only this share of the cores.
	usableShare  = 0.7
	samplePeriod = 200 * time.Millisecond
	retryPeriod  = 20 * time.Millisecond
	// Tests that are charged this much run for minutes.
	largeMillicores = 4000
)

// errLongWait says that a large test would fit only once another has ended. Small tests should use the time until then.
var errLongWait = errors.New("large tests have the cores")

// A budget is the cores that several runs of this program share. It is a folder. Each running test has a file there,
// whose size is the test's charge in thousandths of a core, and which its run keeps locked. So a run that dies frees its cores.
//
// Only the holder of the lock on the file "turn" may start a test. It keeps the turn while it waits, so small tests
// cannot keep a large one out. Another program can take that lock too, to stop tests from starting while it runs.
type budget struct {
	dir        string
	millicores int64
	// So many tests may run, within the budget, however busy other programs keep the cores.
	fewest int
	// The millicores that were in use at the last sample, by any program but those under nice.
	busy atomic.Int64
}

func openBudget(ctx context.Context, dir string) (*budget, error) {
	cores := runtime.GOMAXPROCS(0)
	b := &budget{dir: dir, millicores: int64(usableShare * float64(1000*cores)), fewest: cores / 8}
	go func() {
		for last := readTicks(); sleep(ctx, samplePeriod) == nil; {
			now := readTicks()
			b.busy.Store(int64(now.busySince(last) * float64(1000*cores)))
			last = now
		}
	}()
	return b, os.MkdirAll(filepath.Join(dir, "charges"), 0o755)
}

// A charge holds some of a budget.
type charge struct{ file *os.File }

// take waits until the budget has room. A charge that is larger than the whole budget waits until nothing else runs.
func (b *budget) take(ctx context.Context, millicores int64) (charge, error) {
	turn, err := os.OpenFile(filepath.Join(b.dir, "turn"), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return charge{}, err
	}
	defer unlockAndClose(turn)
	if err := lock(turn, syscall.LOCK_EX); err != nil {
		return charge{}, err
	}
	for {
		charged, large, tests, err := b.charged()
		if err != nil {
			return charge{}, err
		}
		if millicores >= largeMillicores && large > 0 && large+millicores > b.millicores*3/4 {
			return charge{}, errLongWait
		}
		if tests == 0 || charged+millicores <= b.millicores && (tests < b.fewest || b.busy.Load()+millicores <= b.millicores) {
			break
		}
		if err := sleep(ctx, retryPeriod); err != nil {
			return charge{}, err
		}
	}
	file, err := os.CreateTemp(filepath.Join(b.dir, "charges"), "")
	if err != nil {
		return charge{}, err
	}
	return charge{file}, errors.Join(lock(file, syscall.LOCK_EX), file.Truncate(millicores))
}

// charged adds up the running tests, and the large ones among them, and removes the files of those that have ended. It needs the turn.
func (b *budget) charged() (millicores, large int64, tests int, _ error) {
	paths, err := filepath.Glob(filepath.Join(b.dir, "charges", "*"))
	if err != nil {
		return 0, 0, 0, err
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return 0, 0, 0, err
		}
		info, err := file.Stat()
		if err == nil {
			if err = lock(file, syscall.LOCK_SH|syscall.LOCK_NB); err == nil {
				err = os.Remove(path)
			} else if errors.Is(err, syscall.EWOULDBLOCK) {
				millicores, tests, err = millicores+info.Size(), tests+1, nil
				if info.Size() >= largeMillicores {
					large += info.Size()
				}
			}
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return 0, 0, 0, err
		}
	}
	return millicores, large, tests, nil
}

func (c charge) lower(millicores int64) { _ = c.file.Truncate(millicores) } // If it fails, the test stays charged too much.

func (c charge) release() { unlockAndClose(c.file) }

func lock(file *os.File, how int) error {
	for {
		if err := syscall.Flock(int(file.Fd()), how); err == nil {
			return nil
		} else if !errors.Is(err, syscall.EINTR) {
			return fmt.Errorf("locking %s: %w", file.Name(), err)
		}
	}
}

// Closing alone would leave the lock with any child that is between its fork and its exec.
func unlockAndClose(file *os.File) { _, _ = lock(file, syscall.LOCK_UN), file.Close() }

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
