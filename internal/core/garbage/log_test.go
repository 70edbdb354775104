package garbage

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// The records' stamps serve as their numbers here.
func stampsOf(l *Log) (stamps []uint64) {
	for r := range l.All {
		stamps = append(stamps, r.Stamp)
	}
	return stamps
}

func TestARecordLeavesOnceWhateverIsReportedAndACopyNeverChanges(t *testing.T) {
	for seed := range uint64(10) {
		l := Resume(&pager.Pager{}, 0, nil)
		waiting, random := map[uint64]bool{}, rand.New(rand.NewPCG(seed, 0))
		someNumber := func() uint64 { return l.Last() - min(l.Last(), random.Uint64N(60)) }
		for step := range 500 {
			copied, before := l, stampsOf(&l)
			if random.IntN(10) > 0 {
				packed := AppendHead(nil, Record{Bytes: 7, Stamp: l.Last() + 1})
				l.Append(AppendFile(packed, runstore.Origin{}, strings.Repeat("x", random.IntN(1<<(seed+5)))), 1, 7)
				waiting[l.Last()] = true
			} else {
				report := &wire.Collected{Through: someNumber(), Hold: []uint64{someNumber(), someNumber()}, Freed: []uint64{someNumber()}}
				collected := l.Collected()
				l.Collect(report, func(r Record) {
					due := r.Stamp > collected && r.Stamp <= report.Through && !slices.Contains(report.Hold, r.Stamp)
					if !waiting[r.Stamp] || (!due && r.Stamp != report.Freed[0]) {
						t.Fatalf("seed %d, step %d: %v deleted record %d", seed, step, report, r.Stamp)
					}
					delete(waiting, r.Stamp)
				})
			}
			if !slices.Equal(stampsOf(&l), slices.Sorted(maps.Keys(waiting))) || l.Totals() != l.Measure() || !slices.Equal(stampsOf(&copied), before) {
				t.Fatalf("seed %d, step %d: the log, its totals or its copy is wrong", seed, step)
			}
		}
	}
}
