package shard

import (
	"fmt"
	"runtime"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// paddedRenewal is what a door of the previous release passes on.
func paddedRenewal(token *tampv1.Token, bytes int) *wire.Command {
	req := &tampv1.RenewRequest{Token: token}
	req.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 9000, protowire.BytesType), make([]byte, bytes)))
	return &wire.Command{Op: &wire.Command_Renew{Renew: req}}
}

func (l *lone) finishWrite() {
	if l.writing {
		l.writing = false
		l.Replica().Written(l.now)
	}
}

func TestNoEntryPassesTheLimitWhateverWaits(t *testing.T) {
	l, tokens := newLone(t, 2)
	var renewals []uint64
	for range 4 {
		renewals = append(renewals, l.send(paddedRenewal(tokens[0], 2_000_000)), l.send(paddedRenewal(tokens[0], wire.MaxEntryBytes-1000)))
	}
	tooLarge, commit := l.send(paddedRenewal(tokens[0], wire.MaxEntryBytes)), l.send(commitOf(tokens[1]))
	for range 30 {
		l.Advance(l.now)
		for _, p := range l.leader.proposed {
			if len(p.data) > wire.MaxEntryBytes {
				t.Fatalf("an entry has %d bytes", len(p.data))
			}
		}
		l.finishWrite()
	}
	for _, id := range renewals {
		if got := l.outcomes[id]; got.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_RENEWED {
			t.Errorf("a renewal got %v", got)
		}
	}
	if got := l.outcomes[tooLarge]; got.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST {
		t.Errorf("a command that fits no entry got %v", got)
	}
	wantCommitted(t, l.outcomes[commit])
}

func commitRuns(lease *wire.Outcome, req *tampv1.CommitRequest) *wire.Command {
	req.Token, req.InputsHash = lease.GetLease().GetToken(), inputsHashOf(lease)
	prefix, n := rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), req.GetToken()), 0
	for _, run := range req.GetRuns() {
		for _, f := range run.GetFiles() {
			f.Path, n = fmt.Sprint(prefix, n), n+1
		}
	}
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
}

// workBefore returns the hidden work of the entries that were applied until a command had its outcome.
func (l *lone) workBefore(t *testing.T, id uint64) (work int) {
	for range 1000 {
		applied := l.appliedEntries
		if l.Advance(l.now); l.appliedEntries > applied {
			work += l.catalog.Reader().HiddenWork()
		}
		if l.outcomes[id] != nil {
			return work
		}
		l.finishWrite()
	}
	t.Fatalf("command %d has no outcome", id)
	return 0
}

// wantATurn sends other tables' commands, a few at a time, while heavy ones wait.
func (l *lone) wantATurn(t *testing.T) {
	t.Helper()
	for range 3 {
		var last uint64
		for range 32 {
			last = l.send(beginIngest("t0"))
		}
		if work := l.workBefore(t, last); work == 0 || work > 4*entryLimit.Items {
			t.Fatalf("another table waited for as much work as %d commands", work)
		}
	}
}

// startPurge fills a cell of the table "t" with runs of the same keys, and returns results for some parts of their purge.
func (l *lone) startPurge(t *testing.T, runs, files, keyBytes, workers int) (results []*wire.Command) {
	for n := range runs {
		run := &tampv1.Run{}
		for i := range files {
			key := fmt.Appendf(nil, "%0*d", keyBytes, i)
			run.Files = append(run.Files, &tampv1.File{Bytes: 128 << 20, Rows: 1, MinKey: key, MaxKey: key, Tombstones: new(uint64(n / (runs - 1)))})
		}
		wantCommitted(t, l.do(t, commitRuns(l.do(t, beginIngest("t")), &tampv1.CommitRequest{Runs: []*tampv1.Run{run}})))
	}
	l.do(t, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t0", Format: "f"}}}})
	l.do(t, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Merge: &tampv1.Cells{}}}})
	var jobs []*wire.Outcome
	for range workers {
		claim := l.claim()
		claim.GetClaim().Poll.HonoursCuts = true
		jobs = append(jobs, l.do(t, claim))
	}
	for _, job := range jobs {
		out := &tampv1.File{Bytes: 1}
		for _, run := range catalog.Unpack(job.GetPackedInputs(), "", 0) {
			out.Rows, out.MinKey, out.MaxKey = out.Rows+uint64(len(run.Files)), run.Files[0].MinKey, run.Files[len(run.Files)-1].MaxKey
		}
		results = append(results, commitRuns(job, &tampv1.CommitRequest{Runs: []*tampv1.Run{{Files: []*tampv1.File{out}}}}))
	}
	return results
}

func TestOtherTablesHaveTurnsAmongThePartsOfALargeMerge(t *testing.T) {
	l, _ := newLone(t, 0)
	for _, result := range l.startPurge(t, 4, 5000, 6, 200) {
		l.send(result)
	}
	l.wantATurn(t)
}

func TestThePartsOfAPurgeWithLongKeysCopyLittleAndGoOneAtATime(t *testing.T) {
	const runs, files, keyBytes, parts = 12, 900, 1000, 4
	l, _ := newLone(t, 0)
	l.SetBudget(1 << 30) // Saving the cell would copy it too.
	results := l.startPurge(t, runs, files, keyBytes, 2*parts)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, result := range results[:parts] {
		wantCommitted(t, l.do(t, result))
	}
	runtime.ReadMemStats(&after)
	if copies := float64(after.TotalAlloc-before.TotalAlloc) / (parts * runs * files * 2 * keyBytes); copies > 1.5 {
		t.Errorf("each part allocated %.1f times the metadata of its cell", copies)
	}
	for _, result := range results[parts:] {
		l.send(result)
	}
	l.Advance(l.now)
	if n := len(l.leader.proposed[0].requests); n != 1 {
		t.Errorf("one entry has %d parts", n)
	}
}

// fillPartitions gives the table "t" a run in window 0 of each.
func (l *lone) fillPartitions(t *testing.T, partitions int) {
	fill := &tampv1.CommitRequest{}
	for i := range partitions {
		fill.Runs = append(fill.Runs, &tampv1.Run{Partition: fmt.Sprint(i), Files: []*tampv1.File{{Bytes: 1, Rows: 1}}})
	}
	wantCommitted(t, l.do(t, commitRuns(l.do(t, beginIngest("t")), fill)))
}

func (l *lone) replaceWindow(lease *wire.Outcome, window int64) *wire.Command {
	return commitRuns(lease, &tampv1.CommitRequest{Replace: &tampv1.Replacement{
		RemoveRows: true,
		TableId:    lease.GetTableId(), Incarnation: l.catalog.Reader().Incarnation(), Cells: &tampv1.Cells{MinWindow: &window, MaxWindow: &window},
	}})
}

func TestOtherTablesHaveTurnsAmongReplacementsOfManyPartitions(t *testing.T) {
	const partitions, writers = 9000, 200
	l, _ := newLone(t, 0)
	l.fillTables(t, 1)
	l.fillPartitions(t, partitions)
	for i, lease := range l.all(t, writers, func(int) *wire.Command { return beginIngest("t") }) {
		l.send(l.replaceWindow(lease, int64(1+i)))
	}
	l.wantATurn(t)
}

// A log of such entries is small, and takes minutes to apply.
func TestHeavyEntriesAreAppliedOneAtATimeAndBringOnASnapshot(t *testing.T) {
	const entries = 1100
	l, _ := newLone(t, 0)
	l.fillPartitions(t, 1100)
	leases := l.all(t, entries, func(int) *wire.Command { return beginIngest("t") })
	for _, lease := range leases[:3] {
		l.send(l.replaceWindow(lease, 1))
		l.Advance(l.now)
	}
	for applied := l.appliedEntries; len(l.leader.proposed) > 0; applied = l.appliedEntries {
		l.finishWrite()
		if l.Advance(l.now); l.appliedEntries > applied+1 {
			t.Fatalf("one step applied %d heavy entries", l.appliedEntries-applied)
		}
	}
	for _, lease := range leases[3:] {
		wantCommitted(t, l.do(t, l.replaceWindow(lease, 1)))
	}
	if l.snapshots != 1 {
		t.Errorf("%d snapshots were begun", l.snapshots)
	}
}

func TestTheHeavierTheEntriesTheSoonerASnapshot(t *testing.T) {
	l, _ := newLone(t, 0)
	l.fillPartitions(t, 9000)
	for _, lease := range l.all(t, 150, func(int) *wire.Command { return beginIngest("t") }) {
		wantCommitted(t, l.do(t, l.replaceWindow(lease, 1)))
	}
	if l.snapshots != 1 {
		t.Errorf("%d snapshots were begun", l.snapshots)
	}
}
