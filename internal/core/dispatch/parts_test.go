package dispatch

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A new leader plans the next round of every merge that waits for one, and those must fit in entries.
func TestRoundsOfManyMergesAreDecidedAFewAtATime(t *testing.T) {
	const merges, files = 24, 60
	r := newRig(t, nil, "t")
	r.Follow()
	key := func(n int) []byte { return fmt.Appendf(nil, "%04000d", n) }
	commit := func(lease *wire.Outcome, window int64, offset, count int) {
		token, run := lease.GetLease().GetToken(), &tampv1.Run{Window: window}
		for n := range count {
			path := fmt.Sprint(rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), token), n)
			run.Files = append(run.Files, &tampv1.File{Path: path, Bytes: 1 << 30, Rows: 2, MinKey: key(4*n + offset), MaxKey: key(4*n + offset + 3)})
		}
		r.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{run}})}})
	}
	for i := range uint64(merges) {
		window, positions := int64(i), []uint64{2*i + 1, 2*i + 2}
		commit(r.apply(beginIngest("t")), window, 0, files)
		commit(r.apply(beginIngest("t")), window, 2, files)
		round := &wire.MergeRound{MayCut: true, Parts: []*wire.Part{{Position: positions[0], MinKey: key(0), MaxKey: key(3)}}}
		commit(r.grant(&wire.Grant{Table: rules.MaxShards, Window: window, Positions: positions, Round: round}), window, 0, 1)
	}
	r.Lead()
	decided := 0
	for decisions := r.TakeDecisions(); len(decisions) > 0; decisions = r.TakeDecisions() {
		if size := len(wire.EncodeEntry(&wire.Entry{Commands: decisions})); size > 2<<20 {
			t.Fatalf("%d rounds take %d bytes", len(decisions), size)
		}
		decided += len(decisions)
	}
	if decided != merges {
		t.Errorf("%d of %d rounds were decided", decided, merges)
	}
}

// Each file that spans a whole island is given all of the island's cut keys.
func TestOneRoundOfCutsStaysSmallWhateverItsKeys(t *testing.T) {
	const files, wideRuns = 4000, 39
	key := func(n int) string { return fmt.Sprintf("%0120d", n) }
	island := coretable.Island{Bytes: (files + wideRuns) << 30}
	for run := range uint64(wideRuns) {
		island.Files = append(island.Files, coretable.FileOutline{Position: catalog.Position(2 + run), MinKey: key(0), MaxKey: key(files)})
	}
	for n := range files {
		island.Files = append(island.Files, coretable.FileOutline{Position: 1, MinKey: key(n), MaxKey: key(n)})
	}
	p := partPlanner{policy: &tampv1.Policy{FullRunBytes: 1 << 30, TargetFileBytes: 1 << 30}, mayCut: true}
	round := &wire.MergeRound{Parts: p.round([]coretable.Island{island})}
	if len(round.Parts) != wideRuns || round.SizeVT() > 4<<20 {
		t.Errorf("the round has %d parts in %d bytes", len(round.Parts), round.SizeVT())
	}
}

// A purge holds runs whatever their metadata, so it may have more parts than one command can list.
func TestAPurgeOfMuchMetadataGoesInBoundedRoundsAndEnds(t *testing.T) {
	const runs, files, keyBytes = 3, 240, 4000
	r := newRig(t, nil, "t")
	r.cuts = true
	for run := range runs {
		var list []*tampv1.File
		for n := range files {
			key := fmt.Appendf(nil, "%0*d", keyBytes, run*files+n)
			list = append(list, &tampv1.File{Bytes: 1 << 30, Rows: 1, MinKey: key, MaxKey: key, Tombstones: new(uint64(1))})
		}
		r.commitFiles(r.apply(beginIngest("t")), list, nil)
	}
	r.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Merge: &tampv1.Cells{}}}})
	for g := r.plan("w"); g != nil; g = r.plan("w") {
		if size := commandOf(g).Request().EntryBytes(); size > maxRoundBytes+1000 {
			t.Fatalf("a grant takes %d bytes", size)
		}
		job, drops := r.grant(g), &tampv1.Drops{}
		for _, run := range inputs(job) {
			drops.Tombstones += uint64(len(run.GetFiles()))
		}
		r.commitFiles(job, nil, drops)
	}
	if left := r.catalog.Reader().Table("t").Info().GetFiles(); left != 0 {
		t.Errorf("%d files of tombstones are left", left)
	}
}

func TestARoundHasABoundedNumberOfParts(t *testing.T) {
	const files = 5 * maxRoundParts
	key := func(n int) string { return fmt.Sprintf("%08d", n) }
	chain, lone := coretable.Island{Bytes: files << 30}, []coretable.Island(nil)
	for n := range files {
		f := coretable.FileOutline{Position: catalog.Position(1 + n%2), Bytes: 1 << 30, MinKey: key(2 * n), MaxKey: key(2*n + 3), Tombstones: runstore.DeclaredTombstones}
		chain.Files = append(chain.Files, f)
		lone = append(lone, coretable.Island{Files: []coretable.FileOutline{f}, MinKey: f.MinKey, MaxKey: f.MinKey, Bytes: f.Bytes})
	}
	p := partPlanner{policy: &tampv1.Policy{FullRunBytes: 1 << 30, TargetFileBytes: 1 << 30}, mayCut: true, purge: true, first: 1, drops: true}
	if cuts, packs := len(p.round([]coretable.Island{chain})), len(p.round(lone)); cuts != maxRoundParts || packs != maxRoundParts {
		t.Errorf("a round has %d cuts, and another %d packs", cuts, packs)
	}
}
