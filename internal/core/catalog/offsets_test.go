package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const conflictKind = tampv1.VerdictKind_VERDICT_KIND_CONFLICT

// stretch returns a new ingest's result for producer p, with one row that has a digest.
func (c *backedUp) stretch(from, to, digest uint64) *tampv1.CommitRequest {
	req := c.step(0, "a", withDigests(digest))
	req.Offsets = &tampv1.Offsets{From: from, To: to}
	return req
}

func TestOffsetsApplyOnlyFromTheStoredOne(t *testing.T) {
	c := newBackedUp()
	early := c.stretch(500, 1200, 2)
	c.wantVerdict(t, "a first commit that skips", early, conflictKind)
	c.wantVerdict(t, "the first", c.stretch(0, 500, 1), committedKind)
	c.wantVerdict(t, "a delayed copy of the one that skipped", early, conflictKind)
	second := c.stretch(500, 1200, 2)
	c.wantVerdict(t, "the second", second, committedKind)
	c.wantVerdict(t, "its retry", second, alreadyKind)
	second.Offsets.From = 499
	c.wantVerdict(t, "its token with another start", second, invalidKind)

	c.wantVerdict(t, "a replay of the first", c.stretch(0, 500, 1), duplicateKind)
	c.wantVerdict(t, "a replay of the second", c.stretch(500, 1200, 2), duplicateKind)
	c.wantVerdict(t, "its offsets with other rows", c.stretch(500, 1200, 3), invalidKind)
	c.wantVerdict(t, "its rows with another start", c.stretch(400, 1200, 2), usedKind)
	c.wantVerdict(t, "its rows with another end", c.stretch(500, 1100, 2), usedKind)
	c.wantVerdict(t, "its rows as a sequence", c.step(1200, "a", withDigests(2)), usedKind)
	c.wantVerdict(t, "an overlap", c.stretch(1199, 1300, 4), conflictKind)
	c.wantVerdict(t, "a gap", c.stretch(1201, 1300, 4), conflictKind)
	c.wantVerdict(t, "the next sequence", c.step(1201, "a", withDigests(5)), committedKind)
	c.wantVerdict(t, "that sequence as offsets", c.stretch(1200, 1201, 5), duplicateKind)
	c.wantVerdict(t, "a replay from before it", c.stretch(500, 1200, 2), duplicateKind)
	if table := c.Reader().Table("t"); table.Sequence("p") != 1201 || table.Info().Rows != 3 {
		t.Errorf("the table is at offset %d with %d rows, want 1201 and 3", table.Sequence("p"), table.Info().Rows)
	}
}

func TestAReplayOfOffsetsIsComparedWithItsOwnCommit(t *testing.T) {
	for _, longest := range []uint64{3, 1 << 30, 1 << 56} {
		c, random, ends := newBackedUp(), rand.New(rand.NewPCG(1, longest)), []uint64{0}
		stretch := func(i int) *tampv1.CommitRequest {
			req := c.stretch(ends[i], ends[i+1], uint64(i))
			req.Runs[0].Files[0].ColumnDigest, req.Runs[0].Files[0].Rows = new(uint64(i)), longest>>18+1
			return req
		}
		const commits = rememberedCommits + 8
		for i := range commits {
			ends = append(ends, ends[i]+1+random.Uint64N(longest))
			c.wantVerdict(t, "the next stretch", stretch(i), committedKind)
		}
		for s := range c.Reader().Table("t").Image().Producers {
			if err := rules.CheckSequence(s); err != nil {
				t.Errorf("with spans up to %d, a restore could not import the producer: %v", longest, err)
			}
		}
		for i := range commits {
			switch {
			case i == 0 || i >= commits-rememberedCommits/2 || i >= commits-rememberedCommits && longest <= 1<<30:
				c.wantVerdict(t, "a remembered stretch", stretch(i), duplicateKind)
			case i < commits-rememberedCommits:
				c.wantVerdict(t, "a forgotten stretch", stretch(i), usedKind)
			}
		}
	}
}

func TestBadOffsetsAreRefusedAtTheDoor(t *testing.T) {
	for name, req := range map[string]*tampv1.CommitRequest{
		"no producer":     {Offsets: &tampv1.Offsets{To: 5}},
		"and a sequence":  {Producer: "p", Sequence: 5, Offsets: &tampv1.Offsets{To: 5}},
		"neither end":     {Producer: "p", Offsets: &tampv1.Offsets{}},
		"an empty range":  {Producer: "p", Offsets: &tampv1.Offsets{From: 5, To: 5}},
		"falling":         {Producer: "p", Offsets: &tampv1.Offsets{From: 6, To: 5}},
		"past any import": {Producer: "p", Offsets: &tampv1.Offsets{To: 1<<63 + 1}},
	} {
		req.Token = &tampv1.Token{Incarnation: 1, Counter: 1}
		if rules.CheckCommit(req) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestASalvageCommitsOffsetsOnlyFromTheStoredOne(t *testing.T) {
	c := newBackedUp()
	first := c.stretch(0, 500, 1)
	var result wire.Result
	result.Unpack(rules.ResultOf(first))
	c.wantVerdict(t, "the first", first, committedKind)
	list := &wire.LostIngests{Spec: &tampv1.TableSpec{Name: "t"}}
	for _, lost := range []struct {
		from, to        uint64
		replayed, sound bool
	}{{0, 500, true, true}, {500, 900, false, true}, {0, 400, false, false}, {400, 900, false, false}, {600, 900, false, false}} {
		in := &wire.Ingest{Table: uint64(c.Reader().Table("t").ID()), Runs: []byte(result.Runs), Producer: "p", From: &lost.from, Sequence: lost.to}
		replayed, obstacle := c.applier.judgeLost(c.applier.prospectOf(list, &wire.SalvageStep{AsNewest: true}), in)
		if replayed != lost.replayed || (obstacle == "") != lost.sound {
			t.Errorf("%+v: replayed %t, obstacle %q", lost, replayed, obstacle)
		}
	}
}

func TestAVerdictNamesEveryClosedRun(t *testing.T) {
	c := &backedUp{Catalog: New(0, 1, nil)}
	applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "f" merge_rule: MERGE_RULE_NEWEST_WINS}}`,
		`alter_table {table: "t" id: 64 retention {seconds: 5 cutoff: 7200 window_seconds: 3600} downsampling {age_seconds: 1 before: 14400 transform: "x"}}`)
	all := func() *tampv1.CommitRequest {
		req, _ := c.ingestInto([]Cell{{Window: 3600}, {Window: 14400}, {Window: 7200}, {Window: 1 << 60}})
		req.Producer, req.Offsets = "p", &tampv1.Offsets{To: 4}
		return req
	}
	req := all()
	want := []*tampv1.ClosedRun{
		{Index: 0, Closure: tampv1.Closure_CLOSURE_EXPIRED, Cutoff: 7200},
		{Index: 2, Closure: tampv1.Closure_CLOSURE_DOWNSAMPLED, Cutoff: 14400},
		{Index: 3, Closure: tampv1.Closure_CLOSURE_IMPOSSIBLE_WINDOW},
	}
	if got := c.do(commitOf(req)).GetVerdict(); !slices.EqualFunc(got.GetClosedRuns(), want, func(a, b *tampv1.ClosedRun) bool { return proto.Equal(a, b) }) {
		t.Errorf("got %v, want the closed runs %v", got, want)
	}
	req.Runs = req.Runs[1:2]
	c.wantVerdict(t, "the other run", req, committedKind)
	replay := all()
	replay.Runs = replay.Runs[1:3]
	c.wantVerdict(t, "a replay that has the downsampled run again", replay, usedKind)
}
