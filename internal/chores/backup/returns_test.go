package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
)

const formerStore = "may be the store that this cluster left"

// gate returns another address of a store, which refuses the requests that closed picks.
func (r *rig) gate(endpoint string, closed func(*http.Request) bool) string {
	return r.frontOf(endpoint, func(w http.ResponseWriter, req *http.Request) bool {
		refused := closed(req)
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	})
}

// keepOnlyFirstDisk makes the cluster's first backup, stops every member, and empties all but the first.
func (r *rig) keepOnlyFirstDisk() {
	r.tamp("backup", "create")
	r.await("the first member to know of the backup", func() bool {
		status, err := r.Client.NodeStatus(r.ctx, r.Nodes[0].Address)
		return err == nil && status.GetShards()[0].GetBackupUnixMs() != 0
	})
	must(r.t, r.Nodes[0].Stop())
	r.loseDisks()
}

// startOverridden returns a cluster that waits for an acceptance, as a rehearsal of an override does.
func startOverridden(t *testing.T) *rig {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	r.keepOnlyFirstDisk()
	must(t, r.override())
	r.awaitTrouble(r.Nodes[0].Address, func(trouble string) bool { return trouble == stamp.ErrOverridden.Error() })
	return r
}

func (r *rig) notes(kind string) string {
	return fmt.Sprintf("tamp/stamps/%016x/%s-", r.backups()[0].ID.Cluster, kind)
}

func moveUnchecked(endpoint string) []string {
	return []string{"config", "set", "--allow-missing", "--store-endpoint", endpoint}
}

func TestAnOverrideWhoseFoldersAreThenCopiedIsNotAllowedBack(t *testing.T) {
	r := startOverridden(t)
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	for i, node := range r.Nodes {
		r.await("the folder to be marked", func() bool {
			_, err := os.Stat(node.DataDir + "/home")
			return err == nil
		})
		must(t, node.Stop())
		must(t, os.RemoveAll(r.MarkerDir(i)))
		must(t, os.Mkdir(r.MarkerDir(i), 0o700))
		must(t, os.Rename(node.DataDir, node.DataDir+".original"))
		must(t, os.CopyFS(node.DataDir, os.DirFS(node.DataDir+".original")))
	}
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.awaitCopied()
	r.wantFailure("a copy of this cluster", moveUnchecked(r.Settings.Store.Endpoint)...)
}

func TestAnOverrideThatMovesBeforeItsFirstStampLeavesItsOwnNote(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	var overridden atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.gate(r.Settings.Store.Endpoint, func(req *http.Request) bool {
		return overridden.Load() && req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/0/0000")
	}))
	r.keepOnlyFirstDisk()
	overridden.Store(true)
	must(t, r.override())
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	r.await("the note", func() bool { return r.objectsUnder(r.notes("overridden")) > 0 })
}

// leaveAStoreThatIsDown moves the cluster to a second store, and from that to a third while it is down. It returns the second.
func (r *rig) leaveAStoreThatIsDown(down *atomic.Bool) otherStore {
	second, third := r.otherStore(), r.otherStore()
	second.copyUnder("tamp/")
	third.copyUnder("tamp/")
	r.tamp("config", "set", "--store-endpoint", r.gate(second.move[3], func(*http.Request) bool { return down.Load() }))
	down.Store(true)
	r.tamp(third.move...)
	return second
}

func TestAnOverrideIsNotAllowedBackToAStoreThatGotItsNoteLate(t *testing.T) {
	r := startOverridden(t)
	var down atomic.Bool
	left := r.leaveAStoreThatIsDown(&down)
	down.Store(false)
	r.await("the note", func() bool { return left.has(r.notes("left")) })
	r.wantFailure(formerStore, moveUnchecked(left.move[3])...)
}

func TestKnownBugAnOverrideIsAllowedBackToAStoreThatHasNoNote(t *testing.T) {
	r := startOverridden(t)
	left := r.leaveAStoreThatIsDown(new(atomic.Bool))
	var wrong error
	if _, err := run(r.ctx, "", moveUnchecked(left.move[3])...); err == nil {
		wrong = errors.New("an override that nobody has accepted takes a store that it left for its own")
	} else if !strings.Contains(err.Error(), formerStore) {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}

func TestKnownBugAfterAnOverrideAnEarlierMoveIsNotUndoneFromAStoreThatIsDown(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	other := r.otherStore()
	other.copyUnder("tamp/")
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.gate(other.move[3], func(*http.Request) bool { return down.Load() }))
	r.keepOnlyFirstDisk()
	must(t, r.override())
	r.awaitTrouble(r.Nodes[0].Address, func(trouble string) bool { return trouble == stamp.ErrOverridden.Error() })
	down.Store(true)
	_, err := run(r.ctx, "", moveUnchecked(r.Settings.Store.Endpoint)...)
	if err != nil && !strings.Contains(err.Error(), formerStore) {
		t.Fatal(err)
	}
	known.Bug(t, err)
}

func (r *rig) restoreLatest() []string {
	return []string{"init", servertest.StartNode(r.t).Address, "--restore", "latest", "--store-endpoint", r.Settings.Store.Endpoint}
}

func TestACopysRefusedMovesDoNotPassForArrivals(t *testing.T) {
	r := startCopy(t)
	alias := []string{"config", "set", "--store-endpoint", r.gate(r.Settings.Store.Endpoint, func(*http.Request) bool { return false })}
	r.wantFailure("may be the same store", alias...)
	r.wantFailure("may be the same store", slices.Concat(alias, []string{"--allow-missing"})...)
	if r.objectsUnder(r.notes("moved")) > 0 {
		t.Error("the store has the note of a move that was refused")
	}
}

func TestKnownBugAMoveBackThatFailsInItsLastLookPassesForAReturn(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("backup", "create")
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	r.await("the note", func() bool { return r.objectsUnder(r.notes("left")) > 0 })
	var noted atomic.Bool
	r.wantFailure("cannot", "config", "set", "--store-endpoint", r.gate(r.Settings.Store.Endpoint, func(req *http.Request) bool {
		if req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/moved-") {
			return noted.Swap(true)
		}
		return false
	}))
	var wrong error
	if _, err := run(r.ctx, "", r.restoreLatest()...); err == nil {
		wrong = errors.New("a restore went ahead from a store that the cluster has left")
	} else if !strings.Contains(err.Error(), "has moved to another store") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}

func TestKnownBugAnOverrideIsAllowedIntoTheStoreThatItsOriginalMovedTo(t *testing.T) {
	r := startOverridden(t)
	own, originals := r.otherStore(), r.otherStore()
	own.copyUnder("tamp/")
	originals.copyUnder("tamp/")
	r.tamp(own.move...)
	arrival := stamp.Records{Store: originals.Store, Root: "tamp", Cluster: r.backups()[0].ID.Cluster}
	must(t, arrival.NoteMove(r.ctx, 3, originals.move[3]))
	var wrong error
	if _, err := run(r.ctx, "", moveUnchecked(originals.move[3])...); err == nil {
		wrong = errors.New("an override that nobody has accepted takes a store that its original has moved to")
	} else if !strings.Contains(err.Error(), "a copy of this cluster") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}

func TestKnownBugARehearsalsMoveBackHidesItsOriginalsMove(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("backup", "create")
	rehearsal := stamp.Records{Store: r.store, Root: "tamp", Cluster: r.backups()[0].ID.Cluster}
	must(t, rehearsal.NoteMove(r.ctx, 3, r.Settings.Store.Endpoint))
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	var wrong error
	if _, err := run(r.ctx, "", r.restoreLatest()...); err == nil {
		wrong = errors.New("a restore went ahead from a store that the cluster has left")
	} else if !strings.Contains(err.Error(), "has moved to another store") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}
