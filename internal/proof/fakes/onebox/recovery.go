package onebox

import (
	"context"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/takeover"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Operator returns what runs the cluster's takeovers and moves.
func (c *Cluster) Operator() takeover.Operator {
	o := takeover.Operator{Env: chores.Machine{}, Genesis: c.Genesis, Cluster: c}
	o.Open = func(config *tampv1.Store) (takeover.Store, error) { return c.Open(config) }
	o.CheckStore = func(ctx context.Context, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
		return o.CheckShard(ctx, c.hosts[req.GetShard()][c.Leader(req.GetShard())-1], req)
	}
	return o
}

// TakeOver fails the test unless a takeover with this consent succeeds.
func (c *Cluster) TakeOver(req *tampv1.TakeoverRequest) {
	c.T.Helper()
	req.AcceptDataLoss = true
	if _, err := c.Operator().Takeover(c.T.Context(), req); err != nil {
		c.T.Fatal(err)
	}
}

// Restore returns a new cluster, which has gone on from a point in the same store: a backup's id, or "CHAIN-latest".
func (c *Cluster) Restore(from string, req *tampv1.TakeoverRequest) *Cluster {
	c.T.Helper()
	restored := c.BeginRestore(from)
	restored.TakeOver(req)
	return restored
}

// BeginRestore is Restore without its takeover.
func (c *Cluster) BeginRestore(from string) *Cluster {
	c.T.Helper()
	o := c.options
	o.restoredFrom = from
	return New(c.T, o)
}

// BeginRestoreIn is BeginRestore by an operator who names a store, keeps the credentials, and repeats none of the first settings.
func (c *Cluster) BeginRestoreIn(endpoint, from string) *Cluster {
	c.T.Helper()
	o := c.options
	o.restoredFrom, o.bare, o.Level, o.Settings = from, true, 0, &tampv1.Settings{Store: &tampv1.Store{Endpoint: endpoint}}
	return New(c.T, o)
}
