package collector

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/proof/known"
)

// Each sweep rested ten times as long as a listing that met an overloaded store, and orphans stayed long after the load.
func TestOneSlowListingDoesNotPutOffATablesNextVisitForLong(t *testing.T) {
	for _, slow := range []time.Duration{40 * time.Second, 5 * time.Minute} {
		sweepAfterSlowListing(t, slow)
	}
}

func sweepAfterSlowListing(t *testing.T, slow time.Duration) {
	inWorld(t, func(w *world) {
		stall := func() { w.with(func() { w.afterList = func() { time.Sleep(slow) } }) }
		stall()
		w.release(w.beginIngest("t"))
		time.Sleep(minSweepRest / 2)
		stall() // For the sweep of the whole folder.
		time.Sleep(slow + 40*time.Second)

		l := w.beginIngest("t")
		w.put(l.prefix + "orphan")
		w.release(l)
		time.Sleep(time.Minute)
		w.wantObjects()
	})
}

func TestOnlyAFileThatIsStillLiveIsCalledMissing(t *testing.T) {
	inWorld(t, func(w *world) {
		var log strings.Builder
		c := &collector{env: chores.Machine{}, shard: replica{world: w}, log: slog.New(slog.NewTextHandler(&log, nil))}
		imageNow := func() (image *table.Image) {
			w.look(func(cat *catalog.Catalog) {
				id := cat.Reader().Table("t").ID()
				image = collect.NewSweep(cat.Reader().Sweep([]catalog.TableID{id})).Image(id)
			})
			return image
		}
		w.ingest("t", 2)
		beforeTheMerge := imageNow()
		output := w.merge("t")
		time.Sleep(2 * deleteDelay)
		w.wantObjects(output)
		if c.isWhole(w.Context(), w.bucket, NewSeen(""), beforeTheMerge); log.Len() > 0 {
			w.Errorf("the inputs of a merge caused a warning: %s", &log)
		}
		w.with(func() { delete(w.objects, output) })
		if c.isWhole(w.Context(), w.bucket, NewSeen(""), imageNow()) || !strings.Contains(log.String(), output) {
			w.Errorf("the table passes for whole, or no warning names its lost file: %s", &log)
		}
	})
}

func TestAReplayOfADamagedFileStaysThoughNobodyKnowsOfTheDamage(t *testing.T) {
	inWorld(t, func(w *world) {
		original, l := w.ingest("t", 1)[0], w.beginIngest("t")
		replay, other := w.put(l.prefix+"0"), w.put(l.prefix+"of-another-size")
		w.with(func() { w.damaged, w.objects[other] = original, 101 })
		w.release(l)
		time.Sleep(5 * time.Minute)
		w.wantObjects(original, replay)
		w.with(func() { w.damaged = "" })
		time.Sleep(time.Hour)
		w.wantObjects(original)
	})
}

// The damaged file is a merge's output, so no upload has its size.
func TestKnownBugAReplayOfMergedRowsIsSweptWhileNobodyKnowsOfTheirDamage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 2)
		output := w.merge("t")
		time.Sleep(2 * deleteDelay)
		w.wantObjects(output)
		l := w.beginIngest("t")
		replay := w.put(l.prefix + "0")
		w.with(func() { w.damaged, w.objects[replay] = output, 50 })
		w.release(l)
		time.Sleep(5 * time.Minute)
		var wrong error
		w.with(func() {
			if w.objects[replay] == 0 {
				wrong = errors.New("the only sound copy of the rows is gone")
			}
		})
		known.Bug(w.T, wrong)
	})
}
