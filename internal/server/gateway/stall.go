package gateway

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

const (
	// A body has stalled after this many checks that found nothing new. Counting checks keeps this process's own
	// pauses from being blamed on the sender.
	stallChecks, stallCheckEvery = 8, 250 * time.Millisecond
	// A read of a chunk returns only when its buffer is full, so a small one shows a slow sender's progress.
	progressBytes = 8 << 10
)

var errStalled = errors.New("the request's body stopped arriving while others waited for its room; send it again")

type watchedReader struct {
	io.Reader
	moved atomic.Bool
}

func (w *watchedReader) Read(p []byte) (int, error) {
	defer w.moved.Store(true)
	return w.Reader.Read(p[:min(len(p), progressBytes)])
}

// readRest returns head with rest appended. If that stalls while other bodies wait for room, it calls interrupt, which must end the read.
func (b *bodyReader) readRest(head []byte, rest io.Reader, interrupt func()) ([]byte, error) {
	watched, done, stalled := &watchedReader{Reader: rest}, make(chan struct{}), make(chan bool)
	go func() {
		ticker := time.NewTicker(stallCheckEvery)
		defer ticker.Stop()
		for still := 0; still < stallChecks || !b.beginning.HasWaiting() && !b.arriving.HasWaiting(); {
			select {
			case <-done:
				stalled <- false
				return
			case <-ticker.C:
			}
			if still++; watched.moved.Swap(false) {
				still = 0
			}
		}
		interrupt()
		stalled <- true
	}()
	body, err := io.ReadAll(io.MultiReader(bytes.NewReader(head), watched))
	if close(done); <-stalled {
		return nil, errStalled
	}
	return body, err
}
