package tableops_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

const (
	appendOnly = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	newestWins = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
)

// hasty settings let a test wait for garbage to go.
func hasty() *tampv1.Settings { return &tampv1.Settings{DeleteDelayMs: 100, SafeDefaults: true} }

// collect lets Tamp delete the garbage of some tables, and then pauses that again.
func collect(t *testing.T, tables ...string) {
	c := startCluster().Client
	for _, table := range tables {
		must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(false)}))
	}
	for _, table := range tables {
		for must(c.GetTable(t.Context(), table)).GarbageFiles > 0 {
			time.Sleep(50 * time.Millisecond)
		}
		must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(true)}))
	}
}

// everyFifth returns long rows for the keys below 100 that are, or are not, multiples of five.
func everyFifth(random *rand.Rand, fifth bool) (rows []string) {
	for i := range 100 {
		if i%5 == 0 == fifth {
			rows = append(rows, fmt.Sprintf("k%02d=%s", i, noise(random, 400)))
		}
	}
	return rows
}

// In each table, a backup keeps a merge's first input, and Tamp deletes the second. The record of that merge is then only a part of it.
func TestAMergeOfWhichABackupKeptOnlyAPart(t *testing.T) {
	for _, level := range []uint32{wire.Level5, wire.Level6} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { testPartialRecords(t, level) })
	}
}

func testPartialRecords(t *testing.T, level uint32) {
	upgrade, random := ownCluster(t, level, hasty()), rand.New(rand.NewPCG(1, 0))
	kept, deleted := everyFifth(random, true), everyFifth(random, false)
	judged, replayed, shortly := newMergedTable(t, newestWins, 0), newMergedTable(t, newestWins, 0), newMergedTable(t, appendOnly, 0)
	spread, spreadNewest, forgetful := newMergedTable(t, appendOnly, 5000), newMergedTable(t, newestWins, 5000), newMergedTable(t, appendOnly, 5000)
	tables := []string{judged, replayed, shortly, spread, spreadNewest, forgetful}
	for _, table := range tables {
		write(t, table, kept...)
	}
	must(startCluster().Client.CreateBackup(t.Context()))
	for _, table := range tables {
		write(t, table, deleted...)
		rewriteAll(t, table)
	}
	write(t, forgetful, "k50x=1")
	setPolicy(t, forgetful, &tampv1.Policy{OwnPlanner: new(false), FullRunBytes: 10_000})
	first := liveFiles(t, forgetful)[0]
	if mergeAll(t, forgetful)[0].Path != first.Path {
		t.Fatal("the second merge did not leave the first file alone")
	}
	collect(t, tables...)
	upgrade()
	all := slices.Sorted(slices.Values(slices.Concat(kept, deleted)))

	// mergeOnceMore loses the table's first file, and the merge of all its files.
	mergeOnceMore := func(table string) (first *tampv1.File) {
		first = liveFiles(t, table)[0]
		write(t, table, "a=1", "z=1")
		setPolicy(t, table, &tampv1.Policy{TargetFileBytes: 1 << 20, FullRunBytes: 1 << 30})
		lose(rewriteAll(t, table)[0])
		lose(first)
		return first
	}

	t.Run("is not called rebuildable", func(t *testing.T) {
		lose(liveFiles(t, judged)[0])
		if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: judged, DryRun: true}))[0]; !strings.Contains(got.Obstacle, "that it was merged from") {
			t.Errorf("the dry run reports %+v", got)
		}
	})
	for table, replays := range map[string][][]string{replayed: {kept, deleted}, shortly: {deleted}} {
		t.Run(fmt.Sprint("takes ", len(replays), " replays"), func(t *testing.T) {
			lose(liveFiles(t, table)[0])
			for _, rows := range replays {
				replay(t, table, rows...)
			}
			requireRebuilt(t, table, 1)
			requireRows(t, table, all...)
		})
	}
	for name, table := range map[string]string{"append-only": spread, "newest-wins": spreadNewest} {
		t.Run("is not read in the place of its sound outputs, "+name, func(t *testing.T) {
			first := mergeOnceMore(table)
			must(startCluster().Client.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(false)}))
			if got := acceptLoss(t, table)[0]; got.New == nil {
				t.Fatalf("the rebuild reports %+v", got)
			}
			want := slices.DeleteFunc(slices.Clone(all), func(row string) bool { return row[:3] <= string(first.MaxKey) && slices.Contains(deleted, row) })
			requireRows(t, table, slices.Concat([]string{"a=1"}, want, []string{"z=1"})...)
			if !must(startCluster().Client.GetTable(t.Context(), table)).DeletingPaused {
				t.Error("the ancestors of an inexact result are left to the collector")
			}
		})
	}
	t.Run("is not read beside a file that descends from it", func(t *testing.T) {
		mergeOnceMore(forgetful)
		wantRefusal(t, acceptLoss(t, forgetful), "may have some of the result's rows too")
	})
}

// A backup keeps the first two files. Tamp deletes their merge's output and that of the next merge, and with those the garbage's records that lead to them.
func TestConsentKeepsTheRowsOfABackupsFilesBeyondDeletedMerges(t *testing.T) {
	for _, level := range []uint32{wire.Level5, wire.Level6} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { testDeletedMerges(t, level) })
	}
}

func testDeletedMerges(t *testing.T, level uint32) {
	ownCluster(t, level, hasty())
	tables := map[tampv1.MergeRule]string{appendOnly: newMergedTable(t, appendOnly, 0), newestWins: newMergedTable(t, newestWins, 0)}
	kept := map[string]*tampv1.File{}
	for _, table := range tables {
		write(t, table, "a=1", "z=1")
		kept[table] = write(t, table, "b=2")
		write(t, table, "c=3")
	}
	must(startCluster().Client.CreateBackup(t.Context()))
	for _, table := range tables {
		rewriteFrom(t, table, 1)
		write(t, table, "d=4")
		rewriteFrom(t, table, 1)
		rewriteAll(t, table)
	}
	collect(t, tables[appendOnly], tables[newestWins])
	for _, table := range tables {
		lose(liveFiles(t, table)[0])
		// Level 5 keeps nothing that leads to those files, so it can only name them.
		if got := acceptLoss(t, table)[0]; slices.Contains(got.Unlinked, kept[table].Path) != (level == wire.Level5) {
			t.Errorf("the rebuild reports %+v", got)
		}
		if level == wire.Level6 {
			requireRows(t, table, "a=1", "b=2", "c=3", "z=1")
		}
	}
}

// The merge of the removed file is a dead end, just like one whose output was merged onward and deleted.
func TestConsentBringsBackNoRowOfAFileThatWasRemoved(t *testing.T) {
	table := newMergedTable(t, appendOnly, 0)
	write(t, table, "a=1", "z=1")
	write(t, table, "b=removed")
	write(t, table, "c=removed")
	must(startCluster().RemoveFile(t.Context(), tableops.RemoveOptions{Table: table, Path: rewriteFrom(t, table, 1)[1].Path, Force: true}))
	gone := write(t, table, "d=2", "e=2", "f=2")
	lose(rewriteAll(t, table)[0])
	lose(gone)
	acceptLoss(t, table)
	requireRows(t, table, "a=1", "z=1")
}

// The repeat of the first merge has rows of all its outputs, and nothing says which of them the removed one had.
func TestConsentBringsBackNoRowOfASiblingThatWasRemoved(t *testing.T) {
	table, random := newMergedTable(t, appendOnly, 5000), rand.New(rand.NewPCG(1, 0))
	write(t, table, everyFifth(random, true)...)
	gone := write(t, table, everyFifth(random, false)...)
	outputs := rewriteAll(t, table)
	must(startCluster().RemoveFile(t.Context(), tableops.RemoveOptions{Table: table, Path: outputs[1].Path, Force: true}))
	write(t, table, "a=1", "z=1")
	setPolicy(t, table, &tampv1.Policy{TargetFileBytes: 1 << 20, FullRunBytes: 1 << 30})
	for _, file := range []*tampv1.File{rewriteAll(t, table)[0], outputs[0], outputs[1], gone} {
		lose(file)
	}
	wantRefusal(t, acceptLoss(t, table), "remove-file")
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true, UndoDeletions: true}))[0]; got.New == nil {
		t.Errorf("with leave to bring rows back, the rebuild reports %+v", got)
	}
}

// All the rows have one key, so the lost file's range of keys does not tell its rows from its sibling's.
func TestConsentBringsBackNoRowOfAKeyThatARemovedSiblingShared(t *testing.T) {
	table, random := newMergedTable(t, appendOnly, 5000), rand.New(rand.NewPCG(1, 0))
	var inputs []*tampv1.File
	for range 2 {
		var rows []string
		for range 20 {
			rows = append(rows, "k="+noise(random, 400))
		}
		inputs = append(inputs, write(t, table, rows...))
	}
	outputs := rewriteAll(t, table)
	must(startCluster().RemoveFile(t.Context(), tableops.RemoveOptions{Table: table, Path: outputs[0].Path, Force: true}))
	for _, file := range []*tampv1.File{outputs[0], outputs[1], inputs[1]} {
		lose(file)
	}
	wantRefusal(t, acceptLoss(t, table), "remove-file")
}

// The first and the third file of one key are lost, each with one of its inputs. The first leaves its surviving rows to the third.
func TestKnownBugConsentReordersAKeyThatTwoLostFilesShare(t *testing.T) {
	table, random := newMergedTable(t, appendOnly, 5000), rand.New(rand.NewPCG(1, 0))
	var inputs []*tampv1.File
	for range 10 {
		var rows []string
		for range 5 {
			rows = append(rows, "k="+noise(random, 400))
		}
		inputs = append(inputs, write(t, table, rows...))
	}
	outputs, before := rewriteAll(t, table), rowsOf(t, table)
	for _, file := range []*tampv1.File{outputs[0], outputs[2], inputs[0], inputs[5]} {
		lose(file)
	}
	acceptLoss(t, table)
	after, want := rowsOf(t, table), slices.Concat(before[5:25], before[30:])
	if !slices.Equal(slices.Sorted(slices.Values(after)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("the table has %d rows, which are not the %d that survive", len(after), len(want))
	}
	var wrong error
	if !slices.Equal(after, want) {
		wrong = errors.New("the key's rows are not in the order of their writes")
	}
	known.Bug(t, wrong)
}
