package shard

import (
	"cmp"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file bounds what a shard has acknowledged and not saved to the store.
//
// Suppose that the coordinators' keys expire. Workers go on renewing the store lease, so the cluster could take writes for
// hours, and the loss of its disks would lose them all. So once the oldest unsaved change is two leases old, or a salvage could
// not hold another, writes wait for a link. Reads, pins, renewals and jobs go on, since they can be repeated.
//
// A commit waits before it enters the log. Otherwise a listing or a producer's offset would tell its writer that it is safe.

// An unsavedGate is a leader's part in that.
type unsavedGate struct {
	unsavedReview
	// admitted is what the requests that were taken, and are not yet applied, may add.
	admitted catalog.Unsaved
	// commits are the ingests that wait, in order.
	commits []withheld
}

// An unsavedReview is where a replica stands against the bound. It is zero if there is none.
type unsavedReview struct {
	bounded, overdue bool
	applied          catalog.Unsaved
}

func (s *Shard) reviewUnsaved() unsavedReview {
	c := s.catalog.Reader()
	if bound := c.UnsavedBound(); bound != 0 {
		return unsavedReview{true, s.outbox.IsOlderThan(bound, s.now, c), c.Unsaved()}
	}
	return unsavedReview{}
}

func (g *unsavedGate) isShut() bool {
	return g.bounded && (g.overdue || g.applied.Plus(g.admitted).IsFull())
}

// whyWritesWait returns "" unless they wait for the store. Only a leader knows the cause.
func (s *Shard) whyWritesWait() (why string) {
	c := s.catalog.Reader()
	switch review := s.reviewUnsaved(); {
	case review.overdue && s.outbox.IsUndated():
		why = "writes wait until the changes from before a restart have reached the store"
	case review.overdue:
		why = fmt.Sprintf("writes wait, because earlier changes have not reached the store within %v", c.UnsavedBound())
	case review.applied.IsFull():
		why = "writes wait, because more changes have yet to reach the store than a salvage could bring back"
	default:
		return ""
	}
	if cause := cmp.Or(s.outbox.Trouble, catalog.DescribePhase(s.cfg.Shard, c.ChainStatus())); cause != "" {
		return why + ": " + cause
	}
	return why
}

// refuseUnsaved returns the refusal of a command that would begin a write or change a table, or nil.
func (l *leader) refuseUnsaved(cmd *wire.Command) *wire.Outcome {
	c := l.catalog.Reader()
	// A full store takes no link until something is dropped.
	if !l.unsaved.isShut() || c.Chain().GetFull() && catalog.FreesRoom(cmd) {
		return nil
	}
	why := l.whyWritesWait()
	if beginsWrite := cmd.GetBeginIngest() != nil || cmd.GetTakeBlock() != nil; beginsWrite && why != "" || c.IsLastingChange(cmd) {
		return wire.Throttle(shortageRetryMs, `%s. If this lasts, see "tamp status"`, cmp.Or(why, "changes wait for those before them to reach the store"))
	}
	return nil
}

// admitChange follows the admission of a command.
func (l *leader) admitChange(r *request) {
	if r.unsaved = l.catalog.Reader().IsLastingChange(r.Command); r.unsaved {
		l.unsaved.admitted.Changes++
	}
}

// admitIngest reports whether an ingest's commit may be queued. Otherwise it takes the request over.
func (l *leader) admitIngest(r *request) bool {
	g := &l.unsaved
	if len(g.commits) > 0 || g.isShut() {
		g.commits = l.hold(g.commits, withheld{request: *r})
		return false
	}
	r.unsaved, g.admitted = true, g.admitted.Plus(catalog.UnsavedByIngest(r.Result))
	return true
}

// discharge is for a request that has been applied, or never will be.
func (g *unsavedGate) discharge(r *request) {
	switch {
	case !r.unsaved:
	case r.Result != "":
		g.admitted = g.admitted.Minus(catalog.UnsavedByIngest(r.Result))
	default:
		g.admitted.Changes--
	}
}

// releaseCommits takes the waiting commits again. Those that still do not fit go back, in order.
func (l *leader) releaseCommits() {
	if g := &l.unsaved; len(g.commits) > 0 && !g.isShut() {
		waiting := g.commits
		g.commits = nil
		for _, w := range waiting {
			l.take(w.request)
		}
	}
}
