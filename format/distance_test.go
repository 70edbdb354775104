package format

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnInputFromAPackInMemoryDoesNotMakeADistantStoreSeemClose(t *testing.T) {
	pack := packname.Pack{Incarnation: 1, First: 1, Last: 2, Files: 2, Bytes: 2, Serial: 1}
	var store distance
	store.saw(&tampv1.File{Path: "tamp/00000001/64/1-0.sst"}, 40*time.Millisecond)
	store.saw(&tampv1.File{Path: "tamp/00000001/64/2-" + packname.File{Pack: pack, Bytes: 1, Plain: "0.sst"}.Name()}, time.Microsecond)
	if width := store.widthFor(&tampv1.Job{}); width != maxOpening {
		t.Errorf("a job opens %d of its inputs at once, want %d", width, maxOpening)
	}
}
