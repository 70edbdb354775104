// Package takeover has the procedures by which an operator changes which history, or which store, a cluster goes on
// with: restores, the end of overrides, takeovers, clones and moves. docs/recovery.md is their guide, and
// docs/architecture.md follows one.
//
// The safety of the store does not depend on these procedures. A takeover only makes the chain's last link part of a
// shard's past, and a move only names another store. The shard's leader must then win the chain as it does after any
// election, and takes no write until its own link is settled. Suppose that two operators restore the same store onto
// two clusters at once. Both takeovers may succeed, but only one cluster can go on adding to a shard's chain, and the
// other stops.
//
// So a procedure may be interrupted at any step, or race with another. The checks here refuse early what would fail
// later, and ask for consent to each loss.
//
// The procedures run on any one node, and reach a shard through its log.
package takeover

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// So many shards' states are loaded at once. Each takes up to about 250 MB of memory.
	parallelLoads = 6
	// So many shards look for their files at once.
	parallelChecks = 16
)

// Store is what the procedures need of an object store. The methods are those of s3store.Store.
type Store interface {
	chain.Store
	collector.Lister
	backup.Store
	Now(ctx context.Context, prefix string) (time.Time, error)
}

// An Operator runs the procedures. It remembers nothing but Progress.
type Operator struct {
	Env chores.Env
	// These three are nil on a node that is in no cluster, where only CheckRestore works.
	Genesis *tampv1.Genesis
	Cluster chores.Logger
	// CheckStore runs CheckShard where the shard has a replica. A shard's own chores do without it.
	CheckStore func(context.Context, *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error)
	// Open is called for every use of a store, and none is ever closed.
	Open func(*tampv1.Store) (Store, error)
	// AskStrangers, if it is set, returns the statuses of the nodes at some addresses, with nil for this cluster's own and the silent.
	AskStrangers func(ctx context.Context, addresses []string) []*tampv1.NodeStatus
	// MembersKnow, if it is set, is a level that every member's release knows. A restore may rise to it.
	MembersKnow uint32
	// Progress, if it is set, is that of the move which Move or CheckShard is called for.
	Progress *Progress
	// Unwatched leaves out the wait for another cluster's links, on which no rule relies.
	Unwatched bool
}

// A Refusal says why a procedure did not go on, and what the operator can do. A mere repeat would meet it again.
type Refusal string //nolint:errname // It is the word that the API uses.

func (r Refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// A view is what a shard has said of itself.
type view struct {
	shard    uint32
	chain    chainstate.State
	record   *wire.ClusterRecord
	recovery *wire.Recovery
}

func viewOf(c *catalog.Reader) view { return view{c.Shard(), c.Chain(), c.Cluster(), c.Recovery()} }

// store returns the one that has the shard's chain.
func (v *view) store() *tampv1.Store {
	return cmp.Or(v.chain.GetStore(), v.record.GetSettings().GetStore())
}

func (o Operator) step(ctx context.Context, shard uint32, step *wire.RecoveryStep) (*view, error) {
	outcome, err := o.Cluster.Log(ctx, shard, &wire.Command{Op: &wire.Command_Recovery{Recovery: step}})
	if err != nil {
		return nil, err
	}
	return &view{shard, chainstate.State{Chain: outcome.GetChain()}, outcome.GetCluster(), outcome.GetRecovery()}, nil
}

func (o Operator) ask(ctx context.Context, shard uint32) (*view, error) {
	return o.step(ctx, shard, &wire.RecoveryStep{Step: &wire.RecoveryStep_Ask{Ask: true}})
}

// askAll returns the views by shard. One without a leader has none.
func (o Operator) askAll(ctx context.Context) ([]*view, error) {
	views := make([]*view, o.Genesis.GetShards())
	return views, chores.Each(o.Env, len(views), len(views), func(i int) error {
		views[i], _ = o.ask(ctx, uint32(i))
		return ctx.Err()
	})
}

// newestRecord returns nil if there is no view. Between two of one version, shard 0 is the judge.
func newestRecord(views []*view) (newest *wire.ClusterRecord) {
	for _, v := range views {
		if v != nil && (newest == nil || v.record.GetVersion() > newest.GetVersion()) {
			newest = v.record
		}
	}
	return newest
}

// chainID returns the id of the chain that a shard continues, or is to.
func (o Operator) chainID(v *view) uint64 {
	switch {
	case v.chain.GetId() != 0:
		return v.chain.GetId()
	case v.recovery.GetRestoring() && o.Genesis.GetClonedFrom() == nil:
		return o.Genesis.Source()
	}
	return o.Genesis.GetClusterId()
}

// A place is one chain in one store.
type place struct {
	chain.Folder // Of shard 0.
	store        Store
	location     *tampv1.Store
}

func (o Operator) open(location *tampv1.Store, root string, id uint64) (place, error) {
	store, err := o.Open(location)
	if err != nil {
		return place{}, Refusal(err.Error())
	}
	return place{chain.Folder{Env: o.Env, Store: store, Root: root, ID: id}, store, location}, nil
}

func (p place) cannotRead(err error) error {
	return refusef("cannot look in %s: %v", p.location.GetEndpoint(), err)
}
