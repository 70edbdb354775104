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

	"github.com/quarrystone/tamp/internal/proof/known"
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

// A diskStore serves in order of arrival. Each request holds one of its disks, a batch for all its keys.
type diskStore struct {
	disks           chan struct{}
	perKey, deleted atomic.Int64
}

func (d *diskStore) serve(w http.ResponseWriter, r *http.Request) {
	var batch struct{ Object []struct{ Key string } }
	if r.Method == http.MethodHead {
		w.Header().Set("Content-Length", "0")
	} else {
		_ = xml.NewDecoder(r.Body).Decode(&batch)
	}
	d.disks <- struct{}{}
	sleep(r.Context(), 5*time.Millisecond+time.Duration(d.perKey.Load()*int64(len(batch.Object))))
	<-d.disks
	d.deleted.Add(int64(len(batch.Object)))
	if r.Method == http.MethodPost {
		_ = xml.NewEncoder(w).Encode(struct {
			XMLName xml.Name `xml:"DeleteResult"`
			Deleted any
		}{Deleted: batch.Object})
	}
}

// longestLook has three nodes each want eight pages deleted at once, and times another process's looks.
func (d *diskStore) longestLook(t *testing.T, lasting time.Duration) (longest time.Duration) {
	t.Helper()
	var page []string
	for i := range PageSize {
		page = append(page, fmt.Sprint("root/", i))
	}
	look := func(ctx context.Context, s *Store) error {
		_, err := s.Stat(ctx, "root/link")
		return err
	}
	for range 3 {
		s := openInProcess(t, d.serve)
		s.timeout = 5 * time.Minute
		defer repeat(t, 8, func(ctx context.Context) error {
			return s.Delete(BeforeRetry(InBackground(ctx), func() error { return look(ctx, s) }), page)[page[0]]
		})()
	}
	other := openInProcess(t, d.serve)
	other.timeout = time.Hour
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second / 4) {
		began := time.Now()
		if err := look(t.Context(), other); err != nil {
			t.Error(err)
		}
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestBackgroundDeletesFillAStoreThatIsSlowForEachKeyButNotItsQueue(t *testing.T) {
	t.Parallel()
	const perKey, lasting = 10 * time.Millisecond, 15 * time.Second
	for _, disks := range []int{2, 16} {
		synctest.Test(t, func(t *testing.T) {
			store := &diskStore{disks: make(chan struct{}, disks)}
			store.perKey.Store(int64(perKey))
			if wait := store.longestLook(t, lasting); wait > 8*time.Second {
				t.Errorf("with %d disks, a look took %v", disks, wait)
			}
			if most := int64(disks) * int64(lasting/perKey); store.deleted.Load() < most*2/3 {
				t.Errorf("%d disks deleted %d keys, and could have deleted %d", disks, store.deleted.Load(), most)
			}
		})
	}
}

// The pages that are in flight must end before any read can show the change.
func TestKnownBugAStoreThatSlowsSharplyHoldsLooksBehindWholePages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := &diskStore{disks: make(chan struct{}, 1)}
		store.perKey.Store(int64(100 * time.Microsecond))
		time.AfterFunc(3*time.Second, func() { store.perKey.Store(int64(20 * time.Millisecond)) })
		var wrong error
		if wait := store.longestLook(t, 10*time.Second); wait > 10*time.Second {
			wrong = fmt.Errorf("a look took %v", wait)
		}
		known.Bug(t, wrong)
	})
}
