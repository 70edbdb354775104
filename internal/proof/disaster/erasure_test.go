package disaster

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// awaitDeletion ends all backups and releases all imported files, as time and an operator would, until a table's deletions say something.
func (r *rig) awaitDeletion(table, text string) {
	r.await("the deletions to say "+text, func() bool {
		for _, id := range r.backups() {
			r.tamp("backup", "delete", id)
		}
		r.tamp("unneeded", "release", "--yes")
		return strings.Contains(r.tamp("table", "deletions", table), text)
	})
}

func (r *rig) deleteKey(table, key string) {
	r.tamp("table", "delete-rows", table, "--key", key, "--yes", "--wait")
}

// holdersOfKey returns the objects that have personalKey, as it is or in any zstd frame.
func (s *store) holdersOfKey() (paths []string) {
	const frameMagic = "\x28\xb5\x2f\xfd"
	for path, data := range s.contents("") {
		has := bytes.Contains(data, []byte(personalKey))
		for _, rest, found := bytes.Cut(data, []byte(frameMagic)); found && !has; _, rest, found = bytes.Cut(rest, []byte(frameMagic)) {
			frame, _ := zstd.NewReader(io.MultiReader(strings.NewReader(frameMagic), bytes.NewReader(rest)), zstd.WithDecoderConcurrency(1))
			plain, _ := io.ReadAll(frame) // A hash follows the frame.
			frame.Close()
			has = bytes.Contains(plain, []byte(personalKey))
		}
		if has {
			paths = append(paths, path)
		}
	}
	return paths
}

const personalKey = "zq8Xv1kLp0Wm7RtY3bNc@example.com"

// The key is in the link that commits its file, in the request, and in the chain of an earlier epoch.
func TestAnErasedKeyIsInNoObjectOfTheStore(t *testing.T) {
	r := start(t, threeNodes)
	for _, table := range r.createTables(4) {
		r.add(table, "other", 1)
	}
	r.add(r.createTable("t"), personalKey, 1)
	r.awaitShipped()
	r.restart()
	r.awaitShipped()
	must(t, r.AddWorkers(1))
	r.deleteKey("t", personalKey)
	r.awaitDeletion("t", "erased")
	if paths := r.store.holdersOfKey(); len(paths) > 0 {
		t.Errorf("the key is called erased, and is in %v", paths)
	}
}

func TestAnErasedKeyIsNotInTheChainOfTheTableThatItWasRestoredFrom(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	source, restored := tableIn(0), tableIn(1)
	r.add(r.createTable(source), personalKey, 1)
	r.tamp("backup", "create")
	r.tamp("table", "restore", source, "--backup", r.backups()[0], "--as", restored)
	r.tamp("table", "drop", source, "--yes")
	must(t, r.AddWorkers(1))
	r.tamp("resume", restored)
	r.deleteKey(restored, personalKey)
	r.awaitDeletion(restored, "erased")
	if paths := r.store.holdersOfKey(); len(paths) > 0 {
		t.Errorf("the key is called erased, and is in %v", paths)
	}
}

func TestRowsAreNotErasedInABucketThatWillNotSayWhetherItHasVersioning(t *testing.T) {
	r := start(t, oneNode)
	r.store.watch(func(request *http.Request) bool { return request.URL.Query().Has("versioning") })
	r.add(r.createTable("t"), "alice", 1)
	must(t, r.AddWorkers(1))
	r.deleteKey("t", "alice")
	r.awaitDeletion("t", "will not say")
	r.store.unblock()
	r.awaitDeletion("t", "erased")
}

func TestRowsAreNotErasedWhileACopyOfTheBucketKeepsAReleasedFile(t *testing.T) {
	const imported = "old/1.sst"
	r := start(t, oneNode)
	r.add(r.createTable("source"), "alice", 1)
	path := r.liveFiles("source")[0]
	copiedEarly := contents{imported: r.store.contents(path)[path]}
	r.store.put(copiedEarly)
	r.tamp("table", "create", "t")
	r.tamp("import", "--prefix", "old", "--table", "t")
	r.tamp("resume", "t")
	must(t, r.AddWorkers(1))
	r.deleteKey("t", "alice")
	r.awaitDeletion("t", "erased")
	other := r.store.copy()
	other.put(copiedEarly)
	r.tamp(other.move()...)
	r.awaitDeletion("t", fmt.Sprintf("%q, an imported file", imported))
	other.remove(imported)
	r.awaitDeletion("t", "erased")
}

// The copy is where the import of a Hive folder, into a table that is gone, would have left it.
func TestRowsAreNotErasedWhileAnUndoneImportsCopyHasThem(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("source"), "alice", 1)
	path := r.liveFiles("source")[0]
	root, _, _ := strings.Cut(path, "/")
	data, left := r.store.contents(path)[path], root+"-imports/9000/old/1.sst"
	r.store.put(contents{"old/1.sst": data, left: data, root + "-imports/9000/old/unrelated.sst": data})
	r.tamp("table", "create", "t")
	r.tamp("import", "--prefix", "old", "--table", "t")
	r.tamp("resume", "t")
	must(t, r.AddWorkers(1))
	r.deleteKey("t", "alice")
	r.awaitDeletion("t", fmt.Sprintf("%q, another import's copy", left))
	r.store.remove(left)
	r.awaitDeletion("t", "erased")
}

// The file is of the present epoch, so no count of earlier uploads has it.
func TestRowsAreNotErasedWhileACopyOfTheBucketKeepsAFileThatIsYetToBeSwept(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), personalKey, 1)
	r.awaitShipped()
	copiedEarly := r.store.contents("")
	must(t, r.AddWorkers(1))
	r.deleteKey("t", personalKey)
	r.awaitDeletion("t", "erased")
	other := r.store.copy()
	other.put(copiedEarly)
	r.tamp(other.move()...)
	r.awaitDeletion("t", "erased")
	if paths := other.holdersOfKey(); len(paths) > 0 {
		t.Errorf("the key is called erased, and is in %v", paths)
	}
}

func TestRowsAreNoLongerErasedOnceARollbackOfTheStoreIsNoticed(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), personalKey, 1)
	r.awaitShipped()
	earlier := r.store.contents("")
	must(t, r.AddWorkers(1))
	r.deleteKey("t", personalKey)
	r.awaitDeletion("t", "erased")
	r.store.rollBack(earlier)
	r.awaitDeletion("t", "--remove-uploads")
	r.await("the erasure", func() bool {
		_, _ = r.run("", "salvage", "--remove-uploads", "--yes") // It is refused until the shard has a turn again.
		for _, id := range r.backups() {
			r.tamp("backup", "delete", id)
		}
		return strings.Contains(r.tamp("table", "deletions", "t"), "erased")
	})
	if paths := r.store.holdersOfKey(); len(paths) > 0 {
		t.Errorf("the key is called erased, and is in %v", paths)
	}
}

// The store lease is long, so the idle leader would not look at the store for most of a minute.
func TestRowsAreNotCalledErasedJustAfterARollback(t *testing.T) {
	config := oneNode
	config.Settings = &tampv1.Settings{StoreLeaseMs: new(uint64(120_000))}
	r := start(t, config)
	r.add(r.createTable("t"), personalKey, 1)
	r.awaitShipped()
	earlier := r.store.contents("")
	must(t, r.AddWorkers(1))
	r.deleteKey("t", personalKey)
	r.awaitDeletion("t", "erased")
	r.awaitShipped()
	r.store.rollBack(earlier)
	// A shard that has noticed may refuse the call.
	if listed, _ := r.run("", "table", "deletions", "t"); strings.Contains(listed, "erased") {
		t.Errorf("the store has the key again, and the deletions are:\n%s", listed)
	}
}
