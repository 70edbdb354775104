package collector

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Long enough for every chore to have run several times.
const settle = 5 * time.Minute

func TestTheDelayCountsFromRemovalNotFromUpload(t *testing.T) {
	inWorld(t, func(w *world) {
		inputs := w.ingest("t", 10)
		time.Sleep(settle)
		output := w.merge("t")
		time.Sleep(deleteDelay)
		w.wantObjects(append(inputs, output)...)
		time.Sleep(2 * time.Second)
		w.wantObjects(output)
		w.wantGarbage("t", 0, 0)
	})
}

func TestAPinKeepsWhatItMayHaveListed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 3)
		first := w.merge("t")
		pinned := append(w.ingest("t", 3), first)
		pin := heldOf(w.apply(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}}))
		second := w.merge("t")
		time.Sleep(settle)
		w.wantObjects(append(pinned, second)...)
		w.release(pin)
		time.Sleep(time.Second)
		w.wantObjects(second)
	})
}

func TestInputsStayUntilTheirOutputIsSound(t *testing.T) {
	inWorld(t, func(w *world) {
		inputs := w.ingest("t", 4)
		output := w.merge("t")
		w.with(func() { delete(w.objects, output) })
		time.Sleep(settle)
		w.wantObjects(inputs...)
		w.wantGarbage("t", 4, 4)

		w.with(func() { w.objects[output] = 99 })
		time.Sleep(settle)
		w.wantObjects(append(inputs, output)...)

		w.with(func() { w.objects[output], w.damaged = 100, output })
		time.Sleep(2 * heldRest)
		w.wantObjects(append(inputs, output)...)

		w.with(func() { w.damaged = "" })
		time.Sleep(heldRest + time.Second)
		w.wantObjects(output)
		w.wantGarbage("t", 0, 0)
	})
}

func TestAnOutputThatWasMergedInTurnNeedNotExist(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 2)
		first := w.merge("t")
		w.ingest("t", 2)
		second := w.merge("t")
		w.with(func() { delete(w.objects, first) })
		time.Sleep(2 * deleteDelay)
		w.wantObjects(second)
	})
}

func TestAFileThatCannotBeDeletedHoldsUpNothingElse(t *testing.T) {
	inWorld(t, func(w *world) {
		stuck := w.ingest("t", 3)[1]
		w.with(func() { w.locked = stuck })
		w.merge("t")
		w.ingest("t", 3)
		output := w.merge("t")
		time.Sleep(settle)
		w.wantObjects(stuck, output)
		w.wantGarbage("t", 3, 3)

		w.with(func() { w.locked = "" })
		time.Sleep(chores.MaxBackoff + heldRest)
		w.wantObjects(output)
		w.wantGarbage("t", 0, 0)
	})
}

func TestATableThatCannotBeDeletedFromStarvesNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		var stuck []string
		for range 2 * roundFiles / 100 {
			stuck = append(append(stuck, w.ingest("t", 100)...), w.merge("t"))
		}
		w.with(func() { w.locked = path.Dir(stuck[0]) + "/" })
		time.Sleep(time.Second)
		w.create("other")
		w.ingest("other", 3)
		output := w.merge("other")
		time.Sleep(deleteDelay + chores.MaxBackoff)
		w.wantObjects(append(stuck, output)...)
	})
}

func TestAStoreOutageHoldsNothingAndCausesNoStorm(t *testing.T) {
	inWorld(t, func(w *world) {
		var outputs []string
		for i := range 200 {
			table := fmt.Sprint("t", i)
			w.create(table)
			w.ingest(table, 2)
			outputs = append(outputs, w.merge(table))
			l := w.beginIngest(table)
			w.put(l.prefix + "orphan")
			w.release(l)
		}
		w.with(func() { w.down = true })
		time.Sleep(time.Minute)
		if n := w.requestsIn(time.Minute); n > 150 {
			w.Errorf("%d requests in a minute to a store that is down", n)
		}
		w.wantGarbage("t0", 2, 0)
		w.with(func() { w.down = false })
		time.Sleep(chores.MaxBackoff + 3*time.Second)
		w.wantObjects(outputs...)
	})
}

func TestAPausedWriterKeepsItsFilesWhileItsLeaseIsOpen(t *testing.T) {
	inWorld(t, func(w *world) {
		slow, other := w.beginIngest("t"), w.beginIngest("t")
		file := w.put(slow.prefix + "0")
		w.put(other.prefix + "0")
		w.release(other)
		time.Sleep(time.Hour)
		w.wantObjects(file)
		w.commit(slow, 1, file)
		time.Sleep(settle)
		w.wantObjects(file)
	})
}

func TestAResultThatCommitsAfterItsOutputWasListedSurvives(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 2)
		attempt := w.grant("t")
		output := w.put(attempt.prefix + "out")
		w.with(func() { w.afterList = func() { w.commit(attempt, 2, output) } })
		time.Sleep(settle)
		w.wantObjects(output)
	})
}

func TestAZombiesUploadsGoHoweverLateTheyCome(t *testing.T) {
	inWorld(t, func(w *world) {
		inputs := w.ingest("t", 2)
		zombie := w.grant("t")
		w.put(zombie.prefix + "before")
		w.release(zombie)
		time.Sleep(2 * time.Second)
		w.wantObjects(inputs...)

		w.put(zombie.prefix + "soon-after")
		time.Sleep(revisitRest + 2*time.Second)
		w.wantObjects(inputs...)

		time.Sleep(3 * time.Hour)
		w.put(zombie.prefix + "much-later")
		time.Sleep(minSweepRest<<maxQuietTwice + time.Minute)
		w.wantObjects(inputs...)
	})
}

func TestUploadsLeftOutOfACommitGo(t *testing.T) {
	inWorld(t, func(w *world) {
		l := w.beginIngest("t")
		for i := range 2*s3store.PageSize + 1 {
			w.put(fmt.Sprint(l.prefix, "spare", i))
		}
		file := w.put(l.prefix + "used")
		w.commit(l, 1, file)
		time.Sleep(minSweepRest + 5*time.Second)
		w.wantObjects(file)
	})
}

func TestOnlyNamesThatThisClusterIssuedAreDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		neighbour := newWorld(w.T, w.bucket, 0xb2, "http://store.invalid")
		// The neighbour commits the very table id and counter that this cluster abandons.
		keep := neighbour.ingest("t", 2)
		l := w.beginIngest("t")
		w.put(l.prefix + "0")
		w.release(l)
		folder := path.Dir(l.prefix)
		for _, name := range []string{
			folder + "/.keep", folder + "/notes.txt", folder + "/999-unissued", folder + "/01-padded", folder + "/0-zero",
			l.prefix, l.prefix + "sub/folder", l.prefix + "a space", path.Dir(folder) + "/128/1-no-such-table",
			"other/" + l.prefix + "0", strings.TrimPrefix(l.prefix, "tamp/") + "0",
		} {
			keep = append(keep, w.put(name))
		}
		time.Sleep(settle)
		w.wantObjects(keep...)
	})
}

// A sweep lists only its own folder, but an override can come between the listing and the judgment.
func TestAPathOfAnotherIncarnationIsNeverAnOrphan(t *testing.T) {
	inWorld(t, func(w *world) {
		l := w.beginIngest("t")
		w.release(l)
		seen := NewSeen("tamp")
		seen.Add(l.prefix + "0")
		seen.Add(strings.Replace(l.prefix, "a1", "b2", 1) + "0")
		w.look(func(c *catalog.Catalog) {
			if got := seen.Sweep(c.Reader()).Orphans(seen.Paths()); !slices.Equal(got, seen.Paths()[:1]) {
				w.Errorf("orphans: %v", got)
			}
		})
	})
}

func TestPausingDeletingStopsBothKinds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.pauseDeleting(true)
		all := w.ingest("t", 2)
		output := w.merge("t")
		l := w.beginIngest("t")
		all = append(all, output, w.put(l.prefix+"orphan"))
		w.release(l)
		time.Sleep(settle)
		w.wantObjects(all...)
		w.pauseDeleting(false)
		time.Sleep(time.Minute)
		w.wantObjects(output)
	})
}

func TestADroppedTableKeepsBeingSwept(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.ingest("t", 3)
		writer := w.beginIngest("t")
		w.apply(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: w.info("t").Id}}})
		time.Sleep(deleteDelay)
		w.wantObjects(files...)
		w.create("t")
		successor := w.ingest("t", 1)
		time.Sleep(settle)
		w.put(writer.prefix + "late")
		time.Sleep(3 * settle)
		w.wantObjects(successor...)
	})
}

func TestANewIncarnationLeavesOlderObjectsAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		l := w.beginIngest("t")
		file := w.put(l.prefix + "perhaps-acknowledged")
		w.override()
		w.pauseDeleting(false)
		time.Sleep(settle)
		w.wantObjects(file)
	})
}

func TestAReportFromBeforeAnOverrideIsIgnored(t *testing.T) {
	inWorld(t, func(w *world) {
		// In the history that was lost, the table's first record was deleted.
		stale := &wire.Collected{Table: w.info("t").Id, Through: 1, Incarnation: 0xa1}
		w.override()
		w.ingest("t", 2)
		w.merge("t")
		w.apply(&wire.Command{Op: &wire.Command_Collected{Collected: stale}})
		w.wantGarbage("t", 2, 0)
	})
}

func TestAPausedCollectorDoesNoHarmAfterAFailover(t *testing.T) {
	inWorld(t, func(w *world) {
		resume := make(chan struct{})
		w.with(func() { w.beforeDelete = func() { <-resume } })
		w.ingest("t", 3)
		first := w.merge("t")
		time.Sleep(2 * deleteDelay)
		w.wantGarbage("t", 3, 0)

		running := w.beginIngest("t")
		pending := w.put(running.prefix + "0")
		w.look(func(*catalog.Catalog) { w.leader = 1 })
		time.Sleep(settle)
		w.wantObjects(first, pending)

		w.commit(running, 1, pending)
		second := w.merge("t")
		close(resume)
		time.Sleep(time.Second)
		w.wantObjects(first, pending, second)
		w.wantGarbage("t", 2, 0)
		time.Sleep(2 * deleteDelay)
		w.wantObjects(second)
	})
}

func TestOnlyClosedTokensLoseTheirMultipartUploads(t *testing.T) {
	inWorld(t, func(w *world) {
		open, closed := w.beginIngest("t"), w.beginIngest("t")
		keep := []s3store.Multipart{{Path: open.prefix + "0", ID: "a"}, {Path: "someone/else", ID: "b"}}
		w.with(func() {
			w.uploads = append(slices.Clone(keep), s3store.Multipart{Path: closed.prefix + "0", ID: "c"})
		})
		w.release(closed)
		time.Sleep(3 * time.Second)
		w.with(func() {
			if !slices.Equal(w.uploads, keep) {
				w.Errorf("uploads left: %v, want %v", w.uploads, keep)
			}
		})
	})
}

func TestAnIdleClusterHardlyTouchesTheStore(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 500 {
			w.create(fmt.Sprint("t", i))
			w.ingest(fmt.Sprint("t", i), 1)
		}
		time.Sleep(2 * time.Hour)
		if n := w.requestsIn(time.Hour); n > 2 {
			w.Errorf("%d requests in an idle hour", n)
		}
	})
}

func TestWithoutAStoreGarbageIsForgottenAfterTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, &bucket{objects: map[string]int64{}}, 1, "")
		w.ingest("t", 3)
		w.merge("t")
		time.Sleep(deleteDelay)
		w.wantGarbage("t", 3, 0)
		if n := w.requestsIn(settle); n > 0 {
			w.Errorf("%d requests to a store that the cluster does not have", n)
		}
		w.wantGarbage("t", 0, 0)
	})
}

func TestHeldRoundsReachEveryRemoval(t *testing.T) {
	inWorld(t, func(w *world) {
		var outputs []string
		for i := range 3 * roundFiles / 100 {
			table := fmt.Sprint("t", i)
			w.create(table)
			w.ingest(table, 100)
			output := w.merge(table)
			w.with(func() { delete(w.objects, output) })
			outputs = append(outputs, output)
		}
		time.Sleep(2 * deleteDelay)
		last := fmt.Sprint("t", len(outputs)-1)
		w.wantGarbage(last, 100, 100)
		w.put(outputs[len(outputs)-1])
		time.Sleep(2 * heldRest)
		w.wantGarbage(last, 0, 0)
		w.wantGarbage("t0", 100, 100)
	})
}
