package catalog

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	committedKind = tampv1.VerdictKind_VERDICT_KIND_COMMITTED
	alreadyKind   = tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED
	invalidKind   = tampv1.VerdictKind_VERDICT_KIND_INVALID
	duplicateKind = tampv1.VerdictKind_VERDICT_KIND_DUPLICATE
	usedKind      = tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED
	lateKind      = tampv1.VerdictKind_VERDICT_KIND_LATE
)

func (c *backedUp) wantVerdict(t *testing.T, what string, req *tampv1.CommitRequest, want tampv1.VerdictKind) {
	t.Helper()
	if got := c.do(commitOf(req)).GetVerdict(); got.GetKind() != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
	c.Catalog = reloaded(t, c.Catalog)
}

// step returns a new ingest's result for producer p, with a run of one row for each partition.
func (c *backedUp) step(sequence uint64, partitions string, describe func(i int, f *tampv1.File)) *tampv1.CommitRequest {
	var cells []Cell
	for _, p := range partitions {
		cells = append(cells, Cell{Partition: string(p)})
	}
	req, _ := c.ingestInto(cells)
	req.Producer, req.Sequence = "p", sequence
	for i, run := range req.Runs {
		describe(i, run.Files[0])
	}
	return req
}

func withDigests(values ...uint64) func(int, *tampv1.File) {
	return func(i int, f *tampv1.File) { f.Digest = &values[i] }
}

func withChecksums(values ...uint32) func(int, *tampv1.File) {
	return func(i int, f *tampv1.File) { f.Checksum = &values[i] }
}

func erasure(partition string) *tampv1.Replacement {
	return &tampv1.Replacement{TableId: rules.MaxShards, Incarnation: 1, Cells: &tampv1.Cells{Partition: &partition}}
}

func TestOnlyAReplayThatIsKnownToBeAlikeIsADuplicate(t *testing.T) {
	c := newBackedUp()
	nothing := func(int, *tampv1.File) {}
	erasing := func(partition string) *tampv1.CommitRequest {
		req := c.step(5, "", nothing)
		req.Replace = erasure(partition)
		return req
	}
	c.wantVerdict(t, "digests", c.step(1, "ab", withDigests(1, 2)), committedKind)
	c.wantVerdict(t, "the cells in another order", c.step(1, "ba", withDigests(2, 1)), duplicateKind)
	c.wantVerdict(t, "another cell", c.step(1, "ac", withDigests(1, 2)), invalidKind)
	c.wantVerdict(t, "rows that swap cells", c.step(1, "ab", withDigests(2, 1)), usedKind)
	c.wantVerdict(t, "no digests", c.step(1, "ab", withChecksums(1, 2)), usedKind)

	c.wantVerdict(t, "two runs of a cell", c.step(2, "aa", withDigests(1, 2)), committedKind)
	c.wantVerdict(t, "the same runs", c.step(2, "aa", withDigests(1, 2)), duplicateKind)
	c.wantVerdict(t, "the older as the newer", c.step(2, "aa", withDigests(2, 1)), usedKind)

	c.wantVerdict(t, "checksums", hashed(c.step(3, "a", withChecksums(7)), 1), committedKind)
	c.wantVerdict(t, "the same bytes", hashed(c.step(3, "a", withChecksums(7)), 1), duplicateKind)
	c.wantVerdict(t, "other bytes", hashed(c.step(3, "a", withChecksums(8)), 1), usedKind)

	c.wantVerdict(t, "nothing to compare", c.step(4, "a", nothing), committedKind)
	c.wantVerdict(t, "its repeat", c.step(4, "a", nothing), usedKind)

	c.wantVerdict(t, "an erasure", erasing("x"), committedKind)
	c.wantVerdict(t, "the same erasure", erasing("x"), duplicateKind)
	c.wantVerdict(t, "another erasure", erasing("y"), invalidKind)
	c.wantVerdict(t, "an empty batch", c.step(5, "", nothing), invalidKind)
}

func TestAClosedTokenAnswersForOnlyTheResultThatClosedIt(t *testing.T) {
	c := newBackedUp()
	changed := func(req *tampv1.CommitRequest, change func(*tampv1.CommitRequest)) *tampv1.CommitRequest {
		req = proto.CloneOf(req)
		change(req)
		return req
	}
	next := func(req *tampv1.CommitRequest) { req.Sequence++ }
	unnumbered := func(req *tampv1.CommitRequest) { req.Producer, req.Sequence = "", 0 }
	first := c.step(1, "a", withDigests(1))
	c.wantVerdict(t, "a step", first, committedKind)
	c.wantVerdict(t, "its retry", first, alreadyKind)
	c.wantVerdict(t, "the next step", changed(first, next), invalidKind)
	c.wantVerdict(t, "no producer", changed(first, unnumbered), invalidKind)

	for want, replay := range map[tampv1.VerdictKind]*tampv1.CommitRequest{duplicateKind: c.step(1, "a", withDigests(1)), usedKind: c.step(1, "a", withChecksums(1))} {
		c.wantVerdict(t, "a replay", replay, want)
		c.wantVerdict(t, "its retry", replay, want)
		c.wantVerdict(t, "the next step", changed(replay, next), lateKind)
		c.wantVerdict(t, "no producer", changed(replay, unnumbered), lateKind)
		c.wantVerdict(t, "other rows", changed(replay, func(req *tampv1.CommitRequest) { req.Runs[0].Files[0].Rows++ }), lateKind)
	}

	erase, _ := c.ingestInto(nil)
	erase.Replace = erasure("x")
	c.wantVerdict(t, "an erasure", erase, committedKind)
	c.wantVerdict(t, "its retry", erase, alreadyKind)
	c.wantVerdict(t, "another erasure", changed(erase, func(req *tampv1.CommitRequest) { req.Replace = erasure("y") }), invalidKind)
}

// afterLevel1 returns a catalog whose table "t" was given some steps at level 1. They were made on a twin, for their tokens.
func afterLevel1(t *testing.T, steps ...*tampv1.CommitRequest) *backedUp {
	entry := entryOf(t, `create_table {spec {name: "t" format: "f"}}`)
	for _, step := range steps {
		entry.Commands = append(entry.Commands, entryOf(t, `begin_ingest {table: "t"}`).Commands[0], commitOf(step))
	}
	return &backedUp{Catalog: upgraded(t, nil, entry)}
}

func TestVerdictsAndSummariesOfLevel1StillAnswer(t *testing.T) {
	twin := afterLevel1(t)
	first, replay := twin.step(1, "a", withDigests(1)), twin.step(1, "a", withDigests(1))
	c := afterLevel1(t, first, replay)
	replay.Sequence++
	c.wantVerdict(t, "the next step under the replay's token", replay, lateKind)
	c.wantVerdict(t, "a retry after the upgrade", first, alreadyKind)
	c.wantVerdict(t, "the next step", c.step(2, "a", withDigests(2)), committedKind)
	c.wantVerdict(t, "other rows", c.step(1, "a", withDigests(2)), invalidKind)
	c.wantVerdict(t, "rows whose cells are not remembered", c.step(1, "b", withDigests(1)), usedKind)
	c.wantVerdict(t, "a replay of the next step", c.step(2, "a", withDigests(2)), duplicateKind)
}

func TestOtherRowsUnderASequenceOfLevel1AreNoDuplicate(t *testing.T) {
	c := afterLevel1(t, afterLevel1(t).step(1, "a", withChecksums(7)))
	c.wantVerdict(t, "rows that were never saved", c.step(1, "a", withChecksums(8)), usedKind)
}

func TestAResentDuplicateOfLevel1IsADuplicate(t *testing.T) {
	twin := afterLevel1(t)
	steps := []*tampv1.CommitRequest{twin.step(1, "a", withDigests(1)), twin.step(2, "", nil), twin.step(1, "a", withDigests(1)), twin.step(2, "", nil)}
	c := afterLevel1(t, steps...)
	for _, replay := range steps[2:] {
		c.wantVerdict(t, "a replay", replay, duplicateKind)
		other := proto.CloneOf(replay)
		other.Sequence++
		c.wantVerdict(t, "the next step under its token", other, lateKind)
	}
}

func TestAnImportRaisesASequenceThatOnlyImportsHaveSet(t *testing.T) {
	c := newBackedUp()
	raise := func(last uint64) *tampv1.Refusal {
		req := &tampv1.ImportRequest{Table: "t", Id: rules.MaxShards, Sequences: []*tampv1.Sequence{{Producer: "p", Last: last}}}
		return c.do(&wire.Command{Op: &wire.Command_Import{Import: req}}).GetRefusal()
	}
	if first, fresh := raise(1), raise(2); first != nil || fresh != nil {
		t.Fatalf("the first manifest got %v, and the fresh one %v", first, fresh)
	}
	if version := c.Reader().Table("t").Info().GetVersion(); version != 2 {
		t.Errorf("two changes of the sequences left the table at version %d", version)
	}
	c.wantVerdict(t, "an empty batch", c.step(3, "", nil), committedKind)
	if raise(4) == nil || c.Reader().Table("t").Sequence("p") != 3 {
		t.Error("an import raised the sequence of a producer that has written")
	}
}

func TestAReplayWithARunThatHadExpiredIsNotToldToTakeANewSequence(t *testing.T) {
	c := newBackedUp()
	retain := &tampv1.AlterTableRequest{Table: "t", Id: rules.MaxShards, Retention: &tampv1.Retention{Seconds: 100, Cutoff: -10}}
	if refusal := c.do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: retain}}).GetRefusal(); refusal != nil {
		t.Fatal(refusal)
	}
	whole := func() *tampv1.CommitRequest {
		req := c.step(1, "ab", withDigests(1, 2))
		req.Runs[1].Window = -1000
		return req
	}
	c.wantVerdict(t, "the whole batch", whole(), invalidKind)
	c.wantVerdict(t, "without its expired run", c.step(1, "a", withDigests(1)), committedKind)
	c.wantVerdict(t, "a replay of the whole batch", whole(), usedKind)
}

func TestAReplayIsComparedWithTheFirstAndTheRecentCommits(t *testing.T) {
	const last = rememberedCommits + 5
	c := newBackedUp()
	commit := func(sequence, digest uint64) tampv1.VerdictKind {
		req, _ := c.ingestInto([]Cell{{}})
		req.Producer, req.Sequence, req.Runs[0].Files[0].Digest = "p", sequence, &digest
		return c.do(commitOf(req)).GetVerdict().GetKind()
	}
	for sequence := uint64(1); sequence <= last; sequence++ {
		commit(sequence, sequence)
	}
	c.Catalog = reloaded(t, c.Catalog)
	for sequence := uint64(1); sequence <= last; sequence++ {
		wantSame, wantOther := duplicateKind, invalidKind
		if sequence > 1 && sequence <= last-rememberedCommits {
			wantSame, wantOther = usedKind, usedKind
		}
		if same, other := commit(sequence, sequence), commit(sequence, sequence+1); same != wantSame || other != wantOther {
			t.Errorf("sequence %d of %d is %v with its own rows, and %v with others", sequence, last, same, other)
		}
	}
}
