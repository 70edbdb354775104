package dispatch

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// An entry that was on its way at a takeover is stamped by the dispatcher that this one replaced.
func TestRunsGoOnAgeingAfterAnEntryThatIsAheadOfTheLeader(t *testing.T) {
	c := catalog.New(0, 1, nil)
	d := New(c)
	d.Lead()
	c.Apply(&wire.Entry{AgeMs: 1_000_000})
	d.SetTime(time.Second)
	d.SetTime(3 * time.Second)
	var next wire.Entry
	if d.StampAge(&next); next.AgeMs != 1_002_000 {
		t.Errorf("2 s later, the age is %d ms", next.AgeMs)
	}
}
