package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// inProcess answers with no socket, so that time can be virtual.
type inProcess http.HandlerFunc

func (h inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	h(answer, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	result := answer.Result()
	result.Request = r
	return result, nil
}

func openInProcess(t *testing.T, handle http.HandlerFunc) *Store {
	s, err := Open(&tampv1.Store{Endpoint: "http://127.0.0.1", Bucket: "bucket"}, WithKeys("access", "secret"))
	if err != nil {
		t.Fatal(err)
	}
	s.connections = nil
	s.transport.RegisterProtocol("http", inProcess(handle))
	return s
}

const allowedWrites = 350

// A limitedFolder takes allowedWrites keys a second under hot/. It admits a batch of deletes on credit.
type limitedFolder struct {
	mu               sync.Mutex
	left             float64
	filled           time.Time
	written, deleted atomic.Int64
}

func (f *limitedFolder) admit(keys int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.left, f.filled = min(allowedWrites, f.left+allowedWrites*time.Since(f.filled).Seconds()), time.Now()
	if f.left < 1 {
		return false
	}
	f.left -= float64(keys)
	return true
}

func (f *limitedFolder) serve(w http.ResponseWriter, r *http.Request) {
	defer time.Sleep(30 * time.Millisecond)
	var batch struct{ Object []struct{ Key string } }
	if r.Method == http.MethodPost {
		_ = xml.NewDecoder(r.Body).Decode(&batch)
	}
	if (batch.Object != nil || strings.Contains(r.URL.Path, "/hot/")) && !f.admit(max(len(batch.Object), 1)) {
		w.WriteHeader(http.StatusTooManyRequests)
		return
	}
	if batch.Object == nil {
		w.Header().Set("ETag", `"x"`)
		f.written.Add(1)
		return
	}
	f.deleted.Add(int64(len(batch.Object)))
	_ = xml.NewEncoder(w).Encode(struct {
		XMLName xml.Name `xml:"DeleteResult"`
		Deleted any
	}{Deleted: batch.Object})
}

// repeat calls step from many goroutines, again and again, until stop.
func repeat(t *testing.T, callers int, step func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for range callers {
		group.Go(func() {
			for ctx.Err() == nil {
				if err := step(ctx); err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	return func() { cancel(); group.Wait() }
}

func hotPage() (paths []string) {
	for i := range PageSize {
		paths = append(paths, fmt.Sprint("root/hot/", i))
	}
	return paths
}

func TestAThrottledFolderSlowsNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := openInProcess(t, new(limitedFolder).serve)
		defer repeat(t, 100, func(ctx context.Context) error { return put(ctx, s, "root/hot/a", nil) })()
		time.Sleep(10 * time.Second)
		began := time.Now()
		for range 100 {
			if err := put(t.Context(), s, "root/cold/a", nil); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took != 3*time.Second {
			t.Errorf("100 writes of 30 ms took %v", took)
		}
	})
}

func TestDeletesLeaveRoomForOtherProcessesWritesAndThenCatchUp(t *testing.T) {
	t.Parallel()
	for _, processes := range []int{1, 10} {
		synctest.Test(t, func(t *testing.T) {
			folder := new(limitedFolder)
			deleter, paths := openInProcess(t, folder.serve), hotPage()
			defer repeat(t, 4, func(ctx context.Context) error { return deleter.Delete(ctx, paths)[paths[0]] })()
			var stops []func()
			for range processes {
				s := openInProcess(t, folder.serve)
				stops = append(stops, repeat(t, 40/processes, func(ctx context.Context) error { return put(ctx, s, "root/hot/a", nil) }))
			}
			shares := func() (written, deleted float64) {
				time.Sleep(15 * time.Second)
				folder.written.Store(0)
				folder.deleted.Store(0)
				time.Sleep(time.Minute)
				return float64(folder.written.Load()) / 60 / allowedWrites, float64(folder.deleted.Load()) / 60 / allowedWrites
			}
			written, deleted := shares()
			for _, stop := range stops {
				stop()
			}
			_, alone := shares()
			t.Logf("%d processes wrote %.2f of the limit, and deletes took %.2f, and %.2f alone", processes, written, deleted, alone)
			if written < 0.25 || deleted < 0.03 || alone < 0.6 {
				t.Fail()
			}
		})
	}
}

func TestEveryDeleteThatThrottlingDelaysIsCheckedFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var checked atomic.Pointer[time.Time] // A page's batches are sent side by side.
		folder := new(limitedFolder)
		s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
			if age := time.Since(*checked.Load()); age > 0 {
				t.Errorf("a delete left %v after its check", age)
			}
			folder.serve(w, r)
		})
		var refusal error
		ctx := BeforeRetry(t.Context(), func() error { checked.Store(new(time.Now())); return refusal })
		for range 5 {
			checked.Store(new(time.Now()))
			if failed := s.Delete(ctx, hotPage()); len(failed) > 0 {
				t.Fatal(len(failed), "keys failed")
			}
		}
		checked.Store(new(time.Now()))
		refusal = errors.New("another cluster has the store")
		failed := s.Delete(ctx, hotPage())
		if deleted := int(folder.deleted.Load()); len(failed) == 0 || deleted+len(failed) != 6*PageSize {
			t.Errorf("%d keys were deleted, and %d failed", deleted, len(failed))
		}
	})
}

func TestDeletesKeepTheLeastRateThatTheyAreGiven(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		folder := new(limitedFolder)
		deleter, paths := openInProcess(t, folder.serve), hotPage()
		for range 40 {
			s := openInProcess(t, folder.serve)
			defer repeat(t, 1, func(ctx context.Context) error { return put(ctx, s, "root/hot/a", nil) })()
		}
		defer repeat(t, 4, func(ctx context.Context) error {
			return deleter.Delete(DeletingAtLeast(ctx, allowedWrites/2), paths)[paths[0]]
		})()
		time.Sleep(10 * time.Second)
		folder.deleted.Store(0)
		time.Sleep(30 * time.Second)
		if share := float64(folder.deleted.Load()) / 30 / allowedWrites; share < 0.2 {
			t.Errorf("deletes took %.2f of the limit", share)
		}
	})
}

func TestTheFirstRefusalsOfWholePagesBringDeletesDownToTheirLeastRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacer{lane: deletes, windowStart: time.Now()}
		for p.setLeast(100); !p.isSlowed(); {
			p.wait(t.Context(), PageSize)
			p.noteAnswer(time.Now(), 1)
		}
		if p.rate != 100 {
			t.Errorf("the rate is %v keys a second", p.rate)
		}
	})
}
