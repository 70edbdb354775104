package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
)

// Where objects must be deleted one by one, so many requests are in flight for each call.
const singleDeletesAtOnce = 32

type leastRateKey struct{}

// DeletingAtLeast returns a context under which Delete tries so many keys a second, however much the store throttles.
func DeletingAtLeast(ctx context.Context, keysPerSecond float64) context.Context {
	return context.WithValue(ctx, leastRateKey{}, keysPerSecond)
}

// Delete removes objects, and returns the cause for each path that may still exist. Removing an
// absent object succeeds.
func (s *Store) Delete(ctx context.Context, paths []string) (failed map[string]error) {
	failed = map[string]error{}
	if isBackground(ctx) && s.background.isNewToDeletes() {
		s.batchSizer.set(firstBatchKeys)
		s.batchSizer.observed.Store(false)
	}
	// Once the store has failed a whole batch, the others are not tried.
	var down error
	follows := false
	for batch := range slices.Chunk(paths, PageSize) {
		pending := setOf(batch)
		size, err := len(pending), down
		if err == nil && s.batchSizer.observed.Load() && size > s.batchSizer.keys() {
			err = s.deleteInShortBatches(ctx, pending, failed)
		} else if err == nil {
			err = s.deleteBatch(ctx, pending, failed, follows, true)
		}
		follows = true
		for path := range pending {
			failed[path] = err
		}
		if len(pending) == size {
			down = err
		}
	}
	return failed
}

// deleteBatch takes each path out of pending once the server has answered for it, with success or with a
// lasting failure, which goes into failed. The error says why any are left.
// With mayDivide, the rest goes in several requests at once if an answer shows that it is too much for one.
func (s *Store) deleteBatch(ctx context.Context, pending map[string]bool, failed map[string]error, follows, mayDivide bool) error {
	paths := slices.Sorted(maps.Keys(pending))
	pace := s.pacers.find(deletes, sharedFolder(paths[0], paths[len(paths)-1]))
	least, _ := ctx.Value(leastRateKey{}).(float64)
	pace.setLeast(least)
	c := call{verb: "deleting", path: paths[0], lane: deletes, pace: pace, follows: follows}
	var part []string
	choose := func(most int) int {
		paths = slices.DeleteFunc(paths, func(path string) bool { return !pending[path] })
		part = paths[:min(len(paths), most, pace.batchKeys(), s.batchSizer.keys())]
		return len(part)
	}
	for fits := !slices.ContainsFunc(paths, unfitForXML); fits && len(pending) > 0 && !s.noBatchDelete.Load(); c.follows = true {
		together := c
		together.choose = choose
		err := s.do(ctx, together, func(ctx context.Context) error {
			began := time.Now()
			err := s.deleteTogether(ctx, part, pending, failed)
			if err == nil {
				s.noteBatch(ctx, len(part), time.Since(began))
			} else if errors.Is(ctx.Err(), context.DeadlineExceeded) && time.Since(began) > s.timeout/2 {
				s.noteBatch(ctx, len(part), s.timeout)
			}
			if unsupported(err) {
				s.noBatchDelete.Store(true)
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		if mayDivide && len(pending) > s.batchSizer.keys() && !s.noBatchDelete.Load() {
			return s.deleteInShortBatches(ctx, pending, failed)
		}
	}
	return s.deleteEach(ctx, c, pending, failed)
}

func sharedFolder(a, b string) string {
	folder := folderOf(a)
	for !strings.HasPrefix(b, folder) {
		folder = folderOf(folder[:len(folder)-1])
	}
	return folder
}

// unfitForXML reports whether a batch's document would name another object in place of this one.
func unfitForXML(path string) bool {
	return path == "" || strings.ContainsFunc(path, func(r rune) bool { return r < ' ' || utf8.RuneError <= r && r <= 0xffff })
}

func (s *Store) deleteTogether(ctx context.Context, paths []string, pending map[string]bool, failed map[string]error) error {
	type object struct{ Key string }
	var batch struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ Delete"`
		Object  []object
	}
	for _, path := range paths {
		batch.Object = append(batch.Object, object{path})
	}
	document, err := xml.Marshal(batch)
	if err != nil {
		return err
	}
	var result struct {
		Deleted []object
		Error   []struct{ Key, Code string }
	}
	sum, err := encodeMD5(sectionOf(document))
	if err != nil {
		return err
	}
	header := http.Header{"Content-Md5": {sum}, "Content-Type": {"application/xml"}}
	err = s.send(ctx, request{method: http.MethodPost, query: url.Values{"delete": {""}}, header: header, body: sectionOf(document)},
		func(answer *http.Response) error { return readDocument(answer, &result) })
	if err != nil {
		return err
	}
	for _, deleted := range result.Deleted {
		delete(pending, deleted.Key)
	}
	err = errors.New("the server's answer left the object out")
	passed := 0
	for _, kept := range result.Error {
		refusal := &s3Error{Code: kept.Code, Message: "the server kept it"}
		if passing(refusal, false) {
			passed++
			err, refusal.partOfBatch = refusal, min(float64(passed)/float64(len(paths)), 1)
			continue
		}
		if kept.Code != noSuchKey && pending[kept.Key] {
			failed[kept.Key] = s.giveUp(call{verb: "deleting", path: kept.Key}, refusal)
		}
		delete(pending, kept.Key)
	}
	if !slices.ContainsFunc(paths, func(path string) bool { return pending[path] }) {
		return nil
	}
	return err
}

// deleteEach stops at the first failure that is not one object's own.
func (s *Store) deleteEach(ctx context.Context, c call, pending map[string]bool, failed map[string]error) error {
	var mu sync.Mutex
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(singleDeletesAtOnce)
	for _, path := range slices.Sorted(maps.Keys(pending)) {
		deletes.Go(func() error {
			lasting, err := s.deleteOne(ctx, c, path)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			delete(pending, path)
			if lasting != nil {
				failed[path] = lasting
			}
			return nil
		})
	}
	return deletes.Wait()
}

// deleteOne returns the server's refusal of this object apart from any other failure.
func (s *Store) deleteOne(ctx context.Context, c call, path string) (lasting, err error) {
	if err := checkPath(path); err != nil {
		return err, nil
	}
	c.path = path
	err = s.do(ctx, c, func(ctx context.Context) error {
		err := s.send(ctx, request{method: http.MethodDelete, path: path}, nil)
		switch refusalIn(err).Code {
		case noSuchKey:
			// S3 answers 204 for an absent object, but Google's storage answers this.
			return nil
		case "AccessDenied", "InvalidURI":
			lasting = s.giveUp(c, err)
			return nil
		}
		return err
	})
	return lasting, err
}
