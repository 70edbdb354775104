package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/takeover"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file is the operator who follows docs/recovery.md: takeovers, overrides, restores and moves.

// inPhase reports whether a leader of some shard is in one of these phases.
func (w *world) inPhase(phases ...tampv1.ChainPhase) bool {
	return slices.ContainsFunc(w.groups, func(g *group) bool {
		h := w.leaderOf(g)
		return h != nil && slices.Contains(phases, h.chain.Phase())
	})
}

// finishOverride runs the takeover that follows an override on intact disks. No shard may adopt another state.
func (w *world) finishOverride() {
	if w.task.underWay() || !w.inPhase(chainstate.AwaitingTakeover) {
		return
	}
	if !w.plan.overrides {
		w.fail("a shard waits for a takeover, and there was no override")
	}
	w.takenOver = true
	w.task = w.operate("a takeover", func(ctx context.Context, a agent) error {
		report, err := a.procedures().Takeover(ctx, &tampv1.TakeoverRequest{AcceptDataLoss: true})
		for _, shard := range report.GetShards() {
			if w.reach("takeover after an override"); shard.GetAdopts() {
				w.fail("shard %d gives up its log after an override on intact disks", shard.GetShard())
			}
		}
		return err
	})
}

// heed adds to a request what a refusal advises, and reports whether it has. An operator gives up files only if the
// store has lost some, and goes on without the other store only if that will not do.
func (w *world) heed(req *tampv1.TakeoverRequest, at *store, err error) bool {
	refusal, refused := errors.AsType[takeover.Refusal](err)
	switch advises := func(flag string) bool { return strings.Contains(string(refusal), flag) }; {
	case !refused || advises("cannot be read"): // No simulated store is gone for good.
		return false
	case advises("left half done") && slices.ContainsFunc(w.rewinds, func(r rewind) bool { return !r.by.opened }) && !req.GetGiveUpCommits():
		w.reach("half of a restore is accepted")
		req.GiveUpCommits = true
	case advises("--give-up-commits"):
		return w.keepOrGiveUpCommits(req, at, advises("--moved-to"))
	case advises("--allow-missing") && !req.GetAllowMissing() && (at.lacksFiles() || at.rolledBackAt != 0 || len(w.stores) > 1):
		w.reach("files given up")
		req.AllowMissing, at.incomplete = true, true
	case advises("--moved-to") && req.GetMovedTo() == "" && w.followSeal(req, at):
	case advises("--old-store-gone") && !req.GetOldStoreGone() && w.weather.healed:
		req.OldStoreGone = true
		w.fork()
	case advises("needs no takeover") && req.GetMovedTo() != "" && (req.GetOldStoreGone() || w.weather.healed):
		// The cluster is at home in the first store, whose seal or note is another history's.
		req.MovedTo, req.OldStoreGone = "", true
		w.fork()
	default:
		return false
	}
	return true
}

// keepOrGiveUpCommits names the other store if that has what a shard has saved and this one lacks. Only a rollback or a copy
// of the bucket can leave a store without such links.
func (w *world) keepOrGiveUpCommits(req *tampv1.TakeoverRequest, at *store, mayGoBack bool) bool {
	savedInOther := func(g *group) bool {
		h := w.leaderOf(g)
		if h == nil {
			return false
		}
		l := w.links[w.chainFolder(g.id)+h.chain.GetSettledName()]
		return l != nil && w.otherStore(at).written[l] && !w.includes(at.heads[g.id], l)
	}
	switch tried := req.GetMovedTo() != "" && req.GetOldStoreGone(); {
	case mayGoBack && !tried && len(w.stores) > 1 && slices.ContainsFunc(w.groups, savedInOther):
		w.reach("takeover goes back for saved commits")
		req.MovedTo, req.OldStoreGone, req.AllowMissing = w.otherStore(at).address.GetEndpoint(), true, false
		w.fork()
	case !req.GetGiveUpCommits() && (at.rolledBackAt != 0 || len(w.stores) > 1):
		w.reach("saved commits given up")
		req.GiveUpCommits = true
	default:
		return false
	}
	return true
}

// followSeal names the other store. Unless every shard has sealed this one, the two may then go separate ways.
func (w *world) followSeal(req *tampv1.TakeoverRequest, from *store) bool {
	w.reach("takeover follows a seal")
	// What was given up in this store says nothing of the other.
	req.MovedTo, req.AllowMissing, req.GiveUpCommits = w.otherStore(from).address.GetEndpoint(), false, false
	for _, g := range w.groups {
		if head := from.heads[g.id]; head == nil || !head.sealed {
			w.forkShard(g.id)
		} else {
			head.followed = true
		}
	}
	return true
}

// takeOver asks for a takeover, whether or not the history needs one.
func (w *world) takeOver(req *tampv1.TakeoverRequest) {
	w.judge()
	w.takenOver, req.AcceptDataLoss = true, true
	w.task = w.operate("a takeover", func(ctx context.Context, a agent) error {
		for {
			at := cmp.Or(w.storeAt(&tampv1.Store{Endpoint: req.GetMovedTo()}), w.store)
			at.takenInto = at.takenInto || req.GetMovedTo() != ""
			report, err := a.procedures().Takeover(ctx, proto.CloneOf(req))
			w.logf("history %d hears %v", w.id, report)
			for _, shard := range report.GetShards() {
				w.reach(map[bool]string{true: "takeover adopts the head", false: "takeover keeps its log"}[shard.GetAdopts()])
			}
			if err == nil && report.GetWaiting() != "" {
				err = takeover.Refusal(report.GetWaiting())
			}
			if !w.heed(req, at, err) {
				w.noteIfHopeless(err)
				return err
			}
			w.logf("history %d heeds %q: %v", w.id, err, req)
		}
	})
}

// noteIfHopeless lets a restore's point leave the store only by trimming, a rollback or a partial copy.
func (w *world) noteIfHopeless(err error) {
	mayBeGone := w.forked || strings.Contains(w.plan.genesis.GetRestoredFrom(), "-at-")
	w.hopeless = w.hopeless || mayBeGone && err != nil && strings.HasSuffix(err.Error(), takeover.StartAgain)
}

// overrideAll keeps telling the members that wait to go on with the disks that have replied.
func (w *world) overrideAll() {
	w.takenOver, w.overriding = true, true
	w.after(w.between(300*ms, time.Second), func() {
		waiting := false
		for _, n := range w.nodes {
			s := n.server
			if s == nil {
				waiting = true
				continue
			}
			for _, h := range s.hosts {
				if h == nil || h.recovered {
					continue
				}
				// A second override would give up what the shard has committed since, for a member that is only down.
				if waiting = true; len(h.group.leaders) > 0 {
					continue
				}
				// An empty member that has heard from all has heard from the survivor.
				if (!h.disk.forgetful || len(h.status.WaitingFor) == 0 && h.status.Syncs > 0) && s.pauses == 0 && h.shard.Replica().Override(s.clock(), 0) == nil {
					s.wake(&h.loop)
				}
			}
		}
		if w.overriding = waiting; waiting {
			w.overrideAll()
		} else if !w.task.underWay() {
			w.takeOver(&tampv1.TakeoverRequest{})
		}
	})
}

// restore checks a restore on a node that is in no cluster, and then starts a new cluster on empty disks.
func (w *world) restore(from *store, req *tampv1.CheckRestoreRequest, started func(*world)) *task {
	spare := &server{process: &process{world: w.outside()}, node: &node{}}
	t := &task{on: spare}
	spare.spawn(func(ctx context.Context) {
		defer func() { t.ended = true }()
		procedures := agent{spare}.procedures()
		procedures.Genesis, procedures.Cluster = nil, nil
		req.Settings, req.Takeover = &tampv1.Settings{Root: root, Store: from.address}, &tampv1.TakeoverRequest{AcceptDataLoss: true}
		plan, err := procedures.CheckRestore(ctx, req)
		for ; from.heedLastTime(req, err) || spare.heed(req.GetTakeover(), from, err); plan, err = procedures.CheckRestore(ctx, req) {
			from = cmp.Or(w.storeAt(&tampv1.Store{Endpoint: req.GetTakeover().GetMovedTo()}), from)
		}
		if ctx.Err() != nil {
			return
		}
		if w.logf("a restore of %v: %v, %v", req, plan, err); err != nil {
			w.reach("restore refused")
			return
		}
		from.wentBack = from.wentBack || req.GetAtUnixMs() != 0
		genesis := proto.CloneOf(w.plan.genesis)
		genesis.ClusterId, genesis.Incarnation, genesis.Settings.Store = w.Uint64(), w.Uint32()|1, req.GetSettings().GetStore()
		genesis.RestoredFrom, genesis.AcceptDataLoss, genesis.KeepCredentials = plan.GetRestoredFrom(), true, true
		genesis.Level = max(genesis.Level, wire.BaseLevel)
		restored := w.branch(genesis)
		restored.store, restored.takenOver = w.storeAt(genesis.GetSettings().GetStore()), true
		if restored.store.isCopyOfAnUnsealedStore() {
			w.fork()
		}
		w.logf("history %d is restored from %s", restored.id, plan.GetRestoredFrom())
		started(restored)
		restored.after(restored.between(500*ms, time.Second), func() { restored.takeOver(req.GetTakeover()) })
	})
	return t
}

// heedLastTime asks for the last time that the store has, if a refusal names that.
func (s *store) heedLastTime(req *tampv1.CheckRestoreRequest, refusal error) bool {
	why, text, _ := strings.Cut(fmt.Sprint(refusal), "its history ends at ")
	last, err := backup.ParseTime(text)
	if err != nil {
		return false
	}
	if req.AtUnixMs = last.UnixMilli(); strings.Contains(why, "could not save") {
		s.reach("a time is refused for one shard's sake")
		s.wentFurtherBack[req] = true
	}
	return true
}

// outside returns a place for what runs on no machine of any history.
func (w *world) outside() *world {
	return &world{universe: w.universe, id: -1, plan: w.plan, groups: w.groups, weather: weather{healed: w.weather.healed}}
}

func (w *world) move(to *store, req *tampv1.ConfigureRequest) {
	req.Settings = &tampv1.Settings{Store: &tampv1.Store{Endpoint: to.address.GetEndpoint()}}
	if to.incomplete = to.incomplete || req.GetAllowMissing(); req.GetOldStoreGone() {
		to.linksHidden = true
		w.fork()
	}
	w.recordFault(&check.Fault{Kind: "move", Effect: check.Effect_EFFECT_STORE_MOVE}, w.now, time.Hour)
	w.task = w.operate(fmt.Sprint("a move to ", to), func(ctx context.Context, a agent) error {
		_, err := a.procedures().Move(ctx, req)
		if _, refused := errors.AsType[takeover.Refusal](err); refused {
			w.reach("move refused")
		} else if err == nil {
			w.reach("store moved")
		}
		return err
	})
}
