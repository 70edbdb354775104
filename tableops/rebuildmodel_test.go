package tableops_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// A life is one table's random writes, merges and deletions. Each row that it writes is different.
type life struct {
	history
	rule    tampv1.MergeRule
	keys    int
	deleted []*tampv1.DeleteRowsRequest
	// written has every row that no deletion covers.
	written map[string]bool
	deletes bool
	// notes say what was lost and done, for a failure's message.
	notes []string
}

// Tables of both merge rules, with hot keys, merges in parts and in slices, and deletions, live beside backups that expire and a collector
// that runs now and then. The store then loses or damages random files. The dry run, the exact rebuild and the one with consent are
// compared with the rows that each table had.
func TestRebuildsOfRandomLossesAgreeWithTheirDryRunAndKeepEachSurvivingRowOnce(t *testing.T) {
	const tables, rounds = 32, 4
	ownCluster(t, wire.ReleaseLevel, hasty())
	c, random := startCluster().Client, rand.New(rand.NewPCG(*historySeed, 0))
	var lives []*life
	for i := range tables {
		l := &life{rule: []tampv1.MergeRule{appendOnly, newestWins}[i%2], keys: []int{2, 8, 24}[i%3], written: map[string]bool{}, deletes: i%5 == 0}
		l.table, l.random = newMergedTable(t, l.rule, []uint64{0, 3000, 3000, 6000}[i/2%4]), rand.New(rand.NewPCG(*historySeed, uint64(i)+1))
		if i/2%4 > 1 {
			setPolicy(t, l.table, &tampv1.Policy{FullRunBytes: 12_000})
		}
		lives = append(lives, l)
	}
	var backups []string
	for round := range rounds {
		var group sync.WaitGroup
		var collected []string
		for _, l := range lives {
			if l.random.IntN(3) == 0 && round < rounds-1 {
				collected = append(collected, l.table)
			}
			group.Go(func() { l.step(t, round == rounds-1) })
		}
		group.Wait()
		if backups = append(backups, must(c.CreateBackup(t.Context()))); round > 0 && random.IntN(2) == 0 {
			check(c.DeleteBackup(t.Context(), &tampv1.DeleteBackupRequest{Id: backups[0]}))
			backups = backups[1:]
		}
		collect(t, collected...)
	}
	var mu sync.Mutex
	outcomes := map[string]int{}
	t.Run("each", func(t *testing.T) {
		for i, l := range lives {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				t.Parallel()
				outcome := l.loseAndRebuild(t)
				if t.Failed() {
					t.Log(strings.Join(l.notes, "\n"))
				}
				mu.Lock()
				defer mu.Unlock()
				outcomes[outcome]++
			})
		}
	})
	if t.Log(outcomes); outcomes["exact"] == 0 || outcomes["inexact"] == 0 {
		t.Errorf("the losses were too much alike: %v", outcomes)
	}
}

func (l *life) step(t *testing.T, isLast bool) {
	for range 2 {
		for range 1 + l.random.IntN(3) {
			l.write(t)
		}
		switch l.random.IntN(3) {
		case 0:
			l.mergeEverything(t)
		case 1:
			l.mergeNeighbours(t)
		}
	}
	if l.deletes && l.random.IntN(2) == 0 {
		key := []byte{byte('a' + l.random.IntN(l.keys))}
		l.deleted = append(l.deleted, &tampv1.DeleteRowsRequest{Table: l.table, Keys: []*tampv1.KeyRange{{MinKey: key, MaxKey: key}}})
		must(startCluster().Client.DeleteRows(t.Context(), l.deleted[len(l.deleted)-1]))
		maps.DeleteFunc(l.written, func(row string, _ bool) bool { return row[0] == key[0] })
		l.mergeEverything(t)
	} else if isLast {
		l.mergeEverything(t)
	}
}

func (l *life) write(t *testing.T) {
	var rows []string
	first := l.random.IntN(l.keys)
	for key := first; key < min(l.keys, first+1+l.random.IntN(8)); key++ {
		copies := 1
		if l.rule == appendOnly {
			copies += l.random.IntN(24 / l.keys)
		}
		for range copies {
			row := fmt.Sprintf("%c=%s", 'a'+key, noise(l.random, 1200))
			rows, l.written[row] = append(rows, row), true
		}
	}
	write(t, l.table, rows...)
}

// loseAndRebuild says how the table was mended.
func (l *life) loseAndRebuild(t *testing.T) string {
	before := rowsOf(t, l.table)
	surviving, damaged := l.loseSome(t)
	rebuild := func(o tableops.RebuildOptions) []tableops.RebuiltFile {
		o.Table, o.Contents = l.table, damaged
		if o.AcceptDataLoss {
			o.Deleted = l.deletionsToName(t)
		}
		return must(startCluster().Rebuild(t.Context(), o))
	}
	forecast, allExact := rebuild(tableops.RebuildOptions{DryRun: true}), true
	for i, got := range rebuild(tableops.RebuildOptions{}) {
		if allExact = allExact && got.Exact; forecast[i].Obstacle == "" && !got.Exact {
			t.Errorf("the dry run saw no obstacle, and the rebuild reports %+v", got)
		}
	}
	if allExact {
		requireRows(t, l.table, before...)
		return "exact"
	}
	for _, got := range rebuild(tableops.RebuildOptions{AcceptDataLoss: true}) {
		l.notes = append(l.notes, fmt.Sprintf("%+v", got))
		if got.New == nil && !got.Removed {
			t.Log(got.Obstacle)
			return "not mended"
		}
	}
	after := map[string]bool{}
	for _, row := range rowsOf(t, l.table) {
		if after[row] || !l.written[row] {
			t.Errorf("the row %.12s is repeated, deleted or damaged", row)
		}
		after[row] = true
	}
	for _, row := range before {
		if surviving[row] && !after[row] {
			t.Errorf("the row %.12s survives in the store, and is not in the table", row)
		}
	}
	return "inexact"
}

// deletionsToName returns those that the records of the table's missing files have.
func (l *life) deletionsToName(t *testing.T) (named []*tampv1.DeleteRowsRequest) {
	numbers := map[uint64]bool{}
	must(startCluster().Verify(t.Context(), tableops.VerifyOptions{Tables: []string{l.table}, Contents: true, Found: func(f tableops.Finding) {
		if f.Kind != tableops.Missing && f.Kind != tableops.Damaged {
			return
		}
		for _, merge := range must(startCluster().Client.TraceFile(t.Context(), l.table, f.Path)).Merges {
			for _, d := range merge.GetMaking().GetDeletions() {
				numbers[d.Number] = true
			}
		}
	}}))
	for _, number := range slices.Sorted(maps.Keys(numbers)) {
		named = append(named, l.deleted[number-1])
	}
	return named
}

// loseSome loses or damages live files and their ancestors. It returns the rows of the sound ones to which the records lead.
func (l *life) loseSome(t *testing.T) (surviving map[string]bool, damaged bool) {
	live, paths, trace := liveFiles(t, l.table), map[string]bool{}, &tampv1.FileTrace{Merges: l.merges(t)}
	makerOf := ancestry.Makers(trace)
	for _, f := range live {
		paths[f.Path] = true
	}
	for _, merge := range trace.Merges {
		if note := fmt.Sprintf("%s merged %s into %v", merge.Prefix, merge.Inputs, merge.GetMaking().GetOutputRows()); !slices.Contains(l.notes, note) {
			l.notes = append(l.notes, note)
		}
		for _, path := range merge.Inputs {
			paths[path] = true
		}
	}
	rowsIn := map[string][]string{}
	ofOutputs, ofOthers := 0.2+0.7*l.random.Float64(), []float64{0, 0.1, 0.3}[l.random.IntN(3)]
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		size, err := store().Stat(t.Context(), path)
		if err != nil {
			continue // Tamp has deleted it.
		}
		data, share := bytesOf(t, &tampv1.File{Path: path, Bytes: uint64(size)}), ofOthers
		if makerOf(path) != nil {
			share = ofOutputs
		}
		switch {
		case l.random.Float64() >= share:
			codec := must(sstable.Format.Codec(&tampv1.TableSpec{Format: sstable.Name, MergeRule: l.rule}))
			must(format.Describe(codec, bytes.NewReader(data), size, func(row *format.Row) { rowsIn[path] = append(rowsIn[path], fmt.Sprintf("%s=%s", row.Key, row.Value)) }))
			l.notes = append(l.notes, fmt.Sprintf("%s survives with %.6s", path, rowsIn[path]))
		case l.random.IntN(4) == 0:
			data[100], damaged = data[100]^1, true
			overwrite(t, path, data)
		default:
			lose(&tampv1.File{Path: path})
		}
	}
	surviving = map[string]bool{}
	opened := map[*tampv1.PastMerge]bool{}
	for queue := pathsOf(live); len(queue) > 0; queue = queue[1:] {
		for _, row := range rowsIn[queue[0]] {
			surviving[row] = true
		}
		if maker := makerOf(queue[0]); rowsIn[queue[0]] == nil && !opened[maker] {
			queue, opened[maker] = append(queue, maker.GetInputs()...), true
		}
	}
	return surviving, damaged
}

func pathsOf(files []*tampv1.File) (paths []string) {
	for _, f := range files {
		paths = append(paths, f.Path)
	}
	return paths
}

func overwrite(t *testing.T, path string, data []byte) {
	lose(&tampv1.File{Path: path})
	check(store().Put(t.Context(), path, bytes.NewReader(data), int64(len(data))))
}
