package disaster

import (
	"strings"
	"testing"
)

// A copy of the bucket has a merge's commit and its inputs, but not yet its output.
func TestASalvageRebuildsAnOutputThatALaggingCopyLacks(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 4)
	r.tamp("pause", "t", "--deleting")
	r.merge("t")
	r.tamp("pause", "t")
	output := r.liveFiles("t")
	r.write("t", 5, 5)
	r.awaitShipped()
	r.takeDisks()
	r.store.remove(output...)
	r.boot(nil)
	r.wantFailure("tamp salvage", r.restore("latest", r.store)...)
	r.tamp(r.restore("latest", r.store, "--allow-missing")...)

	r.awaitUnreadable(true)
	r.wantFailure("tamp table rebuild", "verify")
	r.wantFailure("tamp table rebuild t", "table", "remove-file", "t", output[0], "--yes")
	if report := r.tamp("salvage"); !strings.Contains(report, "Rebuilt "+output[0]) {
		t.Errorf("the salvage says: %s", report)
	}
	r.wantRows("t", 5)
	r.awaitUnreadable(false)

	// The inputs go only now, and leave every row.
	r.tamp("resume", "--all", "--deleting")
	r.await("the inputs to be deleted", func() bool {
		table, err := r.client().GetTable(r.ctx, "t")
		return err == nil && table.GarbageFiles == 0
	})
	r.wantRows("t", 5)
}

func TestAReplayTakesThePlaceOfALostIngestAndHidesNoLaterWrite(t *testing.T) {
	r := start(t, oneNode)
	r.createTable("t")
	r.tamp("pause", "t")
	r.write("t", 1, 5) // Batch 5 overwrites a key of batch 2.
	lost := r.liveFiles("t")[1]
	r.restoreLacking(lost)

	report, err := r.run("", "salvage")
	if err == nil || !strings.Contains(report, `sequence 2 of producer "p"`) || strings.Count(report, "sequence 2") != strings.Count(report, "of producer") {
		t.Fatalf("the salvage gave %v, and says: %s", err, report)
	}
	r.write("t", 1, 5)
	r.write("t", 1, 5)
	r.wantRows("t", 5)
	if files := r.liveFiles("t"); len(files) != 5 {
		t.Errorf("after two replays the table has the files %q, want 5", files)
	}
	r.awaitUnreadable(false)
}

// loseAMergedIngest restores a copy that lacks both batch 2 of table "t" and the output that it was merged into.
func loseAMergedIngest(t *testing.T) *rig {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	r.tamp("pause", "t", "--deleting")
	ingest := r.liveFiles("t")[1]
	r.merge("t")
	r.restoreLacking(append(r.liveFiles("t"), ingest)...)
	return r
}

func (r *rig) restoreLacking(paths ...string) {
	r.awaitShipped()
	r.takeDisks()
	r.store.remove(paths...)
	r.boot(nil)
	r.tamp(r.restore("latest", r.store, "--allow-missing")...)
}

func TestAReplayWhoseRowsAreLostIsNotCalledADuplicate(t *testing.T) {
	for _, giveUp := range []string{"rebuild", "remove-file"} {
		t.Run(giveUp, func(t *testing.T) {
			r := loseAMergedIngest(t)
			if giveUp == "rebuild" {
				r.tamp("table", "rebuild", "t", "--accept-data-loss")
				r.wantRows("t", 1)
			} else {
				r.wantRefusedPut("sequence used", "t", 2)
				r.tamp("table", "remove-file", "t", r.liveFiles("t")[0], "--yes", "--force")
			}
			r.wantRefusedPut("sequence used", "t", 2)
		})
	}
}

func TestARebuildAfterAReplayBringsBackAnIngestThatWasMerged(t *testing.T) {
	r := loseAMergedIngest(t)
	r.wantFailure("still lacks 1 file", "table", "rebuild", "t")
	r.wantRefusedPut("sequence used", "t", 1)
	r.wantRefusedPut("sequence used", "t", 2)
	r.tamp("table", "rebuild", "t")
	r.wantRows("t", 2)
	r.awaitUnreadable(false)
}

func TestASecondRestoreCountsTheFilesThatTheFirstGaveUp(t *testing.T) {
	r := loseAMergedIngest(t)
	r.awaitUnreadable(true)
	r.awaitShipped()
	r.takeDisks()
	r.boot(nil)
	if report := r.tamp(r.restore("latest", r.store)...); !strings.Contains(report, "missing from the store: 1.") || !strings.Contains(report, "cannot be read") {
		t.Errorf("the second restore says: %s", report)
	}
}

func (o operator) awaitUnreadable(want bool) {
	o.t.Helper()
	o.await("status to say whether the table can be read", func() bool {
		out, messages, _ := o.runWithMessages("", "status")
		return out != "" && strings.Contains(out+messages, `Table "t" cannot be read`) == want
	})
}
