package gateway

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A slowEnd ends a body once it is closed.
type slowEnd struct {
	reached *atomic.Int32
	end     chan struct{}
}

func (s slowEnd) Read([]byte) (int, error) {
	select {
	case <-s.end:
	default:
		s.reached.Add(1)
		<-s.end
	}
	return 0, io.EOF
}

func TestBodiesInChunksAreNotRefusedForASizeThatTheyLack(t *testing.T) {
	const callers = 32
	for size, atOnce := range map[int]int32{5 << 10: callers, 1 << 20: 4} {
		synctest.Test(t, func(t *testing.T) {
			var bodies bodyReader
			end := slowEnd{new(atomic.Int32), make(chan struct{})}
			for range callers {
				go func() {
					r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", io.MultiReader(strings.NewReader(strings.Repeat(" ", size)), end))
					body, release, err := bodies.read(r, func() { t.Error("a body was interrupted") })
					if err != nil || len(body) != size {
						t.Errorf("read %d of %d bytes: %v", len(body), size, err)
						return
					}
					release()
				}()
			}
			synctest.Wait()
			if got := end.reached.Load(); got != atOnce {
				t.Errorf("%d bodies of %d bytes are read at once, and not %d", got, size, atOnce)
			}
			close(end.end)
			synctest.Wait()
		})
	}
}

func TestOnlyABodyThatStallsWhileOthersWaitIsInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bodies bodyReader
		var read, stalled atomic.Int32
		receive := func(body io.Reader, interrupt func()) {
			_, release, err := bodies.read(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body), interrupt)
			if err == nil {
				read.Add(1)
				release()
			} else if errors.Is(err, errStalled) {
				stalled.Add(1)
			}
		}
		begin := func() *io.PipeWriter {
			r, w := io.Pipe()
			go receive(io.MultiReader(strings.NewReader(strings.Repeat(" ", 1<<20)), r), func() { _ = r.Close() })
			return w
		}
		expect := func(when string, wantRead, wantStalled int32) {
			t.Helper()
			if synctest.Wait(); read.Load() != wantRead || stalled.Load() != wantStalled {
				t.Errorf("%s, %d bodies were read and %d interrupted", when, read.Load(), stalled.Load())
			}
		}
		senders := []*io.PipeWriter{begin(), begin(), begin(), begin()}
		time.Sleep(time.Minute)
		go receive(strings.NewReader(strings.Repeat(" ", firstChunksBytes)), nil)
		expect("beside four frozen senders and a small body", 1, 0)

		for second := range 10 {
			for _, w := range senders {
				_, _ = w.Write([]byte(" "))
			}
			if time.Sleep(time.Second); second == 0 {
				go receive(strings.NewReader(strings.Repeat(" ", 8<<20)), nil)
			}
		}
		expect("while a large body waits for four slow senders", 1, 0)

		for range 2 {
			for _, w := range senders[1:] {
				_, _ = w.Write([]byte(" "))
			}
			time.Sleep(time.Second)
		}
		expect("after one of them has frozen", 2, 1)
		for _, w := range senders {
			_ = w.Close()
		}
		expect("in the end", 5, 1)
	})
}
