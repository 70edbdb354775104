package collector

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/s3store"
)

// hiding serves an object, and lists another in its place so that its pages stay full.
type hiding struct {
	Lister
	hidden string
}

func (h hiding) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	page, err := h.Lister.List(ctx, prefix, after)
	if i := slices.IndexFunc(page, func(e s3store.Entry) bool { return e.Path == h.hidden }); i >= 0 {
		page[i].Path += "-other"
	}
	return page, err
}

func TestAFileThatNoListingShowsIsAskedForBeforeItIsCalledMissing(t *testing.T) {
	for _, files := range []int{rollCallBatch / 5, 2 * rollCallBatch} {
		l := newLargeTable(files, 0)
		want := map[string]uint64{l.lose(20): 100}
		found, err := RollCall(t.Context(), chores.Machine{}, hiding{l.store, l.store.path(500)}, l.catalog.Reader().LiveSizes)
		if got := maps.Collect(found.Unticked(l.catalog.Reader().LiveSizes)); err != nil || !maps.Equal(got, want) {
			t.Errorf("of %d files it lacks %v, not %v: %v", files, got, want, err)
		}
	}
}

// hidingRange is hiding for the objects between two paths.
type hidingRange struct {
	Lister
	first, last string
}

func (h hidingRange) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	page, err := h.Lister.List(ctx, prefix, after)
	for i := range page {
		if h.first <= page[i].Path && page[i].Path <= h.last {
			page[i].Path += "-other"
		}
	}
	return page, err
}

func TestAListingThatHidesVeryManyFilesIsNotBelieved(t *testing.T) {
	l := newLargeTable(2*rollCallBatch, 0)
	want := map[string]uint64{l.lose(20): 100}
	store := hidingRange{l.store, l.store.path(500), l.store.path(500 + 2*maxUnlisted)}
	found, err := RollCall(t.Context(), chores.Machine{}, store, l.catalog.Reader().LiveSizes)
	if got := maps.Collect(found.Unticked(l.catalog.Reader().LiveSizes)); err != nil || !maps.Equal(got, want) {
		t.Errorf("it lacks %d files, not 1: %v", len(got), err)
	}
}

func TestAThoroughRollCallFindsTheFewHiddenFilesAmongManyLostOnes(t *testing.T) {
	l := newLargeTable(2*rollCallBatch, 0)
	for i := range 2 * maxUnlisted {
		l.lose(1000 + i)
	}
	found, err := ThoroughRollCall(t.Context(), chores.Machine{}, hiding{l.store, l.store.path(50_000)}, l.catalog.Reader().LiveSizes)
	if got := maps.Collect(found.Unticked(l.catalog.Reader().LiveSizes)); err != nil || len(got) != 2*maxUnlisted {
		t.Errorf("it lacks %d files, not %d: %v", len(got), 2*maxUnlisted, err)
	}
}
