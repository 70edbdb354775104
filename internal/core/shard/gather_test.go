package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestASmallEntryWaitsOnlyWhileDoorsAreCrowded(t *testing.T) {
	const rest = 5 * time.Millisecond
	for _, c := range []struct {
		rest, since time.Duration
		commands    int
		leaves      bool
	}{
		{0, 0, 1, true},
		{rest, restsPerEntry*rest - 1, worthyItems - 1, false},
		{rest, restsPerEntry * rest, 1, true},
		{rest, 0, worthyItems, true},
	} {
		l, _ := newLone(t, 0)
		l.now += c.since
		for range c.commands {
			l.send(beginIngest("t"))
		}
		l.Forward(l.now, 1, &wire.Forward{Door: 1, Number: l.ids + 1, RestUs: uint32(c.rest.Microseconds())})
		l.Advance(l.now)
		if leaves := l.Replica().Uncommitted() > 0; leaves != c.leaves {
			t.Errorf("%+v: an entry left: %v", c, leaves)
		}
	}
}
