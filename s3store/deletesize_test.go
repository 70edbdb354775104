package s3store

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAServerThatIsSlowForEachKeyGetsShorterBatches(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var perKey, requests atomic.Int64
		s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
			var batch struct{ Object []struct{ Key string } }
			_ = xml.NewDecoder(r.Body).Decode(&batch)
			requests.Add(1)
			sleep(r.Context(), time.Duration(perKey.Load()*int64(len(batch.Object))))
			_ = xml.NewEncoder(w).Encode(struct {
				XMLName xml.Name `xml:"DeleteResult"`
				Deleted any
			}{Deleted: batch.Object})
		})
		deletePages := func(pages int) (took time.Duration, sent int64) {
			var paths []string
			for i := range pages * PageSize {
				paths = append(paths, fmt.Sprint("root/", i))
			}
			requests.Store(0)
			began := time.Now()
			for path, err := range s.Delete(t.Context(), paths) {
				t.Fatalf("%s was not deleted: %v", path, err)
			}
			return time.Since(began), requests.Load()
		}

		perKey.Store(int64(40 * time.Millisecond)) // A page would take 40 s, and the time limit is 30 s.
		if took, _ := deletePages(1); took > 10*time.Second {
			t.Errorf("the first page took %v, as if it had been sent whole", took)
		}
		if took, _ := deletePages(5); took > 20*time.Second {
			t.Errorf("five more pages took %v, so their batches did not go at once", took)
		}
		perKey.Store(int64(time.Millisecond))
		deletePages(5)
		if _, sent := deletePages(5); sent != 5 {
			t.Errorf("five pages took %d requests, once the server was quick again", sent)
		}
	})
}

// Each request holds one of the store's disks, a batch for all its keys. Three nodes each want eight pages deleted at once.
func TestBackgroundDeletesFillAStoreThatIsSlowForEachKeyButNotItsQueue(t *testing.T) {
	t.Parallel()
	const perKey, seconds = 10 * time.Millisecond, 15
	for _, count := range []int{2, 16} {
		synctest.Test(t, func(t *testing.T) {
			disks := make(chan struct{}, count)
			var deleted atomic.Int64
			serve := func(w http.ResponseWriter, r *http.Request) {
				var batch struct{ Object []struct{ Key string } }
				if r.Method == http.MethodHead {
					w.Header().Set("Content-Length", "0")
				} else {
					_ = xml.NewDecoder(r.Body).Decode(&batch)
				}
				disks <- struct{}{}
				sleep(r.Context(), 5*time.Millisecond+perKey*time.Duration(len(batch.Object)))
				<-disks
				deleted.Add(int64(len(batch.Object)))
				if r.Method == http.MethodPost {
					_ = xml.NewEncoder(w).Encode(struct {
						XMLName xml.Name `xml:"DeleteResult"`
						Deleted any
					}{Deleted: batch.Object})
				}
			}
			var page []string
			for i := range PageSize {
				page = append(page, fmt.Sprint("root/", i))
			}
			look := func(ctx context.Context, s *Store) error {
				_, err := s.Stat(ctx, "root/link")
				return err
			}
			for range 3 {
				s := openInProcess(t, serve)
				defer repeat(t, 8, func(ctx context.Context) error {
					return s.Delete(BeforeRetry(InBackground(ctx), func() error { return look(ctx, s) }), page)[page[0]]
				})()
			}
			other := openInProcess(t, serve)
			for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(time.Second / 4) {
				began := time.Now()
				if err := look(t.Context(), other); err != nil || time.Since(began) > 8*time.Second {
					t.Errorf("with %d disks, a look took %v: %v", count, time.Since(began), err)
				}
			}
			if most := int64(count) * int64(seconds*time.Second/perKey); deleted.Load() < most*2/3 {
				t.Errorf("%d disks deleted %d keys, and could have deleted %d", count, deleted.Load(), most)
			}
		})
	}
}
