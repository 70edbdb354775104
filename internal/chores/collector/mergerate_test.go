package collector

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
)

func TestOnlyMergesSetTheRateThatDeletesKeep(t *testing.T) {
	var (
		rate  mergeRate
		nowMs int64
		files uint64
	)
	mergeFor := func(seconds int, perSecond uint64) {
		for range 2 * seconds {
			nowMs, files = nowMs+500, files+perSecond/2
			rate.note(nowMs, files)
		}
	}
	want := func(what string, fromMs, toMs int64, perSecond float64) {
		t.Helper()
		round := &Round{removals: []removal{{Removal: collect.Removal{RemovedMs: fromMs}}, {Removal: collect.Removal{RemovedMs: toMs}}}}
		if got := rate.toKeepUpWith(round); got != perSecond {
			t.Errorf("%s: %v files a second, want %v", what, got, perSecond)
		}
	}
	mergeFor(60, 1000)
	mergeFor(3600, 0)
	want("the inputs of a burst that has ended", 10_000, 20_000, 1000)
	want("a drop, or the end of a backup", nowMs-60_000, nowMs-60_000, 0)
	mergeFor(10, 100)
	want("the same, while merges add to the garbage", nowMs-60_000, nowMs-60_000, 100)
}

func TestNeitherADropNorABackupsEndCountsAsMerging(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 3)
		w.merge("t")
		w.ingest("t", 5)
		w.saveBackup(1)
		w.dropRows()
		w.endBackup(1)
		w.look(func(c *catalog.Catalog) {
			if inputs := c.Reader().MergedInputs(); inputs != 3 {
				w.Errorf("%d inputs count as merged, want 3", inputs)
			}
		})
	})
}
