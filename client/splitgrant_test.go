package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/proof/known"
)

// A shard may have granted the poll a job just before the split. Only a decline frees that before its lease ends.
func TestKnownBugASplitStrandsAGrantThatIsOnItsWay(t *testing.T) {
	withHalves(t, func(t *testing.T, h *halves, c *client.Client) {
		polls := func() []scripted.Frame {
			h.mu.Lock()
			defer h.mu.Unlock()
			return slices.Clone(h.polls)
		}
		next := startNext(t.Context(), c)
		time.Sleep(time.Second)
		before := polls()[0].Calls[0]
		h.split()
		time.Sleep(3 * time.Second)
		var wrong error
		if slices.ContainsFunc(polls(), func(poll scripted.Frame) bool { return poll.Calls[0] == before }) {
			wrong = errors.New("3 s after the split, the poll from before it has not been declined")
		}
		h.offer(1, 0)
		must(t, next)
		known.Bug(t, wrong)
	})
}
