package catalog

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAFileKeepsEveryMixOfItsOptionalFields(t *testing.T) {
	for mix := range 16 {
		f := &tampv1.File{Path: "f", Bytes: 9, Rows: 5, Blob: []byte("b")}
		if mix&1 != 0 {
			f.Digest = new(uint64(1 << 60))
		}
		if mix&2 != 0 {
			f.Checksum = new(uint32(0))
		}
		if mix&4 != 0 {
			f.ColumnDigest = new(uint64(7))
		}
		if mix&8 != 0 {
			f.Tombstones = new(uint64(3))
		}
		packed := rules.PackImported([]*tampv1.Run{{Files: []*tampv1.File{f}}}...)
		if got := Unpack(packed, "", 0)[0].GetFiles()[0]; !proto.Equal(got, f) {
			t.Errorf("{%v} came back as {%v}", f, got)
		}
	}
}

func TestEachDigestThatBothSidesHaveMustAddUp(t *testing.T) {
	// Each side is one file with a row digest and a column digest. Zero stands for none.
	for _, c := range []struct {
		in, out [2]uint64
		valid   bool
	}{
		{[2]uint64{1, 0}, [2]uint64{1, 9}, true},
		{[2]uint64{1, 0}, [2]uint64{0, 9}, false},
		{[2]uint64{1, 2}, [2]uint64{0, 2}, true},
		{[2]uint64{1, 2}, [2]uint64{1, 0}, true},
		{[2]uint64{1, 2}, [2]uint64{1, 3}, false},
		{[2]uint64{1, 2}, [2]uint64{3, 2}, false},
		{[2]uint64{0, 2}, [2]uint64{9, 0}, true},
		{[2]uint64{0, 2}, [2]uint64{0, 3}, false},
		{[2]uint64{0, 2}, [2]uint64{0, 0}, false},
		{[2]uint64{0, 0}, [2]uint64{0, 9}, true},
	} {
		side := func(digests [2]uint64) *contents {
			f := &tampv1.File{Path: "f", Bytes: 1, Rows: 1}
			if digests[0] != 0 {
				f.Digest = &digests[0]
			}
			if digests[1] != 0 {
				f.ColumnDigest = &digests[1]
			}
			return new(sumRuns(rules.PackImported([]*tampv1.Run{{Files: []*tampv1.File{f}}}...)))
		}
		job := &Job{Table: &Table{}}
		if fault := checkConservation(job, side(c.in), side(c.out), wire.Drops{}); (fault == nil) != c.valid {
			t.Errorf("digests %v in and %v out: the verdict is {%v}", c.in, c.out, fault)
		}
	}
}

func TestOverwrittenRowsNeedASurvivor(t *testing.T) {
	job, in := &Job{Table: &Table{}, mayDropTombstones: true}, &contents{Size: table.Size{Rows: 2}, lacking: ^runstore.FileFlags(0)}
	if checkConservation(job, in, &contents{}, wire.Drops{Overwritten: 2}) == nil {
		t.Error("every row was overwritten, by none")
	}
	if fault := checkConservation(job, in, &contents{}, wire.Drops{Overwritten: 1, Tombstones: 1}); fault != nil {
		t.Errorf("a row and its tombstone could not both go: %v", fault)
	}
}

func TestAnAppendOnlyTableDropsDigestsOnlyWhereItsMergesConvert(t *testing.T) {
	t.Parallel()
	const plain, evolved = `format: "parquet" format_options: '{"sort_by":["k"]}'`, ` schema: '{"evolved":true}'`
	for name, test := range map[string]struct {
		spec, in, out, drops string
		want                 string
	}{
		"a plain table":        {plain, "column_digest: 3", "column_digest: 1", "column_digest: 5", "INVALID"},
		"a tied one":           {`format: "parquet" format_options: '{"partition_by":"k"}'`, "column_digest: 3", "column_digest: 1", "column_digest: 5", "INVALID"},
		"both kinds":           {plain, "digest: 3 column_digest: 3", "digest: 1", "digest: 5", "INVALID"},
		"another format":       {`format: "f"` + evolved, "digest: 3", "digest: 1", "digest: 5", "INVALID"},
		"an evolved table":     {plain + evolved, "column_digest: 3", "column_digest: 1", "column_digest: 5", "COMMITTED"},
		"an older list":        {`format: "parquet" format_options: '{"columns":{"l":"INT32 REPEATED"}}'`, "column_digest: 3", "column_digest: 1", "column_digest: 5", "COMMITTED"},
		"only the older kind":  {plain, "digest: 3", "digest: 1", "digest: 5", "COMMITTED"},
		"sums that do not fit": {plain + evolved, "column_digest: 3", "column_digest: 1", "column_digest: 4", "INVALID"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := New(0, 1, nil)
			applyLines(t, c, `create_table {spec {name: "t" merge_rule: MERGE_RULE_APPEND_ONLY `+test.spec+`}}`)
			applyLines(t, c, `begin_ingest {table: "t" capabilities: "parquet+cells"}`,
				fmt.Sprintf(`commit {#1 runs {file(1, a, 1, k, k %s)} runs {file(1, b, 1, k, k %[1]s)}}`, test.in),
				fmt.Sprintf(`grant {table: 64 positions: [1, 2] capability: %q}`, c.Reader().Table("t").NeededOfWorkers()))
			got := describe(applyLines(t, c, fmt.Sprintf(`commit {#2 runs {file(2, x, 2, k, k %s)} drops {%s}}`, test.out, test.drops)))
			if !strings.HasPrefix(got, test.want) || strings.Contains(got, "token") {
				t.Errorf("got %s, want %s", got, test.want)
			}
		})
	}
}
