package catalog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// applyLines applies each line of a script as an entry, and returns the last outcome. None before it may be a refusal.
func applyLines(t *testing.T, c *Catalog, lines ...string) (last *wire.Outcome) {
	for _, line := range lines {
		if last.GetRefusal() != nil || last.GetVerdict().GetReason() != "" {
			t.Fatalf("before %s: %v", line, last)
		}
		last = c.Apply(parseEntry(t, &datadriven.TestData{Input: line}))[0]
	}
	return last
}

func TestKnownBugOneOfTwoImportsAtOnceLiftsTheOthersGuard(t *testing.T) {
	c := New(0, 1, nil)
	applyLines(t, c,
		`create_table {spec {name: "t" format: "f"}}`,
		`import {table: "t" id: 64 runs {window: 1 old(a)} more: true}`,
		`import {table: "t" id: 64 runs {window: 2 old(b)}}`)
	var err error
	if !c.Table("t").Info().GetImporting() {
		err = errors.New("readers see part of the first import")
	}
	known.Bug(t, err)
}

func TestAReplacementWithNoVersionUndoesNoWriteOfLevel1(t *testing.T) {
	outcome := applyLines(t, NewAtLevel(wire.BaseLevel, 0, 1, nil),
		`create_table {spec {name: "t" format: "f"}}`,
		`take_block {count: 40}`,
		`commit {#2@0 runs {window: 1 file(2, a, 1, k, k tombstones: 1)}}`,
		`grant {table: 64 window: 1 positions: [1] call: 1}`,
		`commit {#42 drops {tombstones: 1}}`,
		`copy_cluster {level: 2}`,
		`commit {#3@0 replace {table_id: 64 incarnation: 1 cells {}} runs {window: 1 file(3, a, 1, k, k)}}`)
	if outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_INVALID {
		t.Errorf("a replacement that may have been read before the delete got %v", outcome)
	}
}

type firedSignal struct {
	Signal
	fired bool
}

func (s *firedSignal) Fire() { s.fired = true }

func TestAVersionWithNoNewRowsWakesFollowers(t *testing.T) {
	c, signal := New(0, 1, nil), &firedSignal{}
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, `begin_ingest {table: "t"}`)
	table := c.Table("t")
	c.Follow(table, Cursor{})
	table.Signal(signal)
	outcome := applyLines(t, c, `commit {#1 producer: "p" sequence: 1}`)
	if outcome.GetVerdict().GetVersion() != 1 || !signal.fired {
		t.Errorf("after %v, a follower was woken: %t", outcome, signal.fired)
	}
}
