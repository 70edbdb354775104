package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
)

// missMove stops the first member, and moves the store while the old one is down. It returns what brings that back.
func (r *rig) missMove() (storeReturns func()) {
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		refused := down.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	r.tamp("backup", "create")
	r.await("the first member to have all of that", func() bool {
		status, err := r.Client.NodeStatus(r.ctx, r.Nodes[0].Address)
		return err == nil && status.GetShards()[0].GetBackupUnixMs() != 0
	})
	must(r.t, r.Nodes[0].Stop())
	other := r.otherStore()
	other.copyUnder("tamp/")
	down.Store(true)
	r.tamp(other.move...)
	return func() { down.Store(false) }
}

// loseDisks leaves the first member as the only one of shard 0 with a disk.
func (r *rig) loseDisks() {
	for _, node := range r.Nodes[1:3] {
		must(r.t, node.Stop())
		must(r.t, os.RemoveAll(node.DataDir))
	}
}

// override starts shard 0's members again, and returns the refusal of their override if that is for a move.
func (r *rig) override() (err error) {
	for _, node := range r.Nodes[:3] {
		must(r.t, node.Start(r.ctx))
	}
	r.await("the override's outcome", func() bool {
		_, err = run(r.ctx, "", "node", "override", r.Nodes[1].Address, "--accept-data-loss")
		return err == nil || strings.Contains(err.Error(), "older than a move of the store")
	})
	return err
}

func TestAnOverriddenShardLearnsOfAMoveBeforeItRecallsItsExports(t *testing.T) {
	r := start(t, local.Config{Nodes: 6, Shards: 2})
	table := "t"
	for rules.ShardOf(table, 2) != 0 {
		table += "t"
	}
	r.tamp("table", "create", table)
	storeReturns := r.missMove()
	r.tamp("pause", table, "--merging", "--deleting")
	r.tamp("export", table)
	r.loseDisks()
	storeReturns()
	must(t, r.override())
	if _, err := run(r.ctx, `{"key": "a", "value": "b"}`, "put", table); err == nil || !strings.Contains(err.Error(), "exported") {
		t.Errorf("a put to the exported table gave %v", err)
	}
}

func TestAStoreThatWasDownAtAMoveGetsItsNoteLater(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	r.missMove()()
	note := fmt.Sprintf("tamp/stamps/%016x/left-3", r.backups()[0].ID.Cluster)
	r.await("the note", func() bool { return r.objectsUnder(note) > 0 })
	r.loseDisks()
	if r.override() == nil {
		t.Error("the override went on from before the move")
	}
}

func TestKnownBugAnOverrideGoesBackToAStoreThatReturnsAfterTheLoss(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	storeReturns := r.missMove()
	r.loseDisks()
	storeReturns()
	var wrong error
	if r.override() == nil {
		wrong = errors.New("the override went on from before the move, and so without the new store's exports and revocations")
	}
	known.Bug(t, wrong)
}

func TestARestoreIsRefusedAStoreThatItsClusterHasLeft(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id, other := r.tamp("backup", "create"), r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	restore := func(flags ...string) []string {
		return append([]string{"init", servertest.StartNode(t).Address, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint}, flags...)
	}
	r.wantFailure("has moved to another store", restore()...)
	r.tamp("config", "set", "--store-endpoint", r.Settings.Store.Endpoint)
	r.tamp(restore()...)
}

func TestARestoreFromAStoreThatWasLeftCanBeAllowed(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("backup", "create")
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	r.tamp("init", servertest.StartNode(t).Address, "--restore", "latest", "--store-endpoint", r.Settings.Store.Endpoint, "--allow-missing")
}

func TestABackupInAMovesLastLookIsNotConfirmedInTheOldStoreAlone(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("backup", "create")
	other := r.otherStore()
	other.copyUnder("tamp/")
	made := make(chan string, 1)
	r.watchMove(func() {
		go func() {
			id, _ := run(r.ctx, "", "backup", "create")
			made <- strings.TrimSpace(id)
		}()
		r.await("its mark in the old store", func() bool { return len(r.backups()) == 2 && r.backups()[1].Complete() })
		r.awaitStamps(1)
	}, func() {})
	r.tamp(other.move...)
	if id := <-made; id != "" && !other.has("tamp/backups/"+id+"/") {
		t.Errorf("backup %s was confirmed, and the new store lacks it", id)
	}
}

// awaitStamps waits until shard 0 has put so many more stamps in the rig's store. It removes none during a move's last look.
func (r *rig) awaitStamps(n int) {
	folder := fmt.Sprintf("tamp/stamps/%016x/0/0", r.backups()[0].ID.Cluster)
	before := r.objectsUnder(folder)
	r.await("stamps", func() bool { return r.objectsUnder(folder) >= before+n })
}

func TestAStoreThatACopyLeftGetsItsNoteOnceTheNewOneIsAccepted(t *testing.T) {
	r := startCopy(t)
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	r.tamp("config", "set", "--accept-store")
	note := fmt.Sprintf("tamp/stamps/%016x/left-", r.backups()[0].ID.Cluster)
	r.await("the note", func() bool { return r.objectsUnder(note) > 0 })
	r.wantFailure("has moved to another store", "init", servertest.StartNode(t).Address, "--restore", "latest", "--store-endpoint", r.Settings.Store.Endpoint)
}
