package disaster

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// leaveBehind stops a member once it has all that is committed.
func (r *rig) leaveBehind(member int) {
	r.t.Helper()
	r.tamp("backup", "create")
	_, err := servertest.Dial(r.t, r.Nodes[member].Address).Status(r.ctx, &tampv1.StatusRequest{CurrentSettings: true})
	must(r.t, err)
	r.tamp("node", "ok-to-stop", r.Nodes[member].Name, "--wait", "1m")
	must(r.t, r.Nodes[member].Stop())
	r.addresses = slices.Concat(r.Addresses()[member+1:], r.Addresses()[:member+1])
}

// loseMembers empties the disks of two of a shard's three members, and starts all three.
func (r *rig) loseMembers(first int) {
	r.t.Helper()
	for _, node := range r.Nodes[first+1 : first+3] {
		node.Kill()
		must(r.t, os.RemoveAll(node.DataDir))
	}
	for _, node := range r.Nodes[first : first+3] {
		must(r.t, node.Start(r.ctx))
	}
}

func TestAnOverrideFromAStaleDiskGoesOnFromTheStore(t *testing.T) {
	r := start(t, threeNodes)
	r.createTables(2)
	r.createCredential("leaked")
	r.createCredential("good")
	r.write("t0", 1, 1)
	r.leaveBehind(0)
	// The survivor is older than a backup, an export and a revocation, and names files that are deleted.
	r.write("t0", 2, 3)
	r.write("t1", 1, 1)
	stale := r.liveFiles("t0")
	r.merge("t0")
	r.tamp("config", "set", "--backups-kept", "1")
	id, exported := r.tamp("backup", "create"), r.export("t1")
	r.await("the inputs to be deleted", func() bool { return r.store.hasNone(stale) })
	r.tamp("credential", "revoke", "leaked")
	r.loseMembers(0)

	must(t, r.override())
	r.wantRows("t0", 3)
	r.wantRows("t0", 3, "--backup", id)
	r.wantRefusedPut("was exported", "t1", 2)
	r.wantCredential("leaked", "revoked")
	r.wantCredential("good", "suspended")
	r.tamp("resume", "--all", "--deleting")
	r.wantDeleting(r.store)
	r.store.wantFiles(exported)
	if backups := r.tamp("backup", "list"); !strings.Contains(backups, id) {
		t.Errorf("the backup has expired before the recovery was finished:\n%s", backups)
	}
	r.recover([]string{"--finish"})
	r.await("the backup to expire", func() bool { return !strings.Contains(r.tamp("backup", "list"), id) })
}

func TestAnOverrideKeepsCommitsThatOnlyItsDiskHas(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.store.blockChain()
	must(t, r.Nodes[1].Stop()) // So the first member has every commit.
	r.write("t", 2, 3)
	survivor := r.takeDisks()[:1]
	r.store.unblock()
	r.boot(survivor)
	must(t, r.override())
	r.wantRows("t", 3)
	r.write("t", 4, 4)
}

func TestAnOverrideIsRefusedWhileTheClusterRunsElsewhere(t *testing.T) {
	r := start(t, atEase(threeNodes))
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	survivor, elsewhere := r.takeDisks()[:1], r.spare()
	elsewhere.tamp(elsewhere.restore("latest", r.store)...)
	r.boot(survivor)
	r.wantRefusedOverride("nothing was changed, because another cluster is still running")
	elsewhere.write("t", 2, 2)
	elsewhere.tamp("backup", "create")
}

// Shard 0 is on the first three members, and shard 1 on the others.
var sixNodes = local.Config{Nodes: 6, Shards: 2}

func TestAnOverrideOfAnotherShardThanTheFirstIsCheckedAlike(t *testing.T) {
	r := start(t, sixNodes)
	first, second := r.createTable(tableIn(0)), r.createTable(tableIn(1))
	r.write(second, 1, 1)
	r.leaveBehind(3)
	r.write(second, 2, 2)
	other := r.store.copy()
	r.tamp(other.move()...)
	r.write(second, 3, 3)
	r.tamp("backup", "create")
	r.loseMembers(3)
	overrideSecond := []string{"node", "override", r.Nodes[4].Address, "--accept-data-loss"}

	// Out of its reach, shard 0 cannot tell it of the move, and runs on.
	for _, node := range r.Nodes[:3] {
		node.Pause()
	}
	r.await("the refusal", func() bool {
		_, err := r.run("", overrideSecond...)
		if err == nil {
			t.Fatal("the override went on from before the move")
		}
		return strings.Contains(err.Error(), "has moved")
	})
	for _, node := range r.Nodes[:3] {
		node.Resume()
	}
	r.write(first, 1, 1)
	r.await("the override", func() bool { _, err := r.run("", overrideSecond...); return err == nil })
	r.wantRows(second, 3)
	if shown := r.tamp("table", "show", first); strings.Contains(strings.ToLower(shown), "paused") {
		t.Errorf("the other shard's table is:\n%s", shown)
	}
}

func TestAnOverriddenShardLearnsOfAMoveThatLeftNoSealFromAnother(t *testing.T) {
	r := start(t, sixNodes)
	table := r.createTable(tableIn(0))
	r.leaveBehind(0)
	r.tamp("backup", "create") // The old store's head is now beyond the survivor.
	other := r.store.copy()
	r.store.down.Store(true)
	r.tamp(other.move("--old-store-gone")...)
	r.export(table)
	for _, node := range r.Nodes[1:3] {
		node.Kill()
	}
	r.store.down.Store(false)
	r.loseMembers(0)
	must(t, r.override())
	r.wantRefusedPut("was exported", table, 1)
}

func TestAnOverrideFromBeforeAMoveAsksForTheNewStore(t *testing.T) {
	r := start(t, threeNodes)
	r.createTables(2)
	r.leaveBehind(0)
	other := r.store.copy()
	r.tamp(other.move()...)
	r.write("t0", 1, 1)
	r.export("t1")
	r.loseMembers(0)
	unchanged := r.store.unchanged()
	r.wantRefusedOverride("has moved from " + r.store.endpoint + " to another store, " + other.endpoint)
	must(t, r.override("--moved-to", other.endpoint))
	r.wantRows("t0", 1)
	r.wantRefusedPut("was exported", "t1", 1)
	r.wantDeleting(other)
	unchanged()
}

func TestAStoreThatWasDownAtAMoveLearnsOfItLater(t *testing.T) {
	r := start(t, threeNodes)
	r.leaveBehind(0)
	other := r.store.copy()
	r.store.down.Store(true)
	r.tamp(other.move("--old-store-gone")...)
	r.store.down.Store(false)
	r.awaitNote(r.store)
	r.loseMembers(0)
	r.wantRefusedOverride("has moved")
	spare := r.spare()
	spare.wantFailure("has moved", spare.restore("latest", r.store)...)
}

func (r *rig) awaitNote(s *store) {
	r.await("the note", func() bool {
		return len(s.paths("tamp/chain/"+tampv1.FormatClusterID(r.Genesis.ClusterId)+"/left/")) > 0
	})
}

func TestAnOverrideBesideAnEmptyStoreWaitsForTheRightOne(t *testing.T) {
	r := start(t, threeNodes)
	r.createTables(2)
	r.write("t0", 1, 1)
	r.leaveBehind(0)
	r.export("t1")
	r.loseMembers(0)
	r.store.down.Store(true)
	r.wantRefusedOverride("nothing was changed, because cannot look in")
	right := r.store.contents("tamp/")
	r.store.rollBack(nil)
	r.store.down.Store(false)
	r.wantRefusedOverride("--allow-missing")
	time.Sleep(aWhile)
	if written := r.store.paths("tamp/"); len(written) > 0 {
		t.Errorf("the wrong store was given %v", written)
	}
	r.awaitPhase(chainstate.AwaitingTakeover)
	r.store.rollBack(right)
	r.tamp(takeover()...)
	r.wantRows("t0", 1)
	r.wantRefusedPut("was exported", "t1", 1)
}

func TestAnOverrideBesideAnEmptyStoreWaitsThoughItsTablesHaveNoFiles(t *testing.T) {
	r := start(t, threeNodes)
	r.createCredential("leaked")
	r.leaveBehind(0)
	r.tamp("credential", "revoke", "leaked")
	r.loseMembers(0)
	right := r.store.contents("tamp/")
	r.store.rollBack(nil)
	r.wantRefusedOverride("--allow-missing")
	r.store.rollBack(right)
	r.tamp(takeover()...)
	r.wantCredential("leaked", "revoked")
}

func TestMembersThatReturnAfterAnOverrideDeleteNoneOfItsFiles(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 2)
	r.awaitShipped()
	old := r.takeDisks()
	r.boot(r.copyOf(old[:1]))
	must(t, r.override())
	r.write("t", 3, 3)
	r.awaitShipped()
	overridden, files := r.takeDisks(), r.store.files()

	r.boot(old)
	must(t, r.AddWorkers(1))
	r.awaitPhase(chainstate.Lost)
	time.Sleep(aWhile)
	r.store.wantFiles(files)
	r.Workers[0].Kill()
	r.takeDisks()
	r.boot(overridden)
	r.tamp("resume", "--all", "--deleting")
	r.wantRows("t", 3)
	r.wantDeleting(r.store)
}

func TestAnOriginalGetsItsTablesBackFromAnOverrideThatWasRehearsedOnItsStore(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 2)
	id := r.tamp("backup", "create")
	r.write("t", 3, 3)
	r.awaitShipped()
	original, files := r.takeDisks(), r.store.files()
	r.boot(r.copyOf(original[:1]))
	must(t, r.override())
	r.tamp("resume", "--all", "--deleting")
	r.merge("t")
	r.wantDeleting(r.store)
	r.takeDisks()

	r.store.wantFiles(files)
	r.boot(original)
	r.awaitPhase(chainstate.Lost)
	r.tamp(takeover()...)
	r.wantRows("t", 3)
	r.wantRows("t", 2, "--backup", id)
}

func TestAnOverrideOfACopyThatHasRunTakesWrites(t *testing.T) {
	r := start(t, threeNodes)
	r.createTable("t")
	r.awaitShipped()
	r.boot(r.copyOf(r.takeDisks()))
	r.awaitPhase(chainstate.Copy)
	for sequence := range uint64(2) {
		r.boot(r.takeDisks()[:1])
		must(t, r.override())
		r.write("t", sequence+1, sequence+1)
		r.tamp("backup", "create")
	}
	r.wantRows("t", 2)
}

func TestAnOverrideUndoesAMoveToAStoreThatIsDown(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 1)
	other := r.store.copy()
	r.tamp(other.move()...)
	r.leaveBehind(0)
	r.loseMembers(0)
	must(t, r.override())
	other.down.Store(true)
	r.tamp(r.store.move("--old-store-gone", "--allow-missing")...)
	r.write("t", 2, 2)
	r.wantRows("t", 2)
}

func TestADeleteThatLandsAfterAnOverrideLosesNothing(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 1, Settings: &tampv1.Settings{BackupsKept: 1}})
	r.write(r.createTable("t"), 1, 2)
	r.leaveBehind(0) // Its disk has the inputs as live files.
	inputs := r.liveFiles("t")
	var asked atomic.Bool
	r.store.watch(func(req *http.Request) bool {
		deletes := req.URL.Query().Has("delete") || req.Method == http.MethodDelete
		asked.CompareAndSwap(false, deletes)
		return deletes
	})
	r.merge("t")
	r.tamp("backup", "create")
	r.await("the inputs to be held", func() bool {
		table, err := r.Client.GetTable(r.ctx, "t")
		return err == nil && table.HeldFiles+table.GarbageFiles > 0 && asked.Load()
	})
	r.loseMembers(0)
	must(t, r.override())
	r.store.remove(inputs...)
	r.wantRows("t", 2)
}

func TestKnownBugAnOverrideGoesBackToAStoreThatReturnsAfterTheLoss(t *testing.T) {
	r := start(t, threeNodes)
	r.createCredential("leaked")
	r.leaveBehind(0)
	other := r.store.copy()
	r.store.down.Store(true)
	r.tamp(other.move("--old-store-gone")...)
	r.tamp("credential", "revoke", "leaked")
	r.loseMembers(0)
	r.store.down.Store(false)
	var wrong error
	if err := r.override(); err == nil {
		r.wantCredential("leaked", "suspended")
		wrong = errors.New("the override went on from before the move, and so without the new store's revocations")
	} else if !strings.Contains(err.Error(), "has moved") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}
