// Package chainstate is what a shard's log says of its chain, the history that the shard keeps in the store: which links
// are its own, how far they are settled, which epoch it is in, and whether it may write or delete.
//
// It is one state machine. A State never changes, and each method that steps it returns the next. Package shipper does
// the requests that these steps record, and its README has the rules.
package chainstate

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The phases. tampv1.ChainPhase says what each means.
const (
	Open             = tampv1.ChainPhase_CHAIN_PHASE_OPEN
	Copy             = tampv1.ChainPhase_CHAIN_PHASE_COPY
	Migrating        = tampv1.ChainPhase_CHAIN_PHASE_MIGRATING
	AwaitingTakeover = tampv1.ChainPhase_CHAIN_PHASE_AWAITING_TAKEOVER
	Sealed           = tampv1.ChainPhase_CHAIN_PHASE_SEALED
	Arriving         = tampv1.ChainPhase_CHAIN_PHASE_ARRIVING
	Lost             = tampv1.ChainPhase_CHAIN_PHASE_LOST
	Halted           = tampv1.ChainPhase_CHAIN_PHASE_HALTED
)

// A shard remembers its links of this many turns.
const maxTurns = 512

// A State is one version of a shard's record. The zero State is that of a new shard.
//
// Invariant: Settled <= Named, and Wanted, Inherited and the epoch's link are at most Named+1.
type State struct{ *wire.Chain }

// Phase says where the shard stands.
func (s State) Phase() tampv1.ChainPhase {
	switch {
	case s.GetRival() != nil:
		return Lost
	case len(s.GetLostShards()) > 0:
		return Halted
	}
	return s.GetStage()
}

func (s State) in(phases ...tampv1.ChainPhase) bool { return slices.Contains(phases, s.Phase()) }

// HasLost reports whether another history has continued the chain of this shard, or of another.
func (s State) HasLost() bool { return s.in(Lost, Halted) }

// MayWrite reports whether tables may change.
func (s State) MayWrite() bool { return s.in(Open, Copy, Migrating) }

// MayRead reports whether tables may be listed.
func (s State) MayRead() bool { return AllowsReads(s.Phase()) }

// AllowsReads is MayRead for a phase.
func AllowsReads(phase tampv1.ChainPhase) bool {
	return phase != AwaitingTakeover && phase != Lost && phase != Halted
}

// MayShip reports whether a leader that has a turn may write links.
func (s State) MayShip() bool {
	return s.GetRival() == nil && slices.Contains([]tampv1.ChainPhase{Open, Sealed, Arriving}, s.GetStage())
}

// MayClaim reports whether a leader may begin a turn. A cluster that has lost one shard must not win another from its rival.
func (s State) MayClaim() bool { return s.in(Open, Sealed, Arriving) }

// MayDelete reports whether anything may be condemned or deleted. A look at the store has the last word.
func (s State) MayDelete() bool { return s.in(Open) }

// IsSettled reports whether the link with this count, or a later one, is settled.
func (s State) IsSettled(count uint64) bool { return count <= s.GetSettled() }

// IsAgreed reports whether it is settled, and most replicas had one state there or later.
func (s State) IsAgreed(count uint64) bool {
	return s.IsSettled(count) && count <= s.GetAgreed().GetCount()
}

// Next returns the count of the first link that will have what is applied now.
func (s State) Next() uint64 { return s.GetNamed() + 1 }

// LastNamed returns the name of the latest link, which may not be in the store, or "".
func (s State) LastNamed() string {
	if turns := s.GetTurns(); len(turns) > 0 {
		return turns[len(turns)-1]
	}
	return ""
}

// turnOf returns a name without its number.
func turnOf(name string) string { return name[:strings.LastIndexByte(name, '-')+1] }

// Owns reports whether a link is in this log's past.
//
// One that is older than every turn it remembers counts as its own. That can be the head only in a store that has lost
// hundreds of settled turns, where a leader looks for every file before it goes on.
func (s State) Owns(name string) bool {
	turns := s.GetTurns()
	i, _ := slices.BinarySearch(turns, name)
	return i < len(turns) && (turnOf(turns[i]) == turnOf(name) || i == 0 && len(turns) == maxTurns)
}

// with returns a changed copy. The change must replace the lists and messages, which the two share.
func (s State) with(change func(*wire.Chain)) State {
	next := &wire.Chain{}
	for field, value := range s.ProtoReflect().Range {
		next.ProtoReflect().Set(field, value)
	}
	change(next)
	return State{next}
}

// Want asks for the next link at once.
func (s State) Want() State { return s.with(func(c *wire.Chain) { c.Wanted = s.Next() }) }

// Inherit follows an ingest under a token of an earlier epoch, which a twin of this shard may take for an orphan.
func (s State) Inherit() State {
	return s.with(func(c *wire.Chain) { c.Wanted, c.Inherited = s.Next(), s.Next() })
}

// EndDoubt notes when the link that such an ingest awaited was settled.
func (s State) EndDoubt(timeMs int64) State {
	return s.with(func(c *wire.Chain) { c.DoubtEndedMs = timeMs })
}

// Enter puts the shard in a phase that is neither Lost nor Halted.
func (s State) Enter(stage tampv1.ChainPhase) State {
	return s.with(func(c *wire.Chain) { c.Stage, c.Tenure, c.HeldUp = stage, c.Tenure+1, "" })
}

// HoldUp says why a migration waits for an operator, or with "" that it does not.
func (s State) HoldUp(reason string) State {
	return s.with(func(c *wire.Chain) { c.HeldUp = reason })
}

// In gives the shard a chain's id and a store. Nothing is known of either yet.
func (s State) In(id uint64, store *tampv1.Store) State {
	return s.with(func(c *wire.Chain) {
		c.Id, c.Store, c.Tenure = id, proto.CloneOf(store), c.Tenure+1
		c.Rival, c.LostShards, c.Full = nil, nil, false
	})
}

// BeginEpoch follows a cold start or a takeover. Copies of one shard must be given different random numbers.
func (s State) BeginEpoch(firstCounter, random uint64) State {
	return s.with(func(c *wire.Chain) {
		c.Epoch = &wire.Epoch{Number: c.GetEpoch().GetNumber() + 1, FirstCounter: firstCounter, Link: s.Next()}
		c.Tenure = random
	})
}

// BeginFirstEpoch is BeginEpoch for a new shard, which has no past to tag, and no twin to wait for.
func (s State) BeginFirstEpoch(firstCounter, random uint64) State {
	return s.with(func(c *wire.Chain) { c.Epoch, c.Tenure = &wire.Epoch{FirstCounter: firstCounter}, random })
}

// Spare keeps sweeps from the uploads whose counter is below this one.
func (s State) Spare(below uint64) State {
	epoch := cmp.Or(proto.CloneOf(s.GetEpoch()), &wire.Epoch{})
	epoch.SparedBelow = below
	return s.with(func(c *wire.Chain) { c.Epoch = epoch })
}

// RollbackIn returns the last that a shard is known to have found, or nil.
func (s State) RollbackIn(shard uint32) *wire.Rollback {
	for _, known := range s.GetRollbacks() {
		if known.GetShard() == shard {
			return known
		}
	}
	return nil
}

// HasHeard reports whether a rollback is nil or known.
func (s State) HasHeard(news *wire.Rollback) bool {
	return news == nil || proto.Equal(s.RollbackIn(news.GetShard()), news)
}

// Hear makes a rollback known.
func (s State) Hear(news *wire.Rollback) State {
	known := slices.DeleteFunc(slices.Clone(s.GetRollbacks()), func(r *wire.Rollback) bool { return r.GetShard() == news.GetShard() })
	known = append(known, &wire.Rollback{Shard: news.GetShard(), Mark: news.GetMark()})
	slices.SortFunc(known, func(a, b *wire.Rollback) int { return cmp.Compare(a.GetShard(), b.GetShard()) })
	return s.with(func(c *wire.Chain) { c.Rollbacks = known })
}

// FirstSwept returns the lowest counter whose uploads a sweep may take. Only an operator removes the others.
func (s State) FirstSwept() uint64 {
	return max(s.GetEpoch().GetFirstCounter(), s.GetEpoch().GetSparedBelow())
}

// Forgive forgets who has lost, for a takeover.
func (s State) Forgive() State {
	return s.with(func(c *wire.Chain) { c.Rival, c.LostShards = nil, nil })
}

// Step returns the state after a logged step. That is s itself if the step is late, repeated or does not fit.
func (s State) Step(step *wire.ChainStep) State {
	switch op := step.GetStep().(type) {
	case *wire.ChainStep_Want:
		return s.Want()
	case *wire.ChainStep_Sibling:
		return s.noteSibling(op.Sibling)
	case *wire.ChainStep_Lull:
		return s.hearOfLull(op.Lull)
	}
	if step.GetTenure() != s.GetTenure() {
		return s
	}
	switch op := step.GetStep().(type) {
	case *wire.ChainStep_Cut:
		return s.name(op.Cut.GetName())
	case *wire.ChainStep_Settled:
		return s.settle(op.Settled).settleLease()
	case *wire.ChainStep_Cleared:
		return s.clear(op.Cleared)
	case *wire.ChainStep_Noticed, *wire.ChainStep_Waited:
		return s.stepWait(step.GetWaited())
	case *wire.ChainStep_Agreed:
		if count := op.Agreed.GetCount(); count > s.GetAgreed().GetCount() && count <= s.GetNamed() {
			return s.with(func(c *wire.Chain) { c.Agreed = op.Agreed })
		}
	case *wire.ChainStep_Lost:
		return s.lose(op.Lost)
	case *wire.ChainStep_Found:
		if s.GetRival() != nil && s.GetRival().GetLink() == op.Found {
			return s.with(func(c *wire.Chain) { c.Rival, c.Tenure = nil, c.Tenure+1 })
		}
	case *wire.ChainStep_Floor:
		return s.with(func(c *wire.Chain) { c.Floor = max(c.Floor, op.Floor) })
	case *wire.ChainStep_Full:
		return s.with(func(c *wire.Chain) { c.Full = op.Full })
	case *wire.ChainStep_Enter:
		if op.Enter != Lost && op.Enter != Halted {
			return s.Enter(op.Enter)
		}
	}
	return s
}

func (s State) name(name string) State {
	if !s.MayShip() || name <= s.LastNamed() {
		return s
	}
	earlier := s.GetTurns()
	if turnOf(name) == turnOf(s.LastNamed()) && len(earlier) > 0 {
		earlier = earlier[:len(earlier)-1]
	}
	earlier = earlier[max(0, len(earlier)+1-maxTurns):]
	return s.with(func(c *wire.Chain) { c.Turns, c.Named = append(slices.Clip(earlier), name), s.Next() })
}

func (s State) settle(link *wire.Settled) State {
	if !s.MayShip() || s.IsSettled(link.GetCount()) || link.GetCount() > s.GetNamed() || !s.Owns(link.GetName()) {
		return s
	}
	return s.with(func(c *wire.Chain) {
		c.Settled, c.SettledName = link.GetCount(), link.GetName()
		if c.Stage == Arriving {
			c.Stage = Open
		}
	})
}

// lose judges the head again, since a deposed leader takes its successor's links for a rival's.
func (s State) lose(head *tampv1.Rival) State {
	if s.Owns(head.GetLink()) {
		return s
	}
	return s.with(func(c *wire.Chain) {
		c.Rival = &tampv1.Rival{Link: head.GetLink(), Writer: head.GetWriter(), SinceUnixMs: cmp.Or(c.GetRival().GetSinceUnixMs(), head.GetSinceUnixMs())}
	})
}

func (s State) noteSibling(sibling *wire.Sibling) State {
	i, known := slices.BinarySearch(s.GetLostShards(), sibling.GetShard())
	switch {
	case known == sibling.GetLost():
		return s
	case known:
		return s.with(func(c *wire.Chain) { c.LostShards = slices.Delete(slices.Clone(c.LostShards), i, i+1) })
	}
	return s.with(func(c *wire.Chain) { c.LostShards = slices.Insert(slices.Clone(c.LostShards), i, sibling.GetShard()) })
}
