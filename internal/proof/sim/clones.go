package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A clone is a history with a root and a chain of its own, which the ledger does not follow. It merges and drops its
// tables like any other. It must change nothing outside that root, and its parent must leave it its files.

func (w *world) isClone() bool { return w.plan.genesis.GetClonedFrom() != nil }

func (w *world) root() string { return w.plan.genesis.GetSettings().GetRoot() }

func (s *story) cloneAny(parent *world) bool {
	if !s.hasRoom() || s.cloning.underWay() {
		return false
	}
	id, in, asked := s.Uint64(), parent.store, s.now
	s.cloning = parent.operate("a clone", func(ctx context.Context, a agent) error {
		made, err := backup.Create(ctx, a, a, backup.Begin(s.chainID(), s.Uint64()|1, s.storeClock()))
		if err != nil {
			return err
		}
		if _, err := backup.Lend(ctx, a, a, backup.IDOf(made), &tampv1.BackupUses{Clones: []uint64{id}}); err != nil {
			return err
		}
		parent.noteExported(backup.IDOf(made), in, asked)
		plan, err := a.procedures().CheckClone(ctx, &tampv1.CheckCloneRequest{
			Settings: &tampv1.Settings{Root: fmt.Sprintf("clone%x", id), Store: in.address}, Parent: &tampv1.Parent{Root: root, Backup: backup.IDOf(made).String()},
		})
		if err != nil || s.over {
			return err
		}
		genesis := proto.CloneOf(s.plan.genesis)
		genesis.ClusterId, genesis.Incarnation, genesis.Settings, genesis.ClonedFrom = id, s.Uint32()|1, plan.GetSettings(), plan.GetParent()
		genesis.Level = max(genesis.Level, wire.BaseLevel)
		s.startClone(parent.branch(genesis), in, backup.IDOf(made), asked)
		return nil
	})
	return true
}

func (s *story) startClone(clone *world, in *store, from backup.ID, asked time.Duration) {
	s.logf("history %d is a clone of %v", clone.id, from)
	clone.store, clone.takenOver = in, true
	s.clones = append(s.clones, clone)
	s.join(clone)
	var tend func()
	tend = func() {
		clone.after(300*ms, tend)
		if clone.inPhase(chainstate.AwaitingTakeover) && !clone.task.underWay() {
			clone.task = clone.operate("a clone's takeover", func(ctx context.Context, a agent) error {
				_, err := a.procedures().Takeover(ctx, &tampv1.TakeoverRequest{AcceptDataLoss: true, OnlyUnborn: true})
				return err
			})
		}
		if clone.inPhase(chainstate.Lost, chainstate.Halted) {
			clone.fail("the clone, history %d, has lost its chain", clone.id)
		}
		if !s.letGo[from] && (!s.forked || len(s.stores) == 1 && in.rolledBackAt < asked) {
			clone.checkClonesFiles()
		}
	}
	tend()
}

func (w *world) checkClonesFiles() {
	for _, g := range w.groups {
		h := w.leaderOf(g)
		if h == nil {
			continue
		}
		for _, path := range slices.Sorted(maps.Keys(liveFiles(h.shard.Catalog().Reader()))) {
			if w.reach("checked: files of a clone"); w.store.objects[path] == nil && !w.store.excused[path] && !strings.HasPrefix(path, w.root()+"/") {
				w.fail("Export: the clone, history %d, needs %s, which is gone", w.id, path)
			}
		}
	}
}

// checkWithinRoot precedes any history's put or delete of its own objects, and a clone's delete of any.
func (w *world) checkWithinRoot(path string) {
	if !strings.HasPrefix(path, w.root()+"/") {
		w.fail("history %d changes %s, which is outside its root", w.id, path)
	}
}
