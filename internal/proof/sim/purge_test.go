package sim

import (
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The checker cannot time a purge, so this watches the table's files.
func TestDeletedRowsLeaveWithinThePurgePeriod(t *testing.T) {
	t.Parallel()
	const period = 10 * time.Second
	var oldest time.Duration
	for seed := range uint64(12) {
		w := newCalmWorld(seed)
		p := w.plan
		p.tables = p.tables[:1]
		p.tables[0].MergeRule = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
		p.tables[0].Policy = &tampv1.Policy{FanIn: pick[uint32](w, 3, 50), QuietMs: 600_000, PurgeMs: uint64(period.Milliseconds())}
		p.keyShape, p.writers, p.ingestGap, p.faultsFor = keyShape{keys: 100, span: 30, maxRows: 8}, 1, 500*ms, time.Hour
		w.start()
		deletedAt := map[uint64]time.Duration{}
		for ; w.err == nil && w.now < 3*period; w.runUntil(w.now + 50*ms) {
			for _, value := range w.deletedValues(p.tables[0], deletedAt) {
				age := w.now - deletedAt[value]
				if oldest = max(oldest, age); age > period {
					w.fail("a row that was deleted at %v is still in the table's files", deletedAt[value])
				}
			}
		}
		if w.stopRoutines(); w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	}
	if oldest < period*8/10 {
		t.Errorf("no deleted row stayed longer than %v, so none waited for a purge", oldest)
	}
}

// deletedValues returns the values in a table's files that a tombstone hides or once hid, and notes when each first was.
func (w *world) deletedValues(spec *tampv1.TableSpec, deletedAt map[uint64]time.Duration) (values []uint64) {
	type place struct {
		partition, key string
		window         int64
	}
	deleted := map[place]bool{}
	for _, run := range slices.Backward(w.peekRuns(spec)) {
		for _, f := range run.GetFiles() {
			for _, row := range w.store.objects[f.GetPath()].rows {
				at := place{run.GetPartition(), string(row.GetKey()), run.GetWindow()}
				if row.GetTombstone() {
					deleted[at] = true
				} else if deleted[at] && deletedAt[row.GetValue()] == 0 {
					deletedAt[row.GetValue()] = w.now
				}
				if deletedAt[row.GetValue()] != 0 {
					values = append(values, row.GetValue())
				}
			}
		}
	}
	return values
}
