package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
)

// drawShipping has half the runs go without the hints that favour an original over its copy, since no rule may rely on them.
func (w *world) drawShipping() shipper.Config {
	config := shipper.DefaultConfig()
	config.CheckpointLinks = pick(w, 3, 8, 20)
	if w.oneIn(2) {
		config.Watch, config.WaitForFirst = 0, 0
	}
	return config
}

// inspectChain follows each apply.
func (h *host) inspectChain() {
	if h.isClone() {
		h.chain = h.shard.Catalog().Reader().Chain()
		return
	}
	if tags := h.shard.Catalog().Reader().Backups(); tags != h.tags && h.group.id == catalog.BackupShard {
		h.tags = tags
		for _, hold := range tags.GetHolds() {
			if !hold.GetEpoch() && hold.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE {
				h.completed[backup.IDOf(hold)] = true
			}
		}
	}
	state, before := h.shard.Catalog().Reader().Chain(), h.chain
	if h.chain = state; state == before {
		return
	}
	// An adopted state brings its own count of epochs.
	if adoptions := h.shard.Catalog().Reader().Adoptions(); adoptions != h.adoptions {
		h.adoptions = adoptions
		h.noteAdoption()
	}
	h.group.firstTokens[state.GetEpoch().GetFirstCounter()] = true
	h.inspectEpoch(state.GetEpoch().GetNumber())
	folder := h.chainFolder(h.group.id)
	if state.LastNamed() != before.LastNamed() && h.lastEntryNames(state.LastNamed()) {
		h.noteCut(folder+state.LastNamed(), xxhash.Sum64(h.bytesOf(h.shard.Catalog().Storage().Freeze())))
	}
	if name := state.GetSettledName(); name != before.GetSettledName() && name != "" {
		if l := h.links[folder+name]; l == nil {
			h.fail("Catalog: %v takes %s for settled, and nobody has written it", h, name)
		} else {
			h.noteSettled(l)
		}
	}
	if phase := state.Phase(); phase != before.Phase() && h.leads() {
		h.logf("%v is in %v", h, phase)
		h.reach("phase: " + phase.String())
	}
	// A takeover leaves a shard migrating, if it has yet to begin its chain.
	takenOver := state.GetStage() == chainstate.Migrating && h.shard.Catalog().Reader().Recovery().GetTakenEpoch() != 0
	if (state.GetStage() == chainstate.Arriving || takenOver) && h.mayPart[h.group.id] {
		h.part(h.group.id)
	}
	leaves := state.Phase() == chainstate.Arriving && h.shard.Catalog().Reader().Settings().GetStoreMove().GetOldStoreGone() && before.Phase() == chainstate.Open
	if h.leads() && (leaves || state.HasLost()) {
		h.group.warnedAt = h.now
	}
	if state.GetSilentAfter() != before.GetSilentAfter() {
		h.reach("shard 0 was silent")
		h.silences++
	}
	if state.GetHeldUp() != "" {
		h.reach("a migration waits for an operator")
	}
	if state.Phase() == chainstate.AwaitingTakeover && h.plan.disasters != nil {
		h.judge()
	}
	if phase := state.Phase(); phase == chainstate.Lost || phase == chainstate.Halted {
		h.linksHidden = true
		if h.judge(); len(h.worlds) == 1 {
			h.fail("%v has lost its store, and there is no other history: %v", h, state)
		}
	}
	h.inspectFloor(before)
	h.noteSuccession(before)
	h.noteClearedStore(before)
	if c := h.shard.Catalog(); h.leads() {
		if h.group.id == catalog.ClusterShard {
			h.store = h.storeAt(c.Reader().Settings().GetStore())
		}
		h.group.opened = h.group.opened || state.Phase() == chainstate.Open
		h.opened = !slices.ContainsFunc(h.groups, func(g *group) bool { return !g.opened })
	}
}

// inspectFloor checks the floor below which no orphan is swept, since the last count of orphans takes the shard's word for it.
func (h *host) inspectFloor(before chainstate.State) {
	floor, next := h.chain.GetEpoch().GetSparedBelow(), h.shard.Catalog().Reader().LastCounter()+1
	if floor > before.GetEpoch().GetSparedBelow() && floor > next {
		h.fail("%v spares the uploads below %d, and its next token is only %d", h, floor, next)
	}
}

// noteAdoption follows the swap of a replica's state for a store's. Each replica comes to it in its own time.
func (h *host) noteAdoption() {
	if g := h.group; h.status.Applied > g.adoptedThrough && h.leads() && h.shard.Catalog().Reader().Incarnation() != g.adoptedAs {
		g.adoptedAs = h.shard.Catalog().Reader().Incarnation()
		g.adoptedThrough, g.epoch, h.adoptedAt = h.status.Applied, 0, h.now
		h.loans = slices.DeleteFunc(h.loans, func(l loan) bool { return l.shard == g.id })
	}
}

// inspectRoom records the time in which a shard holds back leases, from a full store's refusal until it has seen room again.
func (h *host) inspectRoom() {
	switch g := h.group; {
	case h != h.leaderOf(g):
	case h.shard.Catalog().Reader().Chain().GetFull():
		if !h.wasFull {
			h.fail("%v takes its store for full, which none has been", h)
		}
		g.fullSince = cmp.Or(g.fullSince, h.now)
	case g.fullSince != 0:
		h.recordFault(&check.Fault{Kind: "no room", Effect: check.Effect_EFFECT_OVERLOAD, Shard: &g.id}, g.fullSince, 0)
		g.fullSince = 0
	}
}

// inspectClosure records the time from an override until its takeover is settled, in which a shard takes no write.
func (h *host) inspectClosure(wasLeader bool) {
	switch g := h.group; {
	case h != h.leaderOf(g):
		// A deposed leader that wakes from a pause refuses calls by the phase that it last knew.
		if wasLeader && !h.shard.Catalog().Reader().Chain().MayWrite() {
			g.closedAt = h.now
		}
	case !h.shard.Catalog().Reader().Chain().MayWrite():
		if !h.plan.overrides && h.plan.disasters == nil {
			h.fail("%v takes no writes: %v", h, h.shard.Catalog().Reader().Chain())
		}
		g.closedAt, g.closedSince = h.now, cmp.Or(g.closedSince, h.now)
	case g.closedSince != 0:
		h.recordFault(&check.Fault{Kind: "takeover", Effect: check.Effect_EFFECT_OUTAGE, Shard: &g.id}, g.closedSince, 0)
		g.closedAt, g.closedSince = h.now, 0
	}
}

// lastEntryNames reports whether the last entry that a replica has applied is the one that names a link.
func (h *host) lastEntryNames(name string) bool {
	d, applied := h.disk, h.status.Applied
	if applied <= d.base || applied > d.last() {
		return false
	}
	var stored wire.LogEntry
	if err := stored.UnmarshalVT(d.entries[applied-d.base-1].data); err != nil || len(stored.GetData()) == 0 {
		return false
	}
	// The first byte is the replica's own.
	entry, err := wire.DecodeEntry(stored.GetData()[1:])
	names := func(cmd *wire.Command) bool { return cmd.GetChain().GetCut().GetName() == name }
	i := slices.IndexFunc(entry.GetCommands(), names)
	if err != nil || i < 0 {
		return false
	}
	h.checkCutsTerm(entry.GetCommands()[i].GetChain().GetCut(), stored.GetTerm())
	return h.status.Applied == h.appliedBefore+1
}

// noteCut demands that a name stands for one state, in every history that logs it.
func (u *universe) noteCut(path string, state uint64) {
	if first, named := u.cuts[path]; named && first != state {
		u.fail("Catalog: %s is named at two different states", path)
	}
	u.cuts[path] = state
}

// checkReplay demands that a chain replays to the very state that the replicas had.
func (u *universe) checkReplay(l *link) {
	if want, seen := u.cuts[l.path()]; seen {
		u.reach("checked: replays equal to a replica")
		if xxhash.Sum64(u.worlds[0].bytesOf(l.state.Storage().Freeze())) != want {
			u.fail("Catalog: %v replays to another state than the replicas had", l)
		}
	}
}

// unshipped names something that a shard's chain still waits for, or returns "". In the end it has all that was
// committed, and no more than two checkpoints' worth of links.
func (w *world) unshipped(leader *host) string {
	status, head := leader.shard.Status().GetChain(), w.store.heads[leader.group.id]
	switch {
	case status.GetPhase() != chainstate.Open || status.GetStoreFull() || status.GetUnsettledMs() > 0 || head == nil:
		return fmt.Sprintf("%v has not settled its chain: %v", leader, status)
	case leader.shard.Catalog().Reader().Recovery().GetLeft() != nil && !leader.rightlyWarnsOfFork():
		return fmt.Sprintf("%v has left no note in its old store", leader)
	case !maps.Equal(w.stateAt(head).live, liveFiles(leader.shard.Catalog().Reader())):
		return fmt.Sprintf("%v has other files than the head, %v", leader, head)
	}
	links := 0
	for path := range w.store.own {
		if w.links[path] != nil && strings.HasPrefix(path, head.folder) && len(w.store.own[path]) > 0 {
			links++
		}
	}
	// Shard 0 goes on writing links, and those of the delete delay stay.
	recent := int(w.plan.genesis.GetSettings().GetDeleteDelayMs()/1000) + 1
	if limit := 2*w.plan.shipping.CheckpointLinks + recent + 4; links > limit {
		return fmt.Sprintf("the chain of shard %d keeps %d links, where %d would do", leader.group.id, links, limit)
	}
	return w.unreadable(head)
}

// plantStray puts an object that Tamp did not write in a shard's folder. It must stop nothing, and may stay.
func (w *world) plantStray(*node) func() {
	s, g := w.store, pick(w, w.groups...)
	name, data := pick(w, "notes.txt", "~", "0", "sub/folder"), []byte("not a link")
	if head := s.heads[g.id]; head != nil && !w.oneIn(3) {
		var turn uint64
		_, _ = fmt.Sscanf(head.name, "%16x", &turn) // A link's name starts so.
		name = fmt.Sprintf("%016x-%016x-%08x%s", turn+w.Uint64N(3), w.Uint64(), w.IntN(3), pick(w, "", "", ".checkpoint", ".piece-000000"))
		data = pick(w, data, s.own[head.path()], nil)
	}
	w.logf("%v gets the stray %s", s, name)
	s.own[w.chainFolder(g.id)+name] = data
	s.noteChange(w.chainFolder(g.id)+name, nil)
	return func() {}
}
