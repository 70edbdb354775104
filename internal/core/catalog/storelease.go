package catalog

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The store lease keeps a cluster that is cut off from serving beside its successor. The shipper's README has its rules.
// The catalog holds only its length and a recovery's wait. Each replica holds its own lease, outside the replicated state.

// StoreLeaseLength returns how long a look at the store lets a replica serve. It is 0 if the replica needs no lease:
//   - the lease is off, or the level is too low for it;
//   - the cluster has no store;
//   - its phase refuses every call already, with a better reason.
func (rd *Reader) StoreLeaseLength() time.Duration {
	if !rd.HasStore() || rd.Level() < wire.Level5 || !rd.history.chain.MayRead() {
		return 0
	}
	return rd.history.chain.LeaseLength(rd.Settings())
}

// SetNoStoreLease says, before a read, why this replica has no store lease. It is empty if the replica may serve.
func (c *Catalog) SetNoStoreLease(why string) { c.state.history.noLease = why }

// MayHaveSuccessor reports whether this replica's store lease has ended for want of a good look. A recovery's wait and a move
// have no lease either, but those are an operator's doing, and they end by themselves. Nothing that applies an entry may call it.
func (rd *Reader) MayHaveSuccessor() bool {
	return rd.history.noLease != "" && !rd.history.chain.AwaitsPredecessor() && rd.history.chain.GetStage() != chainstate.Sealed && rd.history.chain.GetStage() != chainstate.Arriving
}

// AwaitStoreLease returns the refusal of a call to a replica that has none.
func AwaitStoreLease(why string) *wire.Outcome {
	return wire.Throttle(phaseRetryMs, `%s. If this lasts, see "tamp status"`, why)
}

// NeedsStoreLease is NeedsFirstLook, except that the lease's own setting can be changed without one.
func NeedsStoreLease(cmd *wire.Command) bool {
	if s := cmd.GetConfigure().GetSettings(); s != nil && s.SizeVT() == (&tampv1.Settings{Revision: s.Revision, StoreLeaseMs: s.StoreLeaseMs}).SizeVT() {
		return false
	}
	return NeedsFirstLook(cmd)
}

// levelOfSettings returns the level that a change of the settings needs.
func levelOfSettings(req *tampv1.ConfigureRequest) uint32 {
	if s := req.GetSettings(); s != nil && (s.StoreLeaseMs != nil || s.MendAfterMs != nil || s.SafeDefaults) {
		return wire.Level5
	}
	return 0
}

// followStoreLease follows a change of the settings from these.
func (hist *shardHistory) followStoreLease(old *tampv1.Settings) {
	if from, to := chainstate.LeaseMs(old), chainstate.LeaseMs(hist.Settings()); from != to && hist.HasStore() && hist.Level() >= wire.Level5 {
		hist.chain = hist.chain.ChangeLease(from, to)
	}
}

// awaitPredecessor is part of a takeover, and is given the settings of the history that it goes on from. A clone starts a
// chain of its own, and so has nobody to wait for. Nor does a restore wait if its operator has turned the lease off.
func (hist *shardHistory) awaitPredecessor(history *tampv1.Settings, restoring bool) {
	startsAChain := restoring && hist.chain.LastNamed() == ""
	if hist.Level() >= wire.Level5 && !startsAChain && chainstate.LeaseMs(hist.Settings()) != 0 {
		hist.chain = hist.chain.AwaitPredecessor(chainstate.LeaseMs(history))
	}
}

// DescribeMoves tells a recovery, which asks the members of the cluster before it, whether that has left the recovery's store.
func (rd *Reader) DescribeMoves(status *tampv1.ChainStatus) {
	r := rd.history.Recovery()
	status.LeftStoreAfter = max(lastMove.get(rd.parts).GetLink(), r.GetLeft().GetLink())
	if r.GetLeft().GetLink() != r.GetForkedAt() {
		status.ForkedAfter = r.GetForkedAt()
	}
}

// suspectStore follows the news of a rollback.
func (hist *shardHistory) suspectStore() {
	if hist.Level() >= wire.Level5 && chainstate.LeaseMs(hist.Settings()) != 0 {
		hist.chain = hist.chain.Suspect()
	}
}
