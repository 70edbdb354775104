package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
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
					body, release, err := bodies.read(r)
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
