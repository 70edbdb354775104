package logstore

import (
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const delayRereadEvery = 100 * time.Millisecond

// WithSyncDelay is for fault tests only. It adds to every sync the duration, such as "4ms", that
// the file at path holds just then. Without such a file, or such a duration, nothing is added.
func WithSyncDelay(fs vfs.FS, path string) vfs.FS {
	d := &syncDelay{path: path}
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			d.wait()
		}
		return nil
	}))
}

type syncDelay struct {
	path string

	mu     sync.Mutex
	delay  time.Duration
	readAt time.Time
}

// wait sleeps in steps, so that lowering the delay also ends a stall that has begun.
func (d *syncDelay) wait() {
	for start := time.Now(); ; {
		left := d.current() - time.Since(start)
		if left <= 0 {
			return
		}
		time.Sleep(min(left, delayRereadEvery))
	}
}

func (d *syncDelay) current() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.readAt) >= delayRereadEvery {
		text, _ := os.ReadFile(d.path)
		d.delay, _ = time.ParseDuration(strings.TrimSpace(string(text)))
		d.readAt = time.Now()
	}
	return d.delay
}
