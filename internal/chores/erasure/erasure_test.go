package erasure_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type step struct {
	name string
	do   func(*world)
}

func (w *world) copiesFolder() string {
	return rules.ImportCopies("tamp", catalog.TableID(w.Table("t").Info().Id))
}

func (w *world) importCopyOf(original string) {
	w.put(original)
	w.importFile(w.copiesFolder() + original)
}

// load returns the folder of an engine's own files.
func (w *world) load() string {
	w.alter(&tampv1.AlterTableRequest{Iceberg: &tampv1.IcebergChange{KeepMs: 60_000}})
	w.alter(&tampv1.AlterTableRequest{Iceberg: &tampv1.IcebergChange{Checked: w.Table("t").Info().Spec.Iceberg.Unchecked}})
	return w.Table("t").Do(&wire.Command{Op: &wire.Command_BeginEdition{BeginEdition: &tampv1.BeginEditionRequest{Table: "t"}}}).Edition.Folder
}

func (w *world) createTable(restoredFrom uint64) {
	spec := &tampv1.TableSpec{Name: "t"}
	if restoredFrom != 0 {
		spec.Restoring = fmt.Sprint(rules.RestorerPrefix, "2027-01-01T00:00:00Z ", restoredFrom)
	}
	w.create(spec)
	if restoredFrom != 0 {
		w.alter(&tampv1.AlterTableRequest{Restored: true})
	}
}

// beginnings create the table.
var beginnings = []step{
	{"an empty table", func(w *world) { w.createTable(0) }},
	{"an import in place", func(w *world) { w.createTable(0); w.importFile("old/a") }},
	{"imports from two top folders", func(w *world) { w.createTable(0); w.importCopyOf("2025/a"); w.importCopyOf("2026/a") }},
	{"an import from a folder with the value in its name", func(w *world) { w.createTable(0); w.importCopyOf("old/of-" + secret + "/a") }},
	{"an interrupted import", func(w *world) {
		w.createTable(0)
		w.put(rules.WithTry(w.copiesFolder(), w.copiesFolder()+"old/a", 1))
	}},
	{"a namesake that an import was copying for", func(w *world) {
		w.createTable(0)
		w.put(w.copiesFolder() + "old/a")
		w.ingest(w.Table("t"))
		w.Table("t").Drop()
		w.createTable(0)
	}},
}

// plants each leave the value somewhere.
var plants = []step{
	{"a commit", func(w *world) { w.ingest(w.Table("t")) }},
	{"a dead writer's upload", func(w *world) {
		lease := w.Table("t").Do(w.Table("t").BeginIngest())
		w.put(prefixOf(lease) + "f")
		w.slow = append(w.slow, func() { w.Table("t").Ask(release(lease)) })
	}},
	{"an upload in parts", func(w *world) {
		lease := w.Table("t").Do(w.Table("t").BeginIngest())
		w.Store.BeginUpload(prefixOf(lease) + "f")
		w.slow = append(w.slow, func() { w.Table("t").Ask(release(lease)) })
	}},
	{"a writer that has yet to upload", func(w *world) {
		t := w.Table("t")
		lease := t.Do(t.BeginIngest())
		finish := func() { w.put(prefixOf(lease) + "f"); w.Table("t").Ask(release(lease)) }
		w.slow = append(w.slow, finish)
	}},
	{"an engine's refused append", func(w *world) { w.put(w.load() + "data/a.parquet") }},
	{"an engine's upload in parts", func(w *world) { w.Store.BeginUpload(w.load() + "data/a.parquet") }},
	{"a cancelled request", func(w *world) {
		w.ingest(w.Table("t"))
		cancel := &tampv1.CancelDeletionRequest{Table: "t", Request: w.request("the keys bob and " + secret)}
		w.Table("t").Do(&wire.Command{Op: &wire.Command_CancelDeletion{CancelDeletion: cancel}})
	}},
}

// afterRecovery lets the writers that it has cut off end, once the cluster has counted their uploads.
func (w *world) afterRecovery() {
	time.Sleep(20 * time.Second)
	w.finishSlowWriters()
}

var faults = []step{
	{"no fault", func(*world) {}},
	{"a lost disk", func(w *world) { w.Replace(w.Leader(w.Table("t").Shard)); time.Sleep(10 * time.Second) }},
	{"a power cut", func(w *world) {
		image := w.Image()
		w.Stop()
		w.Cluster = image.Start(w.T)
		w.afterRecovery()
	}},
	{"a restore", func(w *world) {
		time.Sleep(10 * time.Second)
		var chain uint64
		w.Look(0, func(c *catalog.Reader) { chain = backup.ChainOf(w.Genesis, c) })
		w.Stop()
		w.Cluster = w.Restore(fmt.Sprintf("%016x-latest", chain), &tampv1.TakeoverRequest{})
		w.alter(&tampv1.AlterTableRequest{DeletingPaused: new(false)})
		w.Table("t").ResumeDropped()
		w.afterRecovery()
	}},
}

func tryErasure(t *testing.T, steps ...step) {
	var names []string
	for _, s := range steps {
		names = append(names, s.name)
	}
	t.Run(strings.Join(names, ", "), func(t *testing.T) {
		t.Parallel()
		inWorld(t, func(w *world) {
			for _, s := range steps {
				s.do(w)
			}
			w.deleteSecret()
			w.wantErased()
		})
	})
}

func TestErasedComesAndIsTrueWhereverTheValueWasLeft(t *testing.T) {
	for _, beginning := range beginnings {
		tryErasure(t, beginning, plants[0])
	}
	for _, plant := range plants {
		for _, fault := range faults {
			tryErasure(t, beginnings[0], plant, fault)
		}
	}
}

func TestErasedComesAndIsTrueAfterRandomHistories(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from []step) step { return from[random.IntN(len(from))] }
		tryErasure(t, pick(beginnings), pick(plants), pick(plants), pick(faults), pick(plants), pick(faults), pick(plants))
	}
}

func TestASourceThatIsDroppedAfterAnErasureIsPurgedToo(t *testing.T) {
	inWorld(t, func(w *world) {
		source := w.Table("source")
		for source.Shard == w.Table("t").Shard {
			source = w.Table(source.Name + "x")
		}
		w.ingest(w.create(&tampv1.TableSpec{Name: source.Name}))
		w.createTable(source.Info().Id)
		w.ingest(w.Table("t"))
		w.deleteSecret()
		for began := time.Now(); !w.isErased(); time.Sleep(time.Second) {
			if time.Since(began) > 10*time.Minute {
				w.Fatalf("while its source exists, the deletion is %v", w.deletion())
			}
		}
		source.Drop()
		w.wantErased()
	})
}

func TestErasedStaysThroughWhatHasNothingToDoWithItsRows(t *testing.T) {
	inWorld(t, func(w *world) {
		w.createTable(0)
		t, other := w.Table("t"), &tampv1.Run{Window: 1, Files: []*tampv1.File{{Path: "old/b", Bytes: 1, Rows: 1, MinKey: []byte("b"), MaxKey: []byte("b")}}}
		w.Store.Edit(func(d onebox.Disk) { d["old/b"] = []byte("b") })
		t.Do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: t.Info().Id, Runs: []*tampv1.Run{other}}}})
		w.ingest(t)
		w.request("the key " + secret)
		w.alter(&tampv1.AlterTableRequest{Drop: &tampv1.Cells{MaxWindow: new(int64(0))}})
		w.wantErased()

		// An imported file leaves the table, and a writer vanishes during an outage of the store.
		w.alter(&tampv1.AlterTableRequest{Drop: &tampv1.Cells{}})
		upload := t.Upload(t.Do(t.BeginIngest()), 1)
		w.Store.Before(func(onebox.Request) error { return onebox.ErrDown })
		time.Sleep(12 * time.Second)
		t.Ask(upload.Release)
		w.Store.Before(nil)
		for range 120 {
			if time.Sleep(time.Second); !w.isErased() {
				w.Fatalf("the deletion is now %v", w.deletion())
			}
		}
	})
}

func TestAnOldFileThatIsCopiedBackIsFoundWithinADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &skippingClock{}
		w := newWorld(t, clock)
		w.createTable(0)
		w.ingest(w.Table("t"))
		var old []string
		w.Look(w.Table("t").Shard, func(c *catalog.Reader) { old = slices.Collect(c.Table("t").Image().Known) })
		faults[3].do(w) // No sweep takes a file from before a restore.
		w.deleteSecret()
		w.wantErased()
		w.put(old[0])
		clock.skipped.Store(int64(24 * time.Hour))
		if time.Sleep(time.Minute); !strings.Contains(w.deletion().KeptBy, old[0]) {
			w.Fatalf("with %s back, the deletion is %v", old[0], w.deletion())
		}
		w.wantErased()
	})
}

func TestAnOldFileThatIsCopiedBackOutsideTheTablesFolderIsFoundWithinADay(t *testing.T) {
	cases := map[string]func(*world) (old string){
		"an imported file": func(w *world) string { w.createTable(0); w.importFile("old/a"); return "old/a" },
		"an import's copy": func(w *world) string {
			w.createTable(0)
			w.importCopyOf("old/a")
			return w.copiesFolder() + "old/a"
		},
		"a dropped source's import": func(w *world) string {
			w.createTable(0)
			w.importFile("old/a")
			source := w.Table("t").Info().Id
			w.alter(&tampv1.AlterTableRequest{Drop: &tampv1.Cells{}})
			time.Sleep(2 * time.Minute)
			w.obey("tamp unneeded")
			w.Table("t").Drop()
			w.createTable(source)
			w.ingest(w.Table("t"))
			return "old/a"
		},
		"a dropped namesake's copy": func(w *world) string {
			w.createTable(0)
			old := w.copiesFolder() + "old/a"
			w.ingest(w.Table("t"))
			w.Table("t").Drop()
			w.createTable(0)
			return old
		},
	}
	for name, begin := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				clock := &skippingClock{}
				w := newWorld(t, clock)
				old := begin(w)
				w.deleteSecret()
				w.wantErased()
				w.put(old)
				clock.skipped.Store(int64(24 * time.Hour))
				if time.Sleep(time.Minute); !strings.Contains(w.deletion().KeptBy, old) {
					w.Fatalf("with %s back, the deletion is %v", old, w.deletion())
				}
				w.wantErased()
			})
		})
	}
}

func TestKnownBugAnOriginalThatIsCopiedBackIsNotNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &skippingClock{}
		w := newWorld(t, clock)
		w.createTable(0)
		w.importCopyOf("old/a")
		w.deleteSecret()
		w.wantErased()
		w.put("old/a")
		clock.skipped.Store(int64(24 * time.Hour))
		var wrong error
		if time.Sleep(time.Minute); w.isErased() {
			wrong = errors.New("the deletion is called erased while an original has its rows again")
		}
		known.Bug(t, wrong)
	})
}

// A skippingClock is the chores' time of day, which a test can put forward.
type skippingClock struct {
	chores.Machine
	skipped atomic.Int64
}

func (c *skippingClock) Now() time.Time { return time.Now().Add(time.Duration(c.skipped.Load())) }

func TestADeletionThatFindsNoRowsLeavesNoRequestInTheStore(t *testing.T) {
	tryErasure(t, beginnings[0])
}

func TestOldVersionsHoldADeletionUntilTheyExpire(t *testing.T) {
	inWorld(t, func(w *world) {
		w.Store.ExpireVersions()
		w.createTable(0)
		w.ingest(w.Table("t"))
		w.deleteSecret()
		if time.Sleep(5 * time.Minute); !strings.Contains(w.deletion().KeptBy, "old versions") {
			w.Fatalf("with its old versions, the deletion is %v", w.deletion())
		}
		w.Store.ExpireVersions()
		w.wantErased()
	})
}

func TestTheOriginalsOfADroppedSourcesImportHoldADeletion(t *testing.T) {
	inWorld(t, func(w *world) {
		source := w.Table("source")
		for source.Shard == w.Table("t").Shard {
			source = w.Table(source.Name + "x")
		}
		id := w.create(&tampv1.TableSpec{Name: source.Name}).Info().Id
		copied := rules.ImportCopies("tamp", catalog.TableID(id)) + "old/z"
		w.put("old/z")
		w.put(copied)
		w.Store.Edit(func(d onebox.Disk) {
			for i := range 1500 {
				d[fmt.Sprint("old/unrelated-", i)] = []byte("x")
			}
		})
		source.Do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: source.Name, Id: id, Runs: []*tampv1.Run{fileWithSecret(copied)}}}})
		w.createTable(id)
		w.ingest(w.Table("t"))
		source.Drop()
		time.Sleep(time.Minute)
		source.Do(&wire.Command{Op: &wire.Command_ReleaseUnneeded{ReleaseUnneeded: &tampv1.ReleaseUnneededRequest{Id: id, Through: 1}}})
		time.Sleep(3 * time.Minute)
		w.Look(source.Shard, func(c *catalog.Reader) {
			if c.TableByID(catalog.TableID(id)) != nil {
				w.Error("the source is not yet forgotten")
			}
		})
		w.deleteSecret()
		if w.wantErased(); len(w.Store.Paths("old/")) != 1500 {
			w.Error("the deletion has named an unrelated object")
		}
	})
}

// The pack is in the store again, as its old version is in a bucket with versioning.
func TestADroppedSourcesPackHoldsADeletion(t *testing.T) {
	for _, rest := range []time.Duration{0, 3 * time.Minute} {
		inWorld(t, func(w *world) {
			source := w.Table("source")
			for source.Shard == w.Table("t").Shard {
				source = w.Table(source.Name + "x")
			}
			w.createTable(w.create(&tampv1.TableSpec{Name: source.Name, Packs: tampv1.Packs_PACKS_ON}).Info().Id)
			lease := source.Do(source.BeginIngest())
			source.Do(release(lease))
			source.Drop()
			time.Sleep(rest)
			token := lease.Lease.Token
			pack := packname.Pack{Incarnation: token.Incarnation, Shard: source.Shard, First: token.Counter, Last: token.Counter, Files: 1, Bytes: 1}.Path("tamp")
			w.put(pack)
			expires := time.Now().Add(5 * time.Minute)
			w.Store.Before(func(r onebox.Request) error {
				if r == (onebox.Request{Verb: "DELETE", Path: pack}) && time.Now().Before(expires) {
					return onebox.ErrDown
				}
				return nil
			})
			w.deleteSecret()
			w.wantErased()
		})
	}
}
