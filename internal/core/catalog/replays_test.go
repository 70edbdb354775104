package catalog

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func withFormat(t *testing.T, level uint32, format string) *backedUp {
	c := &backedUp{Catalog: NewAtLevel(level, 0, 1, nil)}
	applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "`+format+`" merge_rule: MERGE_RULE_APPEND_ONLY}}`)
	return c
}

func hashed(req *tampv1.CommitRequest, hash uint64) *tampv1.CommitRequest {
	req.InputsHash = hash
	return req
}

func TestEqualChecksumsOfOtherKeysMakeNoDuplicate(t *testing.T) {
	c := withFormat(t, wire.Level4, table.ParquetFormat)
	c.wantVerdict(t, "the original", c.step(1, "a", withChecksums(7)), committedKind)
	c.wantVerdict(t, "its replay", c.step(1, "a", withChecksums(7)), duplicateKind)
	c.wantVerdict(t, "other keys", c.step(1, "a", func(_ int, f *tampv1.File) { f.Checksum, f.MaxKey = new(uint32(7)), []byte("zz") }), usedKind)
}

func TestOtherValuesOfTheSameKeysAreNoDuplicateIfBlocksHaveCRC32Cs(t *testing.T) {
	c := newBackedUp()
	step := func(sequence uint64, value string) *tampv1.CommitRequest {
		table := crc32.MakeTable(crc32.Castagnoli)
		block := binary.LittleEndian.AppendUint32([]byte(value), crc32.Checksum([]byte(value), table))
		return c.step(sequence, "a", withChecksums(crc32.Checksum(append(block, "magic"...), table)))
	}
	c.wantVerdict(t, "an original with no hash", step(1, "one"), committedKind)
	c.wantVerdict(t, "another value", step(1, "two"), usedKind)
	c.wantVerdict(t, "another value, with a hash", hashed(step(1, "two"), 2), usedKind)
	c.wantVerdict(t, "an original with a hash", hashed(step(2, "one"), 1), committedKind)
	c.wantVerdict(t, "another hash", hashed(step(2, "two"), 2), usedKind)
	c.wantVerdict(t, "no hash", step(2, "two"), usedKind)
	c.wantVerdict(t, "its replay", hashed(step(2, "one"), 1), duplicateKind)
}

func TestAReplayOfAChecksumOfLevel3IsADuplicateOnlyInParquet(t *testing.T) {
	for format, want := range map[string]bool{table.ParquetFormat: true, "f": false} {
		before, after := withFormat(t, wire.BaseLevel, format), withFormat(t, wire.Level4, format)
		before.wantVerdict(t, "a commit", hashed(before.step(1, "a", withChecksums(7)), 1), committedKind)
		var replay wire.Result
		replay.Unpack(rules.ResultOf(hashed(after.step(1, "a", withChecksums(7)), 2)))
		if _, alike := before.Reader().Table("t").state.FindProducer("p").Compare(wire.Stride{To: 1}, after.applier.summaryOf(after.Reader().Table("t"), &replay)); alike != want {
			t.Errorf("in %s, alike is %v", format, alike)
		}
	}
}

func TestAReplayThatLacksADroppedColumnIsNotToldToTakeANewSequence(t *testing.T) {
	for schema, want := range map[string]tampv1.VerdictKind{`{}`: invalidKind, `{"evolved":true,"dropped":["v"]}`: usedKind} {
		c := &backedUp{Catalog: New(0, 1, nil)}
		spec := &tampv1.TableSpec{Name: "t", Format: table.ParquetFormat, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Schema: schema}
		c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
		c.wantVerdict(t, "the original", c.step(1, "a", withDigests(1)), committedKind)
		c.wantVerdict(t, "another digest", c.step(1, "a", withDigests(2)), want)
		c.wantVerdict(t, "another cell", c.step(1, "b", withDigests(2)), invalidKind)
	}
}

func TestAReplayThatLacksADroppedColumnTakesThePlaceOfItsLostOriginal(t *testing.T) {
	c := &backedUp{Catalog: NewAtLevel(wire.Level5, 0, 1, nil)}
	spec := &tampv1.TableSpec{Name: "t", Format: table.ParquetFormat, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Schema: `{"evolved":true,"dropped":["v"]}`}
	c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	paths := func() (all []string) {
		for path := range c.Reader().Table("t").Image().LiveSizes {
			all = append(all, path)
		}
		return all
	}
	// The three look alike but for their digests. The first two are lost.
	for sequence := range uint64(3) {
		c.wantVerdict(t, "an original", c.step(1+sequence, "a", withDigests(1+sequence)), committedKind)
	}
	before := paths()
	givenUpFiles.set(c.state.parts, &wire.GivenUpFiles{
		Hashes:     slices.Sorted(slices.Values([]uint64{HashOfGivenUp(before[0]), HashOfGivenUp(before[1])})),
		Unreadable: []*wire.Unreadable{{Table: uint64(c.Reader().Table("t").ID()), Files: 2}},
	})
	c.wantVerdict(t, "a replay of the one that is there", c.step(3, "a", withDigests(9)), usedKind)
	c.wantVerdict(t, "a replay into another cell", c.step(2, "b", withDigests(9)), invalidKind)
	c.wantVerdict(t, "a replay of the second", c.step(2, "a", withDigests(9)), committedKind)
	c.wantVerdict(t, "the same again", c.step(2, "a", withDigests(9)), usedKind)
	if after := paths(); len(after) != 3 || after[0] != before[0] || after[1] == before[1] || after[2] != before[2] {
		t.Errorf("the table had %q, and has %q", before, after)
	}
}

func TestAReplayWithNoDigestTakesThePlaceOfItsLostOriginalOnlyInParquet(t *testing.T) {
	for format, want := range map[string]tampv1.VerdictKind{table.ParquetFormat: committedKind, "f": usedKind} {
		c := withFormat(t, wire.Level5, format)
		c.wantVerdict(t, "the original", c.step(1, "a", withChecksums(7)), committedKind)
		for path := range c.Reader().Table("t").Image().LiveSizes {
			givenUpFiles.set(c.state.parts, &wire.GivenUpFiles{Hashes: []uint64{HashOfGivenUp(path)}, Unreadable: []*wire.Unreadable{{Table: uint64(c.Reader().Table("t").ID()), Files: 1}}})
		}
		c.wantVerdict(t, "other bytes", c.step(1, "a", withChecksums(8)), usedKind)
		c.wantVerdict(t, "its replay", c.step(1, "a", withChecksums(7)), want)
	}
}

func TestPublishingEndsEveryIngestThatIsUnderWay(t *testing.T) {
	c := New(0, 1, nil)
	applyLines(t, c,
		`create_table {spec {name: "t" format: "parquet" format_options: "{\"sort_by\":[\"k\"],\"partition_by\":\"p\"}"}}`,
		`take_block {count: 9 capabilities: ["parquet+cells", "parquet+engines"]}`,
		`begin_ingest {table: "t" capabilities: ["parquet+cells", "parquet+engines"]}`,
		`alter_table {table: "t" iceberg {}}`)
	for _, step := range [][2]string{
		{`commit {#11 runs {file(11, a, 1, k, k)}}`, "LATE"},
		{`commit {#2@0 runs {file(2, a, 1, k, k)}}`, "LATE"},
		{`commit {#3@1 runs {file(3, a, 1, k, k)}}`, "COMMITTED"},
	} {
		if got := describe(applyLines(t, c, step[0])); !strings.HasPrefix(got, step[1]) {
			t.Errorf("%s got %s", step[0], got)
		}
	}
}

func TestASalvageKnowsAReplayByItsHash(t *testing.T) {
	for hash, want := range map[uint64]bool{1: true, 2: false} {
		loser := newBackedUp()
		loser.do(loser.coldStart(1))
		head := loser.fork(t)
		loser.wantVerdict(t, "the original", hashed(loser.step(1, "a", withChecksums(7)), 1), committedKind)
		head.do(head.coldStart(2))
		head.wantVerdict(t, "the other", hashed(head.step(1, "a", withChecksums(7)), hash), committedKind)
		head.applier.inheritLost(loser.Catalog)
		list := salvage.get(head.state.parts).Lists[0]
		if replayed, obstacle := head.applier.judgeLost(head.applier.prospectOf(list, &wire.SalvageStep{}), list.Ingests[0]); replayed != want {
			t.Errorf("with the hash %d, replayed is %v: %s", hash, replayed, obstacle)
		}
	}
}
