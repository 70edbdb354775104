package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file applies a takeover, which ends every restore and override. Package chores/takeover decides what to take.
//
// A shard may add to its chain in the store only if the chain's last link, the head, is part of the shard's own past. A
// takeover makes that true. If the shard's log already includes the head, the shard keeps its state. Otherwise the
// shard adopts the head's state: that state is written to the Raft log in pieces, and one more command puts it in the
// place of the whole catalog. So every replica changes over at the same entry, and Raft needs no special case.
//
// For example, the only surviving disk ends at link 40, and the store has links up to 90. The shard adopts the state of
// link 90. Either way the takeover closes every lease, begins an epoch, and pauses deleting.

var recovery = registerRecord[wire.Recovery]("recovery", nil)

func init() {
	register[*wire.Command_Recovery]((*wire.Command).GetRecovery, command[*wire.RecoveryStep]{
		check: unchecked[*wire.RecoveryStep], apply: (*applier).recoveryStep, needs: (*lookahead).needsOfRecovery,
		level: func(step *wire.RecoveryStep) uint32 {
			if step.GetAskTags() || step.GetGivenUp() != nil || step.GetTake().GetReport() != nil {
				return wire.Level5
			}
			return 0
		},
	})
}

// AwaitRestore makes a new catalog wait for the takeover that gives it its first state.
func (off *Offline) AwaitRestore() {
	recovery.set(off.parts, &wire.Recovery{Restoring: true})
	off.applier.enterPhase(chainstate.AwaitingTakeover)
}

// IsUnborn reports whether a shard with this record has yet to get its first state. Nothing that it has until then is the cluster's.
func IsUnborn(r *wire.Recovery) bool { return r.GetRestoring() && r.GetTakenEpoch() == 0 }

// RefuseSettings returns why the shard can neither tell nor change the settings, or nil.
func (rd *Reader) RefuseSettings() *wire.Outcome {
	if !IsUnborn(rd.history.Recovery()) {
		return nil
	}
	return rd.refusalOfPhase()
}

// SetRewound is for a state that a takeover has loaded, and is about to log.
func (off *Offline) SetRewound(rewound *wire.Rewound) {
	off.history.changeRecovery(func(r *wire.Recovery) { r.Rewound = rewound })
}

// Recovery returns what the shard knows of a restore, a takeover or a move that is under way. It may be nil, and never changes.
func (hist *shardHistory) Recovery() *wire.Recovery { return recovery.get(hist.parts) }

// Adoptions counts the times that this process has replaced the whole state. Whatever pointed into the old one is of no use.
func (rd *Reader) Adoptions() uint64 { return rd.history.adoptions }

// changeRecovery replaces the record, which a snapshot may share.
func (hist *shardHistory) changeRecovery(change func(*wire.Recovery)) {
	next := table.CloneMessage(hist.Recovery())
	change(next)
	recovery.set(hist.parts, next)
}

func (ap *applier) recoveryStep(step *wire.RecoveryStep) *wire.Outcome {
	var refusal *wire.Outcome
	switch {
	case step.GetNoted() != "":
		ap.noteLeft(step.GetNoted())
	case step.GetAskTags():
		return &wire.Outcome{Tags: ap.Tags()}
	case step.GetGivenUp() != nil:
		refusal = ap.history.setGivenUpFiles(step)
	case step.GetPiece() == nil && step.GetTake() == nil:
	case slices.Contains(ap.incarnations, uint32(step.GetTakeover())): // It has ended.
	case step.GetTenure() != ap.history.chain.GetTenure() || ap.history.chain.GetStage() != chainstate.AwaitingTakeover:
		refusal = ap.history.disturbed()
	case step.GetPiece() != nil:
		refusal = ap.history.addPiece(step.GetTakeover(), step.GetPiece())
	default:
		refusal = ap.takeOver(step.GetTakeover(), step.GetTake())
	}
	return cmp.Or(refusal, &wire.Outcome{Chain: ap.history.chain.Chain, Cluster: ap.Cluster(), Recovery: ap.history.Recovery()})
}

func (hist *shardHistory) disturbed() *wire.Outcome {
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "a restart or another takeover has interrupted that of shard %d: repeat it", hist.shard)
}

func (ap *applier) takeOver(id uint64, req *wire.Takeover) *wire.Outcome {
	restoring := ap.history.Recovery().GetRestoring()
	if req.GetPieces() > 0 {
		if refusal := ap.adopt(id, req.GetPieces()); refusal != nil {
			return refusal
		}
	}
	ap.reincarnate(&wire.Reincarnate{Incarnation: uint32(id), SuspendCredentials: req.GetCredentials() == wire.Takeover_CREDENTIALS_SUSPEND})
	ap.raiseRewoundVersions()
	// Without this the next cold start would pass for the one that an override ends.
	ap.history.starts = &wire.Starts{Incarnation: ap.Incarnation(), Lives: ap.history.starts.GetLives()}
	for _, old := range ap.credentials.List.GetCredentials() {
		if !old.Revoked && req.GetCredentials() == wire.Takeover_CREDENTIALS_REVOKE {
			ap.credentials.RevokeDigest(old.Digest)
		}
	}

	forkedAt := ap.history.Recovery().GetForkedAt()
	if !cmp.Or(ap.history.chain.GetStore(), ap.Settings().GetStore()).SameObjects(req.GetRecord().GetSettings().GetStore()) {
		forkedAt = ap.history.chain.LastNamed()
	}
	record := ap.cluster.Merge(req.GetRecord(), ap.shard)
	record.Settings = table.OverlayMessage(record.Settings, table.OverlayMessage(req.GetSettings(), &tampv1.Settings{Store: req.GetRecord().GetSettings().GetStore()}))
	record.Settings.StoreMove = nil
	ap.setCluster(record)

	ap.history.chain = ap.history.chain.In(req.GetChain(), nil).PassOver(req.GetPassedOver())
	ap.history.awaitPredecessor(req.GetRecord().GetSettings(), restoring)
	ap.beginEpoch(id)
	ap.tagsAtRecovery()
	ap.history.doubtAllOffsets() // The level may have risen since reincarnate.
	ap.history.dropPieces()
	migrating := ap.history.Inheritance() != nil // An earlier release's records in the store have yet to be read.
	recovery.set(ap.parts, &wire.Recovery{
		Restoring: restoring && !migrating, MissingAllowed: req.GetAllowMissing(), TakenEpoch: ap.history.chain.GetEpoch().GetNumber(), ForkedAt: forkedAt,
		Left: cmp.Or(req.GetLeft(), ap.history.Recovery().GetLeft()), Rewound: ap.history.Recovery().GetRewound(), LastTakeover: ap.keptTakeover(req),
	})
	if migrating {
		ap.enterPhase(chainstate.Migrating)
	} else {
		ap.enterPhase(chainstate.Arriving)
	}
	return nil
}

// inherit takes from the state that an adopted one replaces all that belongs to the members and not to the history.
func (ap *applier) inherit(local *Catalog) {
	placement.set(ap.parts, placement.get(local.state.parts))
	ap.history.starts, ap.divergence = local.state.history.starts, local.state.divergence
	ownLevel := ap.Level()
	ap.cluster.Level = max(ownLevel, local.state.cluster.Level)
	ap.tables.noteEarlierCopies(ownLevel)
	ap.noteRise(ownLevel)
	ap.holds.inheritEditions(local)
	ap.timeMs, ap.ageMs = max(ap.timeMs, local.state.timeMs), max(ap.ageMs, local.state.ageMs)
	ap.leases.cacheVersion = max(ap.leases.cacheVersion, local.state.leases.cacheVersion) + 1
	ap.entries, ap.replaying, ap.history.activity, ap.history.adoptions = local.state.entries, local.state.replaying, local.state.history.activity, local.state.history.adoptions+1
	ap.inheritLost(local)
	ap.history.inheritChanges(local)
	ap.awaitLostImports(local)
	ap.inheritLostRemovals(local)
	ap.history.noteTokens(local.state.history.KnownTokens())
	ap.history.noteIncarnations(earlier.get(local.state.parts).GetIncarnations()...)
	// Such a revocation was never acknowledged, but somebody wanted it.
	for _, credential := range local.state.credentials.List.GetCredentials() {
		if credential.Revoked {
			ap.credentials.RevokeDigest(credential.Digest)
		}
	}
}

// recovered follows each link that is settled.
func (ap *applier) recovered() {
	ap.history.forgetOldReports()
	if r := ap.history.Recovery(); r.GetRestoring() || r.GetMissingAllowed() || r.GetTakeover() != 0 {
		ap.history.dropPieces()
		recovery.set(ap.parts, &wire.Recovery{Left: r.GetLeft(), TakenEpoch: r.GetTakenEpoch(), ForkedAt: r.GetForkedAt(), Rewound: r.GetRewound(), LastTakeover: r.GetLastTakeover()})
	}
	if ap.history.chain.GetStage() == chainstate.Sealed {
		ap.arrive()
	}
}
