package worker_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
)

// flakyStore fails the first few reads of the input.
type flakyStore struct {
	store
	reads atomic.Int32
}

func (s *flakyStore) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if path == "in" && s.reads.Add(1) <= 5 {
		return nil, errDown
	}
	return s.store.Get(ctx, path, offset, length)
}

func TestAFewFailuresInARowDoNotMakeAnInputBad(t *testing.T) {
	script(t, 1, &flakyStore{store: store{input: "hello", servesOwn: true}}, copyInput, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(1))
		r.released(t, storeDown)
	})
}
