package catalog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestEqualChecksumsAloneMakeNoDuplicate(t *testing.T) {
	c := newBackedUp()
	c.wantVerdict(t, "the original", c.step(1, "a", withChecksums(7)), committedKind)
	c.wantVerdict(t, "other keys", c.step(1, "a", func(_ int, f *tampv1.File) { f.Checksum, f.MaxKey = new(uint32(7)), []byte("zz") }), usedKind)
	c.wantVerdict(t, "a file that ends with its checksum", c.step(2, "a", withChecksums(0x48674bc7)), committedKind)
	c.wantVerdict(t, "another", c.step(2, "a", withChecksums(0x48674bc7)), usedKind)
	c.wantVerdict(t, "other rows with the first one's checksum", c.step(3, "a", withChecksums(7)), committedKind)
	c.wantVerdict(t, "and yet others", c.step(3, "a", withChecksums(7)), usedKind)
}

func TestKnownBugOtherValuesOfTheSameKeysPassForADuplicateIfBlocksHaveCRC32Cs(t *testing.T) {
	checksumOf := func(value string) uint32 {
		table := crc32.MakeTable(crc32.Castagnoli)
		block := binary.LittleEndian.AppendUint32([]byte(value), crc32.Checksum([]byte(value), table))
		return crc32.Checksum(append(block, "magic"...), table)
	}
	c := newBackedUp()
	c.wantVerdict(t, "the original", c.step(1, "a", withChecksums(checksumOf("one"))), committedKind)
	var wrong error
	if c.do(commitOf(c.step(1, "a", withChecksums(checksumOf("two"))))).GetVerdict().GetKind() == duplicateKind {
		wrong = errors.New("another value is a duplicate")
	}
	known.Bug(t, wrong)
}

func TestAReplayOfACommitOfLevel3IsStillADuplicate(t *testing.T) {
	summaryAt := func(level uint32) summary {
		c := &backedUp{Catalog: NewAtLevel(level, 0, 1, nil)}
		applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "f" merge_rule: MERGE_RULE_APPEND_ONLY}}`)
		c.wantVerdict(t, "a commit", c.step(1, "a", withChecksums(7)), committedKind)
		return readSummary(new(runstore.NewReader(c.Table("t").producer("p").first)))
	}
	if _, alike := summaryAt(wire.BaseLevel).compare(summaryAt(wire.Level4)); !alike {
		t.Error("it is not alike")
	}
}

func TestAReplayThatLacksADroppedColumnIsNotToldToTakeANewSequence(t *testing.T) {
	for schema, want := range map[string]tampv1.VerdictKind{`{}`: invalidKind, `{"evolved":true,"dropped":["v"]}`: usedKind} {
		c := &backedUp{Catalog: New(0, 1, nil)}
		spec := &tampv1.TableSpec{Name: "t", Format: parquetFormat, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Schema: schema}
		c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
		c.wantVerdict(t, "the original", c.step(1, "a", withDigests(1)), committedKind)
		c.wantVerdict(t, "another digest", c.step(1, "a", withDigests(2)), want)
		c.wantVerdict(t, "another cell", c.step(1, "b", withDigests(2)), invalidKind)
	}
}

func TestPublishingEndsEveryIngestThatIsUnderWay(t *testing.T) {
	c := New(0, 1, nil)
	applyLines(t, c,
		`create_table {spec {name: "t" format: "parquet" format_options: "{\"sort_by\":[\"k\"],\"partition_by\":\"p\"}"}}`,
		`take_block {count: 9 capabilities: "parquet+cells"}`,
		`begin_ingest {table: "t" capabilities: "parquet+cells"}`,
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
