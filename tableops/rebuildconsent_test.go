package tableops_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestConsentKeepsTheSurvivingRowsOfAnUnsortedTableThatHasAnotherFile(t *testing.T) {
	table, c := newName(), startCluster().Client
	must(c.CreateTable(t.Context(), &tampv1.TableSpec{Name: table, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"unsorted":true}`}))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	add := func(x int64) *tampv1.File { return upload(t, table, localFile(t, reading[int64]{x, "acme", x})) }
	add(1)
	gone := add(2)
	add(3)
	lose(mergeAll(t, table)[0])
	lose(gone)
	add(4)
	got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true}))[0]
	if got.New.GetRows() != 2 || must(c.GetTable(t.Context(), table)).Rows != 3 {
		t.Fatalf("the rebuild reports %+v", got)
	}
}

func acceptLoss(t *testing.T, table string, deleted ...string) []tableops.RebuiltFile {
	o := tableops.RebuildOptions{Table: table, AcceptDataLoss: true}
	for _, keys := range deleted {
		o.Deleted = append(o.Deleted, &tampv1.DeleteRowsRequest{Keys: []*tampv1.KeyRange{{MinKey: []byte(keys[:1]), MaxKey: []byte(keys[len(keys)-1:])}}})
	}
	return must(startCluster().Rebuild(t.Context(), o))
}

func wantRefusal(t *testing.T, report []tableops.RebuiltFile, cause string) {
	t.Helper()
	if got := report[0]; got.New != nil || !got.Refused || !strings.Contains(got.Obstacle, cause) {
		t.Fatalf("the rebuild reports %+v, want a refusal since %s", got, cause)
	}
}

// Each key's rows fill several files, of which any may be lost. So may one ingest, and with it only its own rows.
func TestConsentKeepsEachSurvivingRowOnceAmongFilesThatShareKeys(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 2000)
			var ingests, outputs []*tampv1.File
			var written [][]string
			for range 1 + seed%2 {
				for range 3 {
					var rows []string
					for range 30 {
						rows = append(rows, fmt.Sprintf("%c=%s", 'a'+random.IntN(1+int(seed%3)), noise(random, 200)))
					}
					slices.Sort(rows)
					ingests, written = append(ingests, write(t, table, rows...)), append(written, rows)
				}
				outputs = append(outputs, rewriteAll(t, table)...)
			}
			live, gone := liveFiles(t, table), random.IntN(len(ingests))
			if len(live) < 3 {
				t.Fatalf("the merge has %d outputs", len(live))
			}
			if seed%4 == 0 {
				// No record of the other files' merges names the file that takes this one's place.
				lose(live[0])
				requireRebuilt(t, table, 1)
			}
			lose(ingests[gone])
			for _, f := range outputs {
				if random.IntN(3) > 0 || f.Path == live[1].Path {
					lose(f)
				}
			}
			for _, got := range acceptLoss(t, table) {
				if got.New == nil && !got.Removed {
					t.Fatalf("the rebuild reports %+v", got)
				}
			}
			left := map[string]int{}
			for _, row := range rowsOf(t, table) {
				left[row]++
			}
			for i, rows := range written {
				for _, row := range rows {
					if left[row] > 1 || left[row] == 0 && i != gone {
						t.Fatalf("the table has a row of ingest %d %d times", i, left[row])
					}
				}
			}
		})
	}
}

// rewriteAll is mergeAll by one job, which moves no file.
func rewriteAll(t *testing.T, table string) []*tampv1.File { return rewriteFrom(t, table, 0) }

// rewriteFrom leaves out some of the oldest runs.
func rewriteFrom(t *testing.T, table string, oldest int) []*tampv1.File {
	c := startCluster().Client
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, Policy: &tampv1.Policy{OwnPlanner: new(true)}, MergingPaused: new(false)}))
	must(c.SubmitJob(t.Context(), table, must(c.List(t.Context(), &tampv1.ListFilesRequest{Table: table, ReadsPacks: true})).Runs[oldest:]...))
	awaitJobs(t, table)
	return liveFiles(t, table)
}

func noise(random *rand.Rand, length int) string {
	text := make([]byte, length)
	for i := range text {
		text[i] = byte('0' + random.IntN(10))
	}
	return string(text)
}

// A change of columns changes the hashes of the ancestors' rows, which must still equal their copies in the neighbours.
func TestConsentMendsAnUnsortedTableWhoseMergeHadSeveralOutputs(t *testing.T) {
	for name, change := range map[string]func(table string) (added uint64){
		"unchanged": func(string) uint64 { return 0 },
		"dropped": func(table string) uint64 {
			must(startCluster().Client.DeclareSchema(t.Context(), &tampv1.DeclareSchemaRequest{Table: table, Drop: []string{"x"}}))
			return 0
		},
		"widened": func(table string) uint64 { return upload(t, table, localFile(t, reading[int64]{X: 1 << 40})).Rows },
	} {
		t.Run(name, func(t *testing.T) { mendUnsorted(t, change) })
	}
}

func mendUnsorted(t *testing.T, change func(table string) (added uint64)) {
	table, c := newName(), startCluster().Client
	must(c.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: table, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"unsorted":true}`, Policy: &tampv1.Policy{TargetFileBytes: 200_000},
	}))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	random := rand.New(rand.NewPCG(1, 0))
	var ingests []*tampv1.File
	for range 8 {
		var rows []reading[int32]
		for range 1000 {
			rows = append(rows, reading[int32]{random.Int64(), noise(random, 100), random.Int32()})
		}
		ingests = append(ingests, upload(t, table, localFile(t, rows...)))
	}
	outputs := rewriteAll(t, table)
	if len(outputs) < 3 {
		t.Fatalf("the merge has %d outputs", len(outputs))
	}
	added := change(table)
	lose(ingests[0])
	lose(outputs[0])
	lose(outputs[1])
	report := acceptLoss(t, table)
	if rows := must(c.GetTable(t.Context(), table)).Rows; rows != 7000+added {
		t.Fatalf("the table has %d rows, and the rebuild reports %+v", rows, report)
	}
}

func TestConsentKeepsARowThatAnUnrelatedFileHasToo(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 1)
	gone := write(t, table, "a=1")
	write(t, table, "a=2", "a=3")
	outputs := rewriteAll(t, table)
	write(t, table, "a=2")
	lose(gone)
	lose(outputs[0])
	lose(outputs[1])
	for _, got := range acceptLoss(t, table) {
		if got.New == nil && !got.Removed {
			t.Fatalf("the rebuild reports %+v", got)
		}
	}
	requireRows(t, table, "a=2", "a=3", "a=2")
}

func TestConsentRepeatsNamedDeletionsAndSparesLaterWrites(t *testing.T) {
	for _, rule := range []tampv1.MergeRule{tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS} {
		table := newMergedTable(t, rule, 0)
		write(t, table, "a=1", "b=secret", "d=1", "f=1")
		gone := write(t, table, "c=2")
		mergeAll(t, table)
		deleteKey(t, table, "b")
		write(t, table, "b=later", "e=secret")
		mergeAll(t, table)
		deleteKey(t, table, "e")
		write(t, table, "e=later")
		mergeAll(t, table)
		loseEveryOutput(t, table)
		lose(gone)
		wantRefusal(t, acceptLoss(t, table), "--undo-deletions")
		wantRefusal(t, acceptLoss(t, table, "b"), "deletions 1 and 2")
		wantRefusal(t, acceptLoss(t, table, "a-d", "e"), `deletion 1 took keys "b", and you have named keys "a" to "d"`)
		if got := acceptLoss(t, table, "b", "e")[0]; got.New == nil {
			t.Fatalf("the rebuild reports %+v", got)
		}
		requireRows(t, table, "a=1", "b=later", "d=1", "e=later", "f=1")
	}
}

// The first deletion is among the lost file's records. The second took rows only from its sibling.
func TestConsentBringsBackNoRowThatWasDeletedFromASibling(t *testing.T) {
	table, c := newName(), startCluster().Client
	must(c.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: table, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"unsorted":true}`, Policy: &tampv1.Policy{TargetFileBytes: 200_000},
	}))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	ingests, random := []*tampv1.File{}, rand.New(rand.NewPCG(1, 0))
	for batch := range int64(8) {
		var rows []reading[int64]
		for i := range int64(1000) {
			rows = append(rows, reading[int64]{1000*batch + i, noise(random, 100), 0})
		}
		ingests = append(ingests, upload(t, table, localFile(t, rows...)))
	}
	first := rewriteAll(t, table)[0]
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, Policy: &tampv1.Policy{OwnPlanner: new(false)}}))
	var deleted []*tampv1.DeleteRowsRequest
	for _, where := range []string{"k = 1", "k = 7999"} {
		deleted = append(deleted, &tampv1.DeleteRowsRequest{Table: table, Where: must(predicate.Parse(where))})
		must(c.DeleteRows(t.Context(), deleted[len(deleted)-1]))
		mergeAll(t, table)
	}
	lose(first)
	lose(liveFiles(t, table)[0])
	lose(ingests[1])
	report := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true, Deleted: deleted[:1]}))
	// Only the lost file's rows of the second ingest are gone.
	if want := 8000 - 2 - (report[0].Old.Rows - 999); report[0].New.GetRows() != 999 || must(c.GetTable(t.Context(), table)).Rows != want {
		t.Fatalf("the table has not %d rows, and the rebuild reports %+v", want, report)
	}
}
