package segment

import (
	"slices"
	"testing"
)

// A state that was adopted shares segments with the next one that is.
func TestAPinnedSegmentOutlastsItsLastItem(t *testing.T) {
	w := NewWriter(NewMemory())
	ref := w.Put(0, 1, "item")
	data := w.now.open[0].data
	shared := w.Checkpoint(nil).Segments()
	w.Pin(shared[0], data)
	w.Free(ref)
	if kept := w.Checkpoint(nil).Segments(); !slices.Equal(kept, shared) || w.Has(ref.Segment) {
		t.Errorf("a checkpoint has the segments %v, and %v is pinned", kept, shared)
	}
	w.UnpinAll()
	if kept := w.Checkpoint(nil).Segments(); len(kept) > 0 {
		t.Errorf("with no pin and no item, a checkpoint has the segments %v", kept)
	}
}
