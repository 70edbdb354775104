package s3store

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/hedge"
)

func TestLateRequestsAreSentAgainWithinABudget(t *testing.T) {
	const calls = 4000
	get := func(ctx context.Context, s *Store) error {
		body, _ := s.Get(ctx, "t/a", 0, 5)
		defer body.Close()
		_, err := io.ReadFull(body, make([]byte, 5))
		return err
	}
	put := func(ctx context.Context, s *Store) error { return s.Put(ctx, "t/a", strings.NewReader("bytes"), 5) }
	putOutput := func(ctx context.Context, s *Store) error {
		_, err := s.PutFresh(hedge.AllowWrites(ctx), "t/a", strings.NewReader("bytes"), 5)
		return err
	}
	getChecked := func(ctx context.Context, s *Store) error {
		return get(BeforeRetry(ctx, func() error { return nil }), s)
	}
	for name, c := range map[string]struct {
		call  func(context.Context, *Store) error
		usual time.Duration
		// These are shares of the calls.
		tail, mostSlow, mostCopies float64
	}{
		"reads":                  {get, 30 * time.Millisecond, 0.01, 0.001, 0.015},
		"outputs":                {putOutput, 30 * time.Millisecond, 0.01, 0.001, 0.015},
		"other writes":           {put, 30 * time.Millisecond, 0.01, 1, 0},
		"reads that are checked": {getChecked, 30 * time.Millisecond, 0.01, 1, 0},
		"a close store":          {get, time.Millisecond, 0.01, 1, 0},
		"a struggling store":     {get, 30 * time.Millisecond, 0.04, 1, 0.026},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				random, requests, slow := rand.New(rand.NewPCG(1, 2)), 0, 0
				s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
					mu.Lock()
					wait := c.usual
					if requests++; random.Float64() < c.tail {
						wait = time.Second
					}
					mu.Unlock()
					sleep(r.Context(), wait)
					w.Header().Set("ETag", `"x"`)
					_, _ = io.WriteString(w, "bytes")
				})
				for range calls {
					began := time.Now()
					if err := c.call(t.Context(), s); err != nil {
						t.Fatal(err)
					}
					if time.Since(began) > 300*time.Millisecond {
						slow++
					}
				}
				synctest.Wait()
				if copies := requests - calls; float64(slow) > c.mostSlow*calls || float64(copies) > c.mostCopies*calls {
					t.Errorf("of %d calls, %d were slow and %d were sent twice", calls, slow, copies)
				}
			})
		})
	}
}

// Each size is judged beside its own kind: the larger uploads here are all slower than the late ones among the smaller.
func TestALateUploadOfSeveralMegabytesIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, stallEvery = 120, 50
		var mu sync.Mutex
		requests := 0
		s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
			size, _ := io.Copy(io.Discard, r.Body)
			mu.Lock()
			wait := time.Duration(size>>20) * 100 * time.Millisecond
			if requests++; requests%stallEvery == 0 {
				wait = 25 * time.Second
			}
			mu.Unlock()
			sleep(r.Context(), wait)
			w.Header().Set("ETag", `"x"`)
		})
		data := strings.Repeat("x", 6<<20)
		for i := range calls {
			began, size := time.Now(), []int{1<<20 + 1, len(data)}[i%2]
			if _, err := s.PutFresh(hedge.AllowWrites(t.Context()), "t/a", strings.NewReader(data[:size]), int64(size)); err != nil {
				t.Fatal(err)
			}
			if took := time.Since(began); took > 2*time.Second {
				t.Errorf("upload %d, of %d bytes, took %v", i, size, took)
			}
		}
		synctest.Wait()
		if copies := requests - calls; copies > calls/stallEvery {
			t.Errorf("%d uploads were sent twice, of which only %d were late", copies, calls/stallEvery)
		}
	})
}

// A close store's writes wait for its disk, and in a burst all its answers queue. Neither makes it a distant one.
func TestABusyStoreThatIsCloseGetsACopyOnlyOfAStalledUpload(t *testing.T) {
	t.Run("known by a quick read", func(t *testing.T) { uploadToABusyStore(t, "MinIO", time.Millisecond) })
	t.Run("known by its name", func(t *testing.T) { uploadToABusyStore(t, "VERSITYGW", 20*time.Millisecond) })
}

func uploadToABusyStore(t *testing.T, server string, read time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const calls, stalled = 500, 300
		var writes atomic.Int32
		s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
			wait := read
			if r.Method == http.MethodPut {
				switch number := writes.Add(1); {
				case number == stalled:
					wait = 25 * time.Second
				case number%50 == 0:
					wait = 400 * time.Millisecond
				default:
					wait = 20 * time.Millisecond
				}
			}
			sleep(r.Context(), wait)
			w.Header().Set("ETag", `"x"`)
			w.Header().Set("Server", server)
			w.Header().Set("Content-Length", "0")
		})
		if _, err := s.Stat(t.Context(), "t/input"); err != nil {
			t.Fatal(err)
		}
		for i := range calls {
			began := time.Now()
			if _, err := s.PutFresh(hedge.AllowWrites(t.Context()), fmt.Sprint("t/a-", i), strings.NewReader("bytes"), 5); err != nil {
				t.Fatal(err)
			}
			if took := time.Since(began); took > 3*time.Second {
				t.Errorf("upload %d took %v", i, took)
			}
		}
		synctest.Wait()
		if copies := writes.Load() - calls; copies != 1 {
			t.Errorf("%d uploads were sent twice, and each leaves an orphan, but only one had stalled", copies)
		}
	})
}
