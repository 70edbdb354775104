package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// withOldRuns has a newest-wins table that is downsampled, and a fold of the first so many of a cell's two runs.
func withOldRuns(t *testing.T, positions string) *Catalog {
	return addOldRuns(t, New(0, 1, nil), positions)
}

func addOldRuns(t *testing.T, c *Catalog, positions string) *Catalog {
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, `begin_ingest {table: "t"}`,
		`commit {#1 runs {window: 1000000000 file(1, a, 3, a, c)} runs {window: 1000000000 file(1, b, 1, b, b)}}`,
		`alter_table {table: "t" id: 64 downsampling {age_seconds: 5 before: 1000000001 transform: "x"}}`,
		`start_rewrites {table: 64 starts {kind: REWRITE_KIND_FOLD window: 1000000000 positions: [`+positions+`]}}`)
	return c
}

func TestAFoldOfANewestWinsCellTakesAllItsRunsOrNone(t *testing.T) {
	for positions, want := range map[string]bool{"1": false, "2": false, "1, 2": true} {
		m := withOldRuns(t, positions).Reader().Merges()[0]
		if got := slices.ContainsFunc(m.Islands(m.Runs())[0].Files, func(f table.FileOutline) bool { return f.Wanted }); got != want {
			t.Errorf("a fold of the runs at %s wants files: %t", positions, got)
		}
	}
}

func TestAFoldEndsWithItsRule(t *testing.T) {
	for rule, goesOn := range map[string]bool{`age_seconds: 9 before: 1000000001 transform: "x"`: true, `age_seconds: 5 transform: "y"`: false, ``: false} {
		c := withOldRuns(t, "1, 2")
		applyLines(t, c, `alter_table {table: "t" id: 64 revision: 1 downsampling {`+rule+`}}`)
		if before := c.Reader().Table("t").Spec().GetDownsampling().GetBefore(); (len(c.Reader().Merges()) == 1) != goesOn || before != 1000000001 {
			t.Errorf("after {%s} there are %d merges, and cells are folded before %d", rule, len(c.Reader().Merges()), before)
		}
	}
}

func TestAStepOfAnEarlierAgeMovesNothing(t *testing.T) {
	c := withOldRuns(t, "1, 2")
	for _, age := range []int64{4, 5} {
		applyOne(c, &wire.Command{Op: &wire.Command_DownsamplingStep{DownsamplingStep: &wire.DownsamplingStep{Table: 64, AgeSeconds: age, Before: 1000000009}}})
		if reason := reloaded(t, c).Reader().Table("t").state.Uncorrectable(Cell{Window: 1000000008}, nil); strings.Contains(reason, "could not overwrite") != (age == 5) {
			t.Errorf("after a step of age %d, a correction gets %q", age, reason)
		}
	}
}

func TestAnEarlierProgramCannotExportFoldedRows(t *testing.T) {
	image := withOldRuns(t, "1, 2").Reader().Table("t").Image()
	for _, knows := range []bool{false, true} {
		if _, err := listing.Judge(image, &tampv1.ListFilesRequest{Sequences: true, CopiesJoining: knows}); (err == nil) != knows {
			t.Errorf("a program that copies the whole spec (%t) got %v", knows, err)
		}
	}
}

func TestALongerAgeReachesOnlyItsOwnCells(t *testing.T) {
	const start = `start_rewrites {table: 64 starts {kind: REWRITE_KIND_FOLD window: 1000000000 positions: [1, 2]}}`
	c := withOldRuns(t, "1, 2")
	applyLines(t, c, `alter_table {table: "t" id: 64 revision: 1 downsampling {age_seconds: 9 before: 999999997 transform: "x"}}`)
	if c = reloaded(t, c); len(c.Reader().Merges()) != 0 || c.Reader().Table("t").state.Uncorrectable(Cell{Window: 1000000000}, nil) == "" {
		t.Fatalf("there are %d folds, and the cell must still count as one that may be folded", len(c.Reader().Merges()))
	}
	for folds, before := range []string{"1000000000", "1000000001"} {
		if applyLines(t, c, `downsampling_step {table: 64 age_seconds: 9 before: `+before+`}`, start); len(c.Reader().Merges()) != folds {
			t.Errorf("before %s there are %d folds", before, len(c.Reader().Merges()))
		}
	}
}

func TestAnAgeMayReachBeyond1970(t *testing.T) {
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`,
		`alter_table {table: "t" id: 64 downsampling {age_seconds: 5 before: -150 transform: "x"}}`,
		`downsampling_step {table: 64 age_seconds: 5 left {}}`)
	table := c.Reader().Table("t")
	table.state.CachedSpec.WindowSeconds = 100
	if !table.state.IsAged(Cell{Window: -300}) || table.state.IsAged(Cell{Window: -200}) {
		t.Errorf("the rule is %v, and its last window %d", table.Spec().GetDownsampling(), table.state.LastFoldedWindow())
	}
}
