package sim

import (
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

// Breaking some of the chain's rules loses data only in races that few seeds draw. This file checks those rules themselves.

const claimSuffix = "-00000000"

// noteListing follows a routine's listing.
func (b bucket) noteListing(page []s3store.Entry) {
	for _, entry := range page {
		if r, l := b.w.running, b.links[entry.Path]; r != nil && l != nil {
			r.lastSeen = l
		}
	}
}

// checkLooked precedes each request that deletes a data file or a link. A turn that is only claimed has settled nothing.
func (b bucket) checkLooked(path string) {
	_, _, inChain := b.shardOfChainObject(path)
	if r := b.w.running; r != nil && !b.w.isClone() && (inChain || b.uploaded[path] != nil) {
		if b.reach("checked: looks before deletes"); r.lastSeen == nil || r.lastSeen.by != b.w || strings.HasSuffix(r.lastSeen.name, claimSuffix) {
			b.fail("File: history %d deletes %s, though what it last saw of the chain ends with %v", b.w.id, path, r.lastSeen)
		}
		r.lastSeen = nil
	}
}

// checkHeadKnows precedes a deletion. Whoever goes on from the head must find the file's token closed.
func (s *store) checkHeadKnows(path string, by *world) {
	name, ours := rules.ParsePath(root, path)
	head := s.heads[rules.ShardOfTableID(name.Table)]
	// An operator may remove what another history has uploaded.
	if !ours || s.uploadsGivenUp && len(s.worlds) > 1 || s.uploaded[path] == nil {
		return
	}
	if head == nil || name.Counter > s.stateAt(head).Reader().LastCounter() {
		s.fail("File: history %d deletes %s, whose token the head, %v, has yet to issue", by.id, path, head)
	} else if open, _ := s.stateAt(head).Reader().TableOfToken(wire.Token{Counter: name.Counter}); open != 0 {
		s.fail("File: history %d deletes %s, whose lease is open in the head, %v", by.id, path, head)
	}
}

// checkClaim precedes the put of an object in a shard's folder. A claim must be above all that its log has named,
// unless a takeover has replaced that log since the claim was chosen.
func (b bucket) checkClaim(path string) {
	shard, name, found := b.shardOfChainObject(path)
	if r := b.w.running; r != nil && found && strings.HasSuffix(name, claimSuffix) && b.w.adoptedAt < r.wokeAt {
		for _, h := range b.w.hostsOf(b.w.groups[shard]) {
			named := h.chain.LastNamed()
			// A leader that was paused may send a claim that it chose before that turn began.
			earlier := b.links[b.chainFolder(shard)+named[:max(0, len(named)-len(claimSuffix))]+claimSuffix]
			if h.process == r.process && h.leads() && earlier != nil && earlier.putAt < r.wokeAt && name[:16] <= named[:16] {
				b.fail("Catalog: %v claims %s, having named %s", h, name, named)
			}
		}
	}
}

// checkCutsTerm demands that no door has passed a cut on to another leader, while a copy of a disk may hold the first try.
func (h *host) checkCutsTerm(cut *wire.Cut, term uint64) {
	if cut.GetTerm() != term {
		h.fail("Catalog: %s was cut in term %d, and is logged in term %d", cut.GetName(), cut.GetTerm(), term)
	}
}
