package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
)

// A shard may have granted the poll a job just before the split. Only a decline frees that before its lease ends.
func TestAPollFromBeforeASplitIsDeclinedOnTheOtherSide(t *testing.T) {
	withHalves(t, func(t *testing.T, h *halves, c *client.Client) {
		next := startNext(t.Context(), c)
		time.Sleep(time.Second)
		h.mu.Lock()
		before := h.polls[0]
		h.mu.Unlock()
		h.split()
		time.Sleep(time.Second)
		h.mu.Lock()
		if !slices.ContainsFunc(h.declines, func(f scripted.Frame) bool {
			decline := f.Calls[0].GetDecline()
			return slices.Contains(h.Nodes[3:], f.Node) && decline.GetSession() == before.Session && slices.Contains(decline.GetPolls(), before.Calls[0].GetId())
		}) {
			t.Errorf("a second after the split, the other side has not had its decline, among %d", len(h.declines))
		}
		if len(h.declines) > 4 {
			t.Errorf("there were %d declines", len(h.declines))
		}
		h.mu.Unlock()
		h.offer(1, 0)
		must(t, next)
	})
}
