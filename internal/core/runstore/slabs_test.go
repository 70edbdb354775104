package runstore

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
)

func TestAHugeRunDoesNotSetTheSizeOfOtherSlabs(t *testing.T) {
	list, pool := NewList(&pager.Pager{}), &Pool{}
	for i, blobBytes := range []int{1 << 20, 1} {
		at := Place{Cell{Window: int64(i)}, Position(i + 1)}
		record := string(AppendRecord(nil, at, 1, &Facts{}, []File{{Name: "f", Blob: strings.Repeat("b", blobBytes)}}))
		slab := list.SlabFor(pool, 1, at.Cell, false)
		slab.Add(nil, new(firstRecord(record)).Rest(), at.Position, 1, &Facts{})
		if room := slab.packed.Cap(); room > 2*maxSlabBytes {
			t.Errorf("a slab keeps %d bytes for a run of %d", room, len(record))
		}
	}
}
