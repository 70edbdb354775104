package tableops_test

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/packer"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/tableops"
	"github.com/quarrystone/tamp/worker"
)

type sample struct {
	Time time.Time `parquet:"time"`
	X    float64   `parquet:"x"`
}

func newSamplesTable(t *testing.T, targetBytes uint64) string {
	table, c := newName(), startCluster().Client
	must(c.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: table, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Policy: &tampv1.Policy{TargetFileBytes: targetBytes},
		FormatOptions: `{"sort_by":["time"],"window_by":"time","window_seconds":3600}`,
	}))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	return table
}

// writeSamples commits one file. The sum of its values depends on the order in which they are added.
func writeSamples(t *testing.T, table string, seconds ...int64) {
	var samples []sample
	for _, second := range seconds {
		samples = append(samples, sample{time.Unix(second, 0), 1 / float64(3+second)})
	}
	c := startCluster().Client
	data, ingest := must(os.ReadFile(localFile(t, samples...))), must(c.BeginIngestWith(t.Context(), table, parquet.TiedCells))
	defer ingest.Close()
	must(ingest.Commit(t.Context(), must(parquet.UploadRuns(t.Context(), c, store(), ingest, parquet.Place{}, "0", bytes.NewReader(data), int64(len(data))))...))
}

// downsample returns once the table has only so many rows.
func downsample(t *testing.T, table string, rule *tampv1.Downsampling, rows uint64) {
	c := startCluster().Client
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, Downsampling: rule, MergingPaused: new(false)}))
	for now := must(c.GetTable(t.Context(), table)); now.Rows > rows || now.Jobs > 0; now = must(c.GetTable(t.Context(), table)) {
		time.Sleep(20 * time.Millisecond)
	}
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), Downsampling: &tampv1.Downsampling{}}))
}

func sumBy(stepSeconds int64) *tampv1.Downsampling {
	return &tampv1.Downsampling{AgeSeconds: 3600, StepSeconds: stepSeconds, Columns: []*tampv1.FoldedColumn{{Column: "x", Aggregate: tampv1.Aggregate_AGGREGATE_SUM}}}
}

// loseEveryOutput deletes all that merges wrote, and returns how many of those files are live.
func loseEveryOutput(t *testing.T, table string) (live int) {
	for _, f := range liveFiles(t, table) {
		merges := must(startCluster().Client.TraceFile(t.Context(), table, f.Path)).Merges
		paths := []string{f.Path}
		for _, merge := range merges {
			paths = append(paths, merge.Inputs...)
		}
		for _, path := range paths {
			if slices.ContainsFunc(merges, func(merge *tampv1.PastMerge) bool { return strings.HasPrefix(path, merge.Prefix) }) {
				lose(&tampv1.File{Path: path})
			}
		}
		live += min(1, len(merges))
	}
	return live
}

func TestARebuildRepeatsEachDownsamplingByItsOwnRule(t *testing.T) {
	table := newSamplesTable(t, 0)
	writeSamples(t, table, 0, 20, 70, 130)
	writeSamples(t, table, 10, 80, 140)
	downsample(t, table, sumBy(60), 3)
	requireRebuilt(t, table, loseEveryOutput(t, table))

	// An ordinary merge puts a late row beside the folded ones, and the rule then changes.
	writeSamples(t, table, 5, 200)
	mergeAll(t, table)
	requireRebuilt(t, table, loseEveryOutput(t, table))
	downsample(t, table, sumBy(120), 2)
	if lost := loseEveryOutput(t, table); lost != 1 {
		t.Fatalf("%d files were lost", lost)
	}
	requireRebuilt(t, table, 1)
}

func TestARebuildRepeatsADownsamplingByATransform(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 0)
	ingest := must(startCluster().Client.BeginIngest(t.Context(), table))
	must(ingest.Commit(t.Context(), &tampv1.Run{Window: 1_700_000_000, Files: uploadRows(t, ingest, []string{"a=1", "b=2", "c=3"})}))
	ingest.Close()
	concatenate := func(_ string, rows iter.Seq[*format.Row], emit func(*format.Row) error) error {
		var all format.Row
		for row := range rows {
			all.Key, all.Value = bytes.Clone(row.Key), append(all.Value, row.Value...)
		}
		return emit(&all)
	}
	working, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	config := worker.Config{Store: store(), Slots: 1, Mergers: map[string]worker.Merger{sstable.Name: format.Transformer(sstable.Format, concatenate)}}
	go func() { stopped <- worker.Run(working, startCluster().Client, config) }()
	downsample(t, table, &tampv1.Downsampling{AgeSeconds: 3600, Transform: "concatenate"}, 1)
	stop()
	if err := <-stopped; err != nil {
		t.Log(err)
	}
	loseEveryOutput(t, table)
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))[0]; got.New != nil || !strings.Contains(got.Obstacle, "transform") {
		t.Fatalf("with no transform, the rebuild reports %+v", got)
	}
	must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, Transform: concatenate}))
	requireRows(t, table, "c=123")
}

func TestARebuildRepeatsEachOfTwoDeletionsAtItsOwnTime(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 0)
	write(t, table, "a=1", "b=1", "c=1")
	deleteKey(t, table, "b")
	mergeAll(t, table)
	write(t, table, "b=2", "c=2", "d=2")
	deleteKey(t, table, "c")
	mergeAll(t, table)
	loseEveryOutput(t, table)
	o := tableops.RebuildOptions{Table: table}
	for _, key := range []string{"b", "c"} {
		o.Deleted = append(o.Deleted, &tampv1.DeleteRowsRequest{Keys: []*tampv1.KeyRange{{MinKey: []byte(key), MaxKey: []byte(key)}}})
	}
	must(startCluster().Rebuild(t.Context(), o))
	requireRows(t, table, "a=1", "b=2", "d=2")
}

// Of the 40 replays, no guess would pick the right five and their order.
func TestTheRightReplaysAreFoundAmongManyInAnyOrder(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	var batches [][]string
	var files []*tampv1.File
	for i := range 40 {
		if batches = append(batches, []string{fmt.Sprint("a=", i), fmt.Sprintf("k%02d=%d", i, i), fmt.Sprint("z=", i)}); i < 9 {
			files = append(files, write(t, table, batches[i]...))
		}
	}
	output := mergeAll(t, table)[0]
	for _, f := range []*tampv1.File{output, files[0], files[2], files[3], files[6], files[8]} {
		lose(f)
	}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(batches)) {
		replay(t, table, batches[i]...)
	}
	got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))[0]
	if !got.Exact || len(got.Spares) != 5 || len(got.Survivors) != 4 || len(got.Lost) > 0 {
		t.Fatalf("the rebuild reports %+v", got)
	}
	requireRows(t, table, "a=8", "k00=0", "k01=1", "k02=2", "k03=3", "k04=4", "k05=5", "k06=6", "k07=7", "k08=8", "z=8")
}

// ownCluster gives the test a cluster as the release with some level made them. The function that it returns finishes the upgrade.
func ownCluster(t *testing.T, level uint32, settings *tampv1.Settings) (upgrade func()) {
	running := must(local.Start(t.Context(), local.Config{Nodes: 1, Shards: 1, Workers: 1, Settings: settings, StoreArgs: []string{"--no-sync"}, Init: func(ctx context.Context, c *local.Cluster) error {
		member := &tampv1.Member{Id: 1, Name: "n1", Address: c.Addresses()[0]}
		c.Genesis = &tampv1.Genesis{ClusterId: 1, Incarnation: 1, Shards: 1, Replicas: 1, Settings: c.Settings, Level: level, Members: []*tampv1.Member{member}}
		_, err := servertest.Dial(t, member.Address).Init(ctx, &tampv1.InitRequest{Genesis: c.Genesis, Id: member.Id})
		return err
	}}))
	keys, usual := s3store.WithKeys(running.Credentials.AccessKey, running.Credentials.SecretKey), shared
	objects := must(s3store.Open(running.Settings.Store, keys))
	shared = func() (tableops.Cluster, *s3store.Store) {
		return tableops.Cluster{Client: running.Client, Timeout: time.Minute, StoreOptions: []s3store.Option{keys}}, objects
	}
	t.Cleanup(func() {
		shared = usual
		objects.Close()
		check(running.Close())
	})
	return func() { must(running.Client.FinishUpgrade(t.Context())) }
}

func TestRebuildsFromRecordsOfBeforeLevel5(t *testing.T) {
	upgrade := ownCluster(t, wire.Level4, nil)
	unordered, replayed := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0), newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	write(t, unordered, "a=1")
	must(startCluster().Client.CreateBackup(t.Context()))
	write(t, unordered, "a=2")
	gone := write(t, unordered, "a=2", "b=3")
	output := mergeAll(t, unordered)[0]
	write(t, replayed, "a=1", "c=1")
	goneToo := write(t, replayed, "a=2", "b=2")
	mergeAll(t, replayed)
	folded := newSamplesTable(t, 0)
	writeSamples(t, folded, 0, 20, 70)
	downsample(t, folded, sumBy(60), 2)
	upgrade()

	t.Run("consent takes no result whose order is a guess", func(t *testing.T) {
		lose(output)
		lose(gone)
		got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: unordered, AcceptDataLoss: true}))[0]
		if got.New != nil || !got.Refused || !strings.Contains(got.Obstacle, "order") || liveFiles(t, unordered)[0].Path != output.Path {
			t.Errorf("the rebuild reports %+v", got)
		}
	})
	t.Run("a replay is found without a mark", func(t *testing.T) {
		lose(goneToo)
		replay(t, replayed, "a=2", "b=2")
		requireRebuilt(t, replayed, loseEveryOutput(t, replayed))
		requireRows(t, replayed, "a=2", "b=2", "c=1")
	})
	t.Run("a downsampling is guessed", func(t *testing.T) { requireRebuilt(t, folded, loseEveryOutput(t, folded)) })
}

// leavePack uploads a file for each batch as one pack, and commits none.
func leavePack(t *testing.T, table string, batches ...[]string) {
	var files []*packer.File
	for _, rows := range batches {
		ingest := must(startCluster().Client.BeginIngest(t.Context(), table))
		defer ingest.Close()
		original := write(t, newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0), rows...)
		files = append(files, &packer.File{Store: store(), Token: ingest.GetToken(), Prefix: ingest.Path(""), Name: "0.sst", Data: stored(t, original)})
	}
	if new(packer.Packer).Upload(t.Context(), files); !packname.IsPacked(files[0].Path) {
		t.Fatalf("the upload gave %+v", files[0])
	}
}

func TestARebuildFindsRowsInPacksOfWhichTheCatalogKnowsNothing(t *testing.T) {
	c := startCluster().Client
	rebuild := func(table string, want ...string) {
		t.Helper()
		must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, Packs: new(true)}))
		if requireRebuilt(t, table, 1); !slices.Equal(keysOfPacked(t, table), want) {
			t.Errorf("the table has %q, want %q", keysOfPacked(t, table), want)
		}
	}
	replayed := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 0)
	write(t, replayed, "a=1", "d=1")
	gone := write(t, replayed, "b=2")
	lose(mergeAll(t, replayed)[0])
	lose(gone)
	leavePack(t, replayed, []string{"c=never"}, []string{"b=2"})
	rebuild(replayed, "a", "b", "d")

	// So it is after a rollback: the store has a file's inputs, whose records are gone.
	rolledBack := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 0)
	leavePack(t, rolledBack, []string{"a=1", "c=1"}, []string{"b=2"})
	lose(write(t, rolledBack, "a=1", "b=2", "c=1"))
	rebuild(rolledBack, "a", "b", "c")
}
