package disaster

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// With four nodes, each lacks a replica of some shard.
func TestTheAPIRefusesAMoveToAStoreThatLacksAnything(t *testing.T) {
	r := start(t, local.Config{Nodes: 4, Shards: 4})
	other := newStore(t)
	move := &tampv1.Settings{Store: &tampv1.Store{Endpoint: other.endpoint}}
	wantRefusal := func(text string) {
		t.Helper()
		if _, err := r.Client.Configure(r.ctx, move); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || !strings.Contains(err.Error(), text) {
			t.Fatalf("got %v, want a refusal with %q", err, text)
		}
	}
	tables := r.createTables(12)
	for _, table := range tables {
		r.write(table, 1, 1)
	}
	id, files := r.tamp("backup", "create"), r.store.files()
	for _, path := range files {
		other.put(r.store.contents(path))
	}
	wantRefusal("lacks the backup " + id)
	other.put(r.store.contents("tamp/chain/"))
	for _, path := range files {
		other.remove(path)
		wantRefusal(path)
		other.put(r.store.contents(path))
	}
	_, err := r.Client.Configure(r.ctx, move)
	must(t, err)

	r.store.rollBack(nil)
	for _, table := range tables {
		r.wantRows(table, 1)
		r.wantRows(table, 1, "--backup", id)
	}
	r.wantDeleting(other)
	if written := r.store.paths("tamp/"); len(written) > 0 {
		t.Errorf("the old store was given %v", written)
	}
}

func TestAMoveIsRefusedIfABackupOrItsFilesAreLeftBehind(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"from a store that is up": nil, "from a store that is down": {"--old-store-gone"}} {
		t.Run(name, func(t *testing.T) {
			r := start(t, oneNode)
			r.write(r.createTable("t"), 1, 1)
			older, file := r.tamp("backup", "create"), r.store.files()[0]
			r.tamp("export", "--backup", older)
			r.tamp("table", "drop", "t", "--yes")
			other := r.store.copy()
			newest := r.tamp("backup", "create")
			other.remove(file)
			r.store.down.Store(flags != nil)
			r.wantFailure(file, other.move(flags...)...)
			other.put(r.store.contents(file))
			r.wantFailure("lacks the backup "+newest, other.move(flags...)...)
			other.remove(other.paths("tamp/chain/")...)
			r.wantFailure("lacks the backup "+older, other.move(flags...)...)
			other.put(r.store.contents("tamp/chain/"))
			r.tamp(other.move(flags...)...)
			r.wantRows("t", 1, "--backup", older)
		})
	}
}

func TestAMoveFromAStoreThatIsDownNeedsTheFilesOfAnExportSinceTheCopy(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	// The export is a restored cluster's.
	r.returnTo(nil)
	r.tamp(r.restore("latest", r.store)...)
	r.tamp("backup", "create")
	other := r.store.copy()
	r.write("t", 2, 2)
	written := r.export("t")[1]
	r.wantFailure(written, other.move()...)
	r.store.down.Store(true)
	r.wantFailure("--old-store-gone", other.move()...)
	r.wantFailure(written, other.move("--old-store-gone")...)
	other.put(r.store.contents(written))
	r.tamp(other.move("--old-store-gone")...)
	r.wantRefusedPut("was exported", "t", 3)
	r.wantRows("t", 2)
}

func TestAllowingMissingFilesGivesUpOnlyThose(t *testing.T) {
	r := start(t, oneNode)
	r.createTables(2)
	r.write("t0", 1, 1)
	r.write("t1", 1, 2)
	id, held := r.tamp("backup", "create"), r.liveFiles("t1")
	other := r.store.copy()
	other.remove(slices.Concat(r.liveFiles("t0"), other.paths("tamp/chain/"))...)
	links := r.store.contents("tamp/chain/")
	r.wantFailure("still has", other.move("--allow-missing")...)
	r.store.down.Store(true)
	r.tamp(other.move("--allow-missing", "--old-store-gone")...)
	r.merge("t1")
	r.wantDeleting(other)
	// The backup held its files meanwhile, and is whole once its links are copied too.
	other.wantFiles(held)
	other.put(links)
	r.wantRows("t1", 2, "--backup", id)
}

func TestAMoveIsNotRefusedForBackupsAndFilesThatComeAndGoMeanwhile(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, Settings: &tampv1.Settings{BackupsKept: 1}})
	r.write(r.createTable("t"), 1, 2)
	r.tamp("backup", "create")
	inputs, same := r.store.files(), r.store.alias()
	looking, changed := make(chan struct{}), make(chan struct{})
	var once sync.Once
	same.watch(func(req *http.Request) bool {
		if strings.Contains(req.URL.String(), ".sst") {
			once.Do(func() { close(looking); <-changed })
		}
		return false
	})
	moved := r.inBackground(same.move()...)
	<-looking
	r.merge("t")
	r.tamp("backup", "create")
	r.await("the inputs to be deleted", func() bool { return r.store.hasNone(inputs) })
	close(changed)
	must(t, moved())
	r.wantRows("t", 2)
}

// inBackground starts a command, and returns what waits for it.
func (o operator) inBackground(args ...string) (wait func() error) {
	ended := make(chan error, 1)
	go func() { _, err := o.run("", args...); ended <- err }()
	return func() error { return <-ended }
}

// holdSeal keeps the old store from taking a link, from the moment that the new one is last looked at.
func (r *rig) holdSeal(to *store) (release func()) {
	var held atomic.Bool
	to.watch(func(req *http.Request) bool {
		if req.Method == http.MethodPut && !held.Swap(true) {
			r.store.blockChain()
		}
		return false
	})
	return r.store.unblock
}

func TestWhatIsPromisedDuringAMoveIsInTheNewStore(t *testing.T) {
	r := start(t, oneNode)
	r.createTables(2)
	r.write("t0", 1, 1)
	r.createCredential("leaked")
	id := r.tamp("backup", "create")
	other := r.store.copy()
	looking, promised := make(chan struct{}), make(chan struct{})
	var once sync.Once
	other.watch(func(req *http.Request) bool {
		if strings.Contains(req.URL.String(), ".sst") {
			once.Do(func() { close(looking); <-promised })
		}
		return false
	})
	moved := r.inBackground(other.move()...)
	<-looking
	r.tamp("export", "--backup", id)
	r.export("t1")
	r.tamp("credential", "revoke", "leaked")
	close(promised)
	must(t, moved())

	r.store.down.Store(true)
	r.returnTo(nil)
	r.tamp(r.restore("latest", other, "--old-credentials", "keep")...)
	r.wantCredential("leaked", "revoked")
	r.wantRefusedPut("was exported", "t1", 1)
	r.wantFailure("export", "backup", "delete", id)
}

func TestABackupInAMovesLastLookIsNotConfirmedInTheOldStoreAlone(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.tamp("backup", "create")
	other := r.store.copy()
	// The check of the backups follows that of the files, and the last is made behind the fence.
	var made sync.Once
	var id string
	other.watch(func(req *http.Request) bool {
		if settings, _ := r.Client.Configure(r.ctx, nil); req.Method == http.MethodGet && settings.GetStoreFence()%2 == 1 {
			made.Do(func() { id, _ = r.run("", "backup", "create", "--timeout", "3s") })
		}
		return false
	})
	_, err := r.run("", other.move()...)
	made.Do(func() { t.Error("the new store was not looked at behind the fence") })
	if id != "" && err == nil {
		r.store.down.Store(true)
		r.wantRows("t", 1, "--backup", id)
	}
}

func TestAMoveEndsByItselfAfterACrash(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	other := r.store.copy()
	release := r.holdSeal(other)
	moved := r.inBackground(other.move()...)
	r.awaitPhase(chainstate.Sealed)
	r.wantRows("t", 1)
	own := r.takeDisks()
	release()
	r.boot(own)
	must(t, moved())
	r.write("t", 2, 2)
	r.wantDeleting(other)
	spare := r.spare()
	spare.wantFailure("has moved", spare.restore("latest", r.store)...)
}

func TestAMoveGoesOnWithoutAnOldStoreThatFailsBeforeItsSeal(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	other := r.store.copy()
	r.holdSeal(other)
	moved := r.inBackground(other.move()...)
	r.awaitPhase(chainstate.Sealed)
	r.wantFailure("has yet to end the last move", r.store.alias().move()...)
	r.tamp(other.move("--old-store-gone")...)
	_ = moved() // It may be refused as out of date.
	r.write("t", 2, 2)
	r.wantRows("t", 2)
}

func TestARestoreFinishesAMoveThatEndedAtItsSeal(t *testing.T) {
	r := start(t, oneNode)
	r.createCredential("leaked")
	r.awaitShipped()
	other := r.store.copy()
	r.tamp("credential", "revoke", "leaked")
	other.watch(func(req *http.Request) bool {
		return req.Method == http.MethodPut && strings.Contains(req.URL.Path, tampv1.FormatClusterID(r.Genesis.ClusterId)+"/0/")
	})
	r.inBackground(other.move()...) // It ends with the test.
	r.awaitPhase(chainstate.Arriving)
	r.takeDisks()
	other.unblock()
	spare := r.spare()
	spare.wantFailure("has moved", spare.restore("latest", r.store)...)
	spare.tamp(spare.restore("latest", r.store, "--moved-to", other.endpoint)...)
	spare.wantCredential("leaked", "revoked")
	r.store.down.Store(true)
	spare.tamp("backup", "create")
}

func TestARestoreIsRefusedAStoreThatItsClusterHasLeftUntilItReturns(t *testing.T) {
	r := start(t, oneNode)
	id, other := r.tamp("backup", "create"), r.store.copy()
	r.tamp(other.move()...)
	spare := r.spare()
	wantRefusal := func() {
		t.Helper()
		for _, from := range []string{id, "latest"} {
			spare.wantFailure("has moved", spare.restore(from, r.store)...)
			spare.wantFailure("has moved", spare.restore(from, r.store, "--allow-missing")...)
		}
	}
	wantRefusal()

	// A move back that is refused does not pass for a return.
	r.write(r.createTable("t"), 1, 1)
	r.wantFailure("lacks files", r.store.move()...)
	wantRefusal()
	r.store.put(other.contents(other.files()[0]))
	r.store.blockChain()
	r.wantFailure("nothing was changed", r.store.move()...)
	r.store.unblock()
	wantRefusal()

	r.tamp(r.store.move()...)
	r.takeDisks()
	spare.wantFailure("has moved", spare.restore("latest", other)...)
	spare.tamp(spare.restore("latest", r.store)...)
	spare.wantRows("t", 1)
}

func TestARestoreFromAStoreThatWasLeftCanBeAllowed(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.tamp(r.store.copy().move()...)
	r.returnTo(nil)
	r.tamp(r.restore("latest", r.store, "--old-store-gone")...)
	r.wantRows("t", 1)
	r.wantDeleting(r.store)
}

func TestAnImageFromBeforeAMoveDoesNotServeFromTheOldStore(t *testing.T) {
	t.Parallel()
	for _, down := range []bool{false, true} {
		t.Run(fmt.Sprint("down at the move: ", down), func(t *testing.T) {
			r := start(t, oneNode)
			r.write(r.createTable("t"), 1, 1)
			r.awaitShipped()
			own := r.takeDisks()
			image, other := r.imageOf(own), r.store.copy()
			r.store.down.Store(down)
			r.boot(own)
			if down {
				r.tamp(other.move("--old-store-gone")...)
				r.store.down.Store(false)
				r.awaitNote(r.store)
			} else {
				r.tamp("backup", "create")
				other.put(r.store.contents("tamp/"))
				r.tamp(other.move()...)
			}
			r.write("t", 2, 2)
			r.awaitShipped()
			unchanged := r.store.unchanged()
			r.returnTo(image)
			r.awaitPhase(chainstate.Lost, chainstate.AwaitingTakeover)
			r.wantFailure("has moved", takeover()...)
			unchanged()
			r.tamp(takeover("--moved-to", other.endpoint)...)
			r.wantRows("t", 2)
		})
	}
}

func TestAClusterThatGoesOnIsNotStoppedByItsOwnNote(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.tamp(r.store.alias().move("--old-store-gone")...)
	r.awaitNote(r.store)
	r.restart()
	r.returnTo(nil)
	r.tamp(r.restore("latest", r.store)...)
	r.wantRows("t", 1)
}

func TestAMoveOfManyShardsBetweenSlowStoresEndsWithinItsFence(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 64})
	r.tamp("backup", "create")
	slow := r.store.alias()
	for _, s := range []*store{r.store, slow} {
		s.watch(func(req *http.Request) bool {
			if req.URL.Query().Has("prefix") {
				time.Sleep(400 * time.Millisecond)
			}
			return false
		})
	}
	r.tamp(slow.move()...)
}

func TestATablesRestoreThatMeetsAMoveEndsInTheNewStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, Settings: &tampv1.Settings{BackupsKept: 1}})
	r.write(r.createTable("t"), 1, 1)
	id, other := r.tamp("backup", "create"), r.store.copy()
	r.tamp("table", "drop", "t", "--yes")
	var once sync.Once
	restored := make(chan func() error, 1)
	other.watch(func(*http.Request) bool {
		if settings, _ := r.Client.Configure(r.ctx, nil); settings.GetStoreFence()%2 == 1 {
			once.Do(func() {
				restored <- r.inBackground("table", "restore", "t", "--backup", id, "--as", "past")
				time.Sleep(time.Second)
			})
		}
		return false
	})
	r.tamp(other.move()...)
	must(t, (<-restored)())
	r.store.down.Store(true)
	r.wantRows("past", 1)
}

func TestAMoveLeavesNoUploadBehindThatWaitsForASalvage(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	saved := r.store.files()
	r.loseTo(func() { r.write("t", 2, 2) }, func() {})
	r.tamp("backup", "create")
	other := r.store.copy()
	uploads := slices.DeleteFunc(other.files(), func(path string) bool { return slices.Contains(saved, path) })
	other.remove(uploads...)
	r.wantFailure("lacks files", other.move()...)
	r.tamp("salvage")
	r.wantRows("t", 2)
}
