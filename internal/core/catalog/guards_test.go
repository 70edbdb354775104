package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// applyLines applies each line of a script as an entry, and returns the last outcome. None before it may be a refusal.
func applyLines(t *testing.T, c *Catalog, lines ...string) (last *wire.Outcome) {
	for _, line := range lines {
		if last.GetRefusal() != nil || last.GetVerdict().GetReason() != "" {
			t.Fatalf("before %s: %v", line, last)
		}
		last = c.Apply(entryOf(t, line))[0]
	}
	return last
}

func TestOneOfTwoImportsAtOnceDoesNotLiftTheOthersGuard(t *testing.T) {
	const passes, conflict = tampv1.RefusalCode_REFUSAL_CODE_UNSPECIFIED, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT
	for second, want := range map[string]struct {
		code       tampv1.RefusalCode
		unfinished string
	}{
		`runs {old(c)}`: {conflict, "first"},
		`name: "second" runs {old(c)} more: true`:          {conflict, "first"},
		`name: "second" sequences {producer: "p" last: 1}`: {conflict, "first"},
		`name: "second"`:       {conflict, "first"},
		``:                     {conflict, "first"},
		`take_over_version: 1`: {conflict, "first"},
		`runs {old(a)}`:        {passes, "first"},
		`name: "second" take_over_version: 2 runs {old(c)} more: true`: {passes, "second"},
		`name: "first" runs {old(c)}`:                                  {passes, ""},
		`take_over_version: 2`:                                         {passes, ""},
	} {
		c := New(0, 1, nil)
		outcome := applyLines(t, c,
			`create_table {spec {name: "t" format: "f"}}`,
			`import {table: "t" id: 64 runs {old(a)}}`,
			`import {table: "t" id: 64 name: "first" runs {old(b)} more: true}`,
			`import {table: "t" id: 64 `+second+`}`)
		info := c.Reader().Table("t").Info()
		if outcome.GetRefusal().GetCode() != want.code || info.GetImportName() != want.unfinished || info.GetImporting() != (want.unfinished != "") {
			t.Errorf("{%s} got %v, and left %v", second, outcome.GetRefusal(), info)
		}
	}
}

func TestAnImportThatBeganAtLevel1EndsOnlyByATakeOver(t *testing.T) {
	c := upgraded(t, nil, entryOf(t, `create_table {spec {name: "t" format: "f"}}`, `import {table: "t" id: 64 runs {old(a)} more: true}`))
	for _, other := range []string{`runs {old(a)} runs {old(b)}`, `name: "n" runs {old(b)}`, `runs {old(b)} more: true`, ``} {
		outcome := applyLines(t, c, `import {table: "t" id: 64 `+other+`}`)
		if info := c.Reader().Table("t").Info(); outcome.GetRefusal() == nil || !info.GetImporting() || info.GetRuns() != 1 {
			t.Errorf("{%s} got %v, and left %v", other, outcome, info)
		}
	}
	applyLines(t, c, `import {table: "t" id: 64 take_over_version: 1}`, `import {table: "t" id: 64 runs {old(a)} runs {old(b)}}`)
	if info := c.Reader().Table("t").Info(); info.GetImporting() || info.GetRuns() != 2 {
		t.Errorf("giving it up and repeating it left %v", info)
	}
}

func TestAReplacementWithNoVersionUndoesNoWriteOfLevel1(t *testing.T) {
	c := upgraded(t, nil, entryOf(t,
		`create_table {spec {name: "t" format: "f"}}`,
		`take_block {count: 40}`,
		`commit {#2@0 runs {window: 1 file(2, a, 1, k, k tombstones: 1)}}`,
		`grant {table: 64 window: 1 positions: [1] call: 1}`,
		`commit {#42 drops {tombstones: 1}}`))
	outcome := applyLines(t, c, `commit {#3@0 replace {table_id: 64 incarnation: 1 cells {}} runs {window: 1 file(3, a, 1, k, k)}}`)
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
	tbl := c.Reader().Table("t")
	c.Reader().Follow(tbl, table.Cursor{})
	tbl.Signal(signal)
	outcome := applyLines(t, c, `commit {#1 producer: "p" sequence: 1}`)
	if outcome.GetVerdict().GetVersion() != 1 || !signal.fired {
		t.Errorf("after %v, a follower was woken: %t", outcome, signal.fired)
	}
}
