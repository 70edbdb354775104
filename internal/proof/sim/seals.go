package sim

import "fmt"

// A shard goes on in one store only. It may go on in both for three reasons:
//
//   - an operator has asked to go on without a seal;
//   - a rollback has gone back past one of that shard's seals, or to one;
//   - that shard was taken over in the middle of a move, and then owes the old store a note.

// fork follows the first, or a restore from a copy of the bucket.
func (u *universe) fork() {
	for shard := range u.worlds[0].plan.genesis.GetShards() {
		u.forkShard(shard)
	}
}

// forkShard ends the checks of a shard's seals once it arrives in a store. The request may be refused, or leave it alone.
func (u *universe) forkShard(shard uint32) { u.forked, u.mayPart[shard] = true, true }

func (u *universe) part(shard uint32) { u.forked, u.parted[shard] = true, true }

// noteSealsTakenBack follows a rollback of a store, in which these links had been written.
func (s *store) noteSealsTakenBack(written map[*link]bool) {
	for l := range written {
		if l != nil && !s.written[l] && (l.sealed || s.heads[l.shard] != nil && s.heads[l.shard].sealed) {
			s.parted[l.shard] = true
		}
	}
}

// checkSealed follows the settling of a link.
func (s *store) checkSealed(l *link) {
	if len(s.stores) == 1 || s.parted[l.shard] {
		return
	}
	other := s.otherStore(s)
	if other.wasLeftInATakeover(l) {
		s.reach("a takeover ends a move")
		s.part(l.shard)
	} else if !l.sealed && l == s.heads[l.shard] && other.settled[l.shard] != nil {
		if s.reach("checked: seals"); !other.heads[l.shard].sealed && !other.endsWithNoteBefore(l) && !other.stopsAtBeatenSeal(l.shard) {
			s.fail("Revocation: %v is settled in %v, while %v ends with %v, which is no seal", l, s, other, other.heads[l.shard])
		}
	}
}

// stopsAtBeatenSeal reports whether an operator has followed a seal, and nothing has settled here since. A rival's link may
// have beaten that seal, but the rival must then stop.
func (s *store) stopsAtBeatenSeal(shard uint32) bool {
	for l := range s.written {
		if l != nil && l.followed && l.shard == shard && l.name >= s.settled[shard].name {
			return true
		}
	}
	return false
}

// endsWithNoteBefore reports whether a store's head is in the past of the other's link, and has a note, as one gets that has beaten a seal.
func (s *store) endsWithNoteBefore(l *link) bool {
	head := s.heads[l.shard]
	return len(s.own[fmt.Sprintf("%s/chain/%016x/left/%d/%s", root, s.chainID(), l.shard, head.name)]) > 0 && s.includes(l, head)
}

// wasLeftInATakeover reports whether a link of the other store owes this one a note, and is of an incarnation that never wrote here.
// A move keeps its incarnation, so one that only forgets its seal does not pass.
func (s *store) wasLeftInATakeover(l *link) bool {
	state := s.stateAt(l)
	if !l.by.takenOver && !l.by.afterTakeover || s.storeAt(state.Reader().Recovery().GetLeft().GetStore()) != s {
		return false
	}
	for here := range s.written {
		if here != nil && here.shard == l.shard && here.state != nil && here.state.Reader().Incarnation() == state.Reader().Incarnation() {
			return false
		}
	}
	return true
}

// rightlyWarnsOfFork reports whether a leader names the store that it has left, and that has its note and another history's head.
func (h *host) rightlyWarnsOfFork() bool {
	left := h.shard.Catalog().Reader().Recovery().GetLeft()
	old := h.storeAt(left.GetStore())
	_, noted := old.own[fmt.Sprintf("%s/chain/%016x/left/%d/%s", root, h.chainID(), h.group.id, left.GetLink())]
	head := old.heads[h.group.id]
	return noted && head != nil && !h.chain.Owns(head.name) && h.shard.Status().GetChain().GetForkedIn() == left.GetStore().GetEndpoint()
}
