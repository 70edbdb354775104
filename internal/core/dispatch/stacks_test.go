package dispatch

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	hour, day = 3600, 24 * 3600
	firstHour = 2975 * 7 * day
)

func newJoiningRig(t *testing.T) *rig {
	r := newRig(t, nil, "t")
	steps := []*tampv1.JoinStep{{Seconds: day, AgeSeconds: 2 * day}, {Seconds: 7 * day, AgeSeconds: 30 * day}}
	r.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Joining: &tampv1.Joining{Steps: steps, KeysDecideWindows: true}}}})
	return r
}

func (r *rig) joinAt(unixSeconds int64) {
	for next := r.catalog.Reader().Table("t").Image().NextJoin(unixSeconds); next != nil; next = r.catalog.Reader().Table("t").Image().NextJoin(unixSeconds) {
		r.apply(next)
	}
}

func TestAYearOfHoursSettlesWithEachRowRewrittenOnceForEachStep(t *testing.T) {
	const hours = 365 * 24
	for _, backfill := range []bool{false, true} {
		r := newJoiningRig(t)
		rewrites := map[uint64]int{} // The most of any row, by its run's position.
		for h := int64(1); h <= hours; h++ {
			if r.ingest("t", firstHour+(h-1)*hour, uint64(100+h*h%57)); h%24 != 0 || backfill && h < hours {
				continue
			}
			r.SetTime(r.now + time.Hour)
			r.joinAt(firstHour + h*hour)
			for job := r.start(); job != nil; job = r.start() {
				most := 0
				for _, run := range inputs(job) {
					most = max(most, rewrites[run.Position]+1)
				}
				if length := job.GetLease().GetJob().GetWindowSeconds(); most > map[int64]int{day: 1, 7 * day: 2}[length] {
					t.Fatalf("a row in a cell of %d s is rewritten %d times", length, most)
				}
				rewrites[inputs(job)[0].Position] = most
				r.merge(job)
			}
		}
		// 47 weeks, 34 days and 48 hours.
		if r.runs() != 129 {
			t.Errorf("as a backfill: %v; %d runs are left", backfill, r.runs())
		}
	}
}

func TestADayThatIsNeverQuietIsStillJoinedAndMerged(t *testing.T) {
	r := newJoiningRig(t)
	for h := range int64(24) {
		r.ingest("t", firstHour+h*hour, 100)
	}
	r.joinAt(firstHour + 3*day)
	r.ingest("t", firstHour+5*hour, 1)
	if jobs := r.drain(); jobs != 1 || r.runs() != 2 {
		t.Fatalf("%d jobs left %d runs", jobs, r.runs())
	}
}

func TestRunsAreOfferedAgainIfAJoinOvertakesTheirGrant(t *testing.T) {
	r := newJoiningRig(t)
	r.ingest("t", firstHour+hour, 1, 1)
	r.SetTime(time.Hour)
	overtaken := commandOf(r.plan("w"))
	r.joinAt(firstHour + 3*day)
	r.drain()
	r.catalog.Apply(&wire.Entry{Commands: []*wire.Command{overtaken}})
	r.Settle(overtaken)
	if r.drain(); r.runs() != 1 {
		t.Fatalf("%d runs are left", r.runs())
	}
}
