package catalog

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A command that meets a passing phase is sent again after this long.
const phaseRetryMs = 200

func init() {
	register[*wire.Command_Chain]((*wire.Command).GetChain, command[*wire.ChainStep]{
		check: rules.CheckChainStep, apply: (*applier).chainStep,
		level: func(step *wire.ChainStep) uint32 {
			if step.GetNoticed() || step.GetWaited() || step.GetCleared() != 0 {
				return wire.Level5
			}
			if step.GetLull() != nil || step.GetSilentAfter() != "" {
				return wire.Level4
			}
			return 0
		},
	})
}

// Chain returns what the shard knows of its chain. It never changes.
func (rd *Reader) Chain() chainstate.State { return rd.history.chain }

// HasStore reports whether the shard has a chain. One that holds only metadata has none, and waits for no link.
func (sh *shared) HasStore() bool { return sh.Settings().GetStore().GetEndpoint() != "" }

// ChainStore returns the store that has the shard's chain and files. In a move that may not be the one of the settings.
func (hist *shardHistory) ChainStore() *tampv1.Store {
	return cmp.Or(hist.chain.GetStore(), hist.Settings().GetStore())
}

// Incarnations returns every incarnation that the shard has had, oldest first. It must not be changed.
func (sh *shared) Incarnations() []uint32 { return sh.incarnations }

// Activity changes with each command that this process applies, apart from those that chores log in an idle shard.
// It is a hint for when to ship and sweep, and no part of the replicated state.
func (rd *Reader) Activity() uint64 { return rd.history.activity }

// CutWantsCheckpoint reports whether the last entry named a link whose leader is to save the state.
func (rd *Reader) CutWantsCheckpoint() bool { return rd.history.cut.GetCheckpoint() }

// wantLink asks for a link at once.
func (hist *shardHistory) wantLink() { hist.chain = hist.chain.Want() }

func (ap *applier) chainStep(step *wire.ChainStep) *wire.Outcome {
	ap.history.NoteLook(step.GetLookedInEpoch())
	before, inDoubt := ap.history.chain, ap.history.SequencesInDoubt()
	switch {
	case step.GetCompare():
		ap.history.compare = true
	case !ap.HasStore():
	case step.GetCut() != nil && ap.history.cut != nil: // Two links cannot end with one entry.
	case step.GetWant() && !ap.history.chain.MayShip() && (ap.history.chain.Phase() != chainstate.Migrating || ap.history.chain.GetHeldUp() != ""):
		return ap.refusalOfPhase()
	case !ap.history.chain.HasHeard(step.GetRollback()):
		ap.history.chain = ap.history.chain.Hear(step.GetRollback())
		ap.history.spareUploads()
		ap.history.suspectStore()
	case !ap.history.chain.HasHeardOfSilence(step.GetSilentAfter()):
		ap.hearOfSilence(step.GetSilentAfter())
	default:
		ap.setChain(ap.history.chain.Step(step))
	}
	// An open upload may have gone to the wrong store meanwhile. Its commit has only waited, and would now be acknowledged.
	if before.SuspectsStore() && !ap.history.chain.SuspectsStore() && ap.Level() >= wire.Level6 {
		ap.endUploads()
		ap.leases.cacheVersion++
	}
	if before.HasLost() && !ap.history.chain.HasLost() {
		ap.history.spareUploads()
	}
	if inDoubt && !ap.history.SequencesInDoubt() && ap.Level() >= wire.Level4 {
		ap.history.chain = ap.history.chain.EndDoubt(ap.timeMs)
	}
	if ap.history.chain.GetNamed() != before.GetNamed() {
		ap.history.cut = step.GetCut()
	}
	if ap.history.chain.GetSettled() != before.GetSettled() {
		ap.linkSettled(step.GetSettled())
	}
	return &wire.Outcome{Chain: ap.history.chain.Chain}
}

// linkNamed ends the entry that names a link.
func (ap *applier) linkNamed(cut *wire.Cut) {
	ap.tagsAtCut(cut)
	ap.purgesAtCut(cut)
	ap.history.ingestsAtCut()
	ap.history.noteIncarnations(ap.Incarnation())
}

func (ap *applier) linkSettled(link *wire.Settled) {
	ap.tagsAtSettle(link.GetName())
	ap.history.ingestsAtSettle()
	ap.history.changesAtSettle()
	ap.recovered()
}

// enterPhase puts the shard in a phase that is neither Lost nor Halted.
func (ap *applier) enterPhase(phase tampv1.ChainPhase) { ap.setChain(ap.history.chain.Enter(phase)) }

// setChain keeps the invariant that a shard which may not write has no open attempt, ingest or block, so no result need ask.
func (ap *applier) setChain(next chainstate.State) {
	before := ap.history.chain
	ap.history.chain = next
	if before.MayWrite() && !next.MayWrite() {
		ap.endUploads()
		ap.leases.cacheVersion++
	}
	// The rival knows nothing of these pins.
	if before.GetRival() == nil && next.GetRival() != nil {
		for _, l := range ap.leases.leasesWhere(func(*lease) bool { return true }) {
			ap.noteLost(l)
			ap.closeLease(l, lateVerdict)
		}
	}
}

// RefuseWrite returns why no table may change, or nil.
func (ss *shardState) RefuseWrite() *wire.Outcome {
	if ss.history.chain.MayWrite() {
		return ss.history.refuseWhileForgetful()
	}
	return ss.refusalOfPhase()
}

// RefuseRead returns why no table may be listed, or nil.
func (ss *shardState) RefuseRead() *wire.Outcome {
	if ss.history.chain.MayRead() {
		return nil
	}
	return ss.refusalOfPhase()
}

// RefuseInPhase returns the refusal of a command that the shard's phase does not allow, or nil.
func (ss *shardState) RefuseInPhase(cmd *wire.Command) *wire.Outcome {
	if k := kindOf(cmd); k.gate != nil {
		return k.gate(ss)
	}
	return nil
}

func (ss *shardState) refusalOfPhase() *wire.Outcome {
	reason := DescribePhase(ss.shard, ss.chainStatus())
	if phase := ss.history.chain.Phase(); phase == chainstate.Lost || phase == chainstate.Halted || phase == chainstate.Copy || ss.history.chain.GetHeldUp() != "" {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%s", reason)
	}
	return wire.Throttle(phaseRetryMs, "%s", reason)
}

// DescribePhase tells an operator why a shard does not do all its work, and what to do. It is empty for an open one.
func DescribePhase(shard uint32, status *tampv1.ChainStatus) string {
	const advice = `Use that cluster, or stop it and run "tamp recover" on this one`
	switch rival := status.GetRival(); status.GetPhase() {
	case chainstate.Lost:
		since := time.UnixMilli(int64(rival.GetSinceUnixMs())).UTC().Format(time.RFC3339)
		return fmt.Sprintf("this cluster has lost its store: another copy of it (%s) has continued the history of shard %d since %s. %s", rival.GetWriter(), shard, since, advice)
	case chainstate.Halted:
		return fmt.Sprintf("this cluster has lost its store: another copy of it has continued the history of shard %d. %s", status.GetLostShards()[0], advice)
	case chainstate.Copy:
		return `the data folders are copies, so nothing is saved to the store or deleted from it. If the original can never run again, run "tamp recover"`
	case chainstate.Migrating:
		if why := status.GetHeldUp(); why != "" {
			return "after the upgrade, nothing is saved to the store or deleted from it, because " + why
		}
		return "after the upgrade, nothing is saved to the store or deleted from it until the earlier release's records there have been read"
	case chainstate.AwaitingTakeover:
		return `a recovery has begun, and the shard must first take over its history in the store: if this lasts, run "tamp recover"`
	case chainstate.Sealed:
		return "the store is being moved"
	case chainstate.Arriving:
		return `after a move or a takeover, the shard must first save its state to the store: if this lasts, see "tamp status"`
	case chainstate.Open:
	}
	return ""
}

// chainStatus is nil in a shard without a store.
func (ss *shardState) chainStatus() *tampv1.ChainStatus {
	if !ss.HasStore() {
		return nil
	}
	s := ss.history.chain
	return &tampv1.ChainStatus{
		Phase: s.Phase(), Epoch: s.GetEpoch().GetNumber(), SettledLink: s.GetSettledName(),
		Rival: s.GetRival(), LostShards: s.GetLostShards(), StoreFull: s.GetFull(), HeldUp: s.GetHeldUp(), OverdueRecoveryBackups: ss.holds.overdueRecoveryBackups(),
	}
}

// AwaitedLink returns the count of a link that must be settled before anyone hears an outcome, or 0.
func (rd *Reader) AwaitedLink(r wire.Request, reply wire.Reply) uint64 {
	if rd.history.SequencesInDoubt() {
		token, _ := r.Token()
		kind := reply.Whole().GetVerdict().GetKind()
		committed := kind == tampv1.VerdictKind_VERDICT_KIND_COMMITTED || kind == tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED
		// A producer's duplicate says that an earlier ingest is safe, whichever token that had.
		duplicate := kind == tampv1.VerdictKind_VERDICT_KIND_DUPLICATE || kind == tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED
		if duplicate || committed && !rd.history.issuedTokens().Has(token.Counter) && rd.leases.verdicts.lookUp(token.Counter).state&ofJob == 0 {
			return rd.history.chain.GetInherited()
		}
	}
	if outcome := reply.Outcome; outcome.GetChain() != nil && r.Command.GetChain().GetWant() {
		return outcome.GetChain().GetWanted()
	}
	return 0
}
