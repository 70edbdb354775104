package chain

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrystone/tamp/s3store"
)

// outrun gives one object a page, and gains a link with each.
type outrun struct {
	Store
	pages int
	link  func()
}

func (s *outrun) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	if s.pages++; s.pages > 50 {
		return nil, errors.New("the listing does not end")
	}
	s.link()
	page, err := s.Store.List(ctx, prefix, after)
	return page[:min(1, len(page))], err
}

func (s *outrun) WalkAfter(ctx context.Context, prefix, after string, visit func(s3store.Entry)) error {
	return storeThrough{s, prefix + "~"}.WalkAfter(ctx, prefix, after, visit)
}

func TestAReplayEndsThoughLinksArriveFasterThanTheyAreListed(t *testing.T) {
	w := newWriter(t)
	w.link(1)
	last, reader := w.link(1), w.Folder
	reader.Store = &outrun{Store: w.Store, link: func() { w.link(1) }}
	if _, end, err := reader.Through(last).Load(t.Context(), last); err != nil || end.Name != last {
		t.Errorf("the replay ended at %q: %v", end.Name, err)
	}
	if _, _, err := reader.Load(t.Context(), last); err == nil {
		t.Error("the links did not outrun a listing of the whole folder")
	}
}
