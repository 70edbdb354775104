package compat

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var redescribe = flag.Bool("redescribe", false, "rewrite the descriptions, after a change of wording or a new field; read the diff")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eachFixture(t *testing.T, test func(t *testing.T, fixture string)) {
	fixtures, err := filepath.Glob("testdata/*")
	if err != nil || len(fixtures) == 0 {
		t.Fatal("found no fixture", err)
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) { test(t, fixture) })
	}
}

func TestOldDataFoldersHoldWhatTheyDid(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		folder, err := logstore.Open(vfs.Default, copyOfData(t, fixture))
		must(t, err)
		defer folder.Close()
		identity, err := folder.Identity()
		must(t, err)
		expect(t, fixture, "member", line("member", identity))
		for shard := range identity.Genesis.Shards {
			boot := bootOf(t, folder, shard)
			snapshot := replay(t, folder, shard, replica.Boot{State: boot.State})
			expect(t, fixture, fmt.Sprint("snapshot-", shard), line("log", boot.State)+describe(t, snapshot))
			expect(t, fixture, fmt.Sprint("shard-", shard), describe(t, replay(t, folder, shard, boot)))
		}
	})
}

func TestANodeServesAnOldDataFolder(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		n := openNode(t, copyOfData(t, fixture))
		for shard := range n.Genesis().Shards {
			var got string
			read(t, n, shard, func(c *catalog.Reader) { got = describeTables(c) })
			want, err := os.ReadFile(filepath.Join(fixture, fmt.Sprint("shard-", shard, ".txt")))
			must(t, err)
			if !strings.HasPrefix(string(want), got+"settings ") {
				t.Errorf("shard %d serves other tables:\n%s", shard, got)
			}
		}
	})
}

// Package crashed restores such backups.
func TestOldBackupsHoldWhatTheyDid(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		settings := &tampv1.Settings{Store: oldStore(t, fixture)}
		vault, err := backup.Open(settings)
		must(t, err)
		defer vault.Close()
		list, err := vault.List(t.Context())
		if err != nil || len(list) != 1 || !list[0].Complete() || !list[0].Uses.GetExported() || len(list[0].Uses.GetClones()) != 1 {
			t.Fatal(list, err)
		}
		for shard := range list[0].Shards {
			c, err := vault.Load(t.Context(), list[0], shard)
			must(t, err)
			compare(t, filepath.Join(fixture, fmt.Sprint("shard-", shard, ".txt")), describe(t, c))

		}
	})
}

func copyOfData(t *testing.T, fixture string) string {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(filepath.Join(fixture, "data"))))
	return dir
}

// openNode runs no collector, so nothing calls the store that the settings name.
func openNode(t *testing.T, dir string) *node.Node {
	n, err := node.Open(node.Config{DataDir: dir, MarkerDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	t.Cleanup(func() { must(t, n.Close()) })
	return n
}

func read(t *testing.T, n *node.Node, shard uint32, f func(*catalog.Reader)) {
	for deadline := time.Now().Add(time.Minute); n.Read(t.Context(), shard, f) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("shard %d serves no read: %v", shard, n.Status())
		}
	}
}

// openLog migrates a folder if need be, and opens its log.
func openLog(t *testing.T, folder *logstore.Folder) (*logstore.Log, []replica.Boot) {
	identity, err := folder.Identity()
	must(t, err)
	_, err = folder.Migrate(identity, nil)
	must(t, err)
	log, boots, err := folder.OpenLog(logstore.LogConfig{Shards: identity.Genesis.Shards})
	must(t, err)
	return log, boots
}

func bootOf(t *testing.T, folder *logstore.Folder, shard uint32) replica.Boot {
	log, boots := openLog(t, folder)
	must(t, log.Close())
	return boots[shard]
}

// replay returns the state that a shard's snapshot and log make.
func replay(t *testing.T, folder *logstore.Folder, number uint32, boot replica.Boot) *catalog.Catalog {
	loaded, err := folder.Snapshots(number).Load(boot.State.Snapshot.File, func(r io.Reader) (any, error) { return shard.Decode(r, segment.NewMemory(), legacy.Opener{}) })
	must(t, err)
	state, _ := loaded.(*shard.State)
	for _, e := range boot.Entries {
		if len(e.Data) > 0 {
			_, err := state.Replay(e.Data[1:])
			must(t, err)
		}
	}
	return state.Current()
}

func expect(t *testing.T, fixture, name, got string) {
	t.Helper()
	path := filepath.Join(fixture, name+".txt")
	if *redescribe {
		must(t, os.WriteFile(path, []byte(got), 0o600))
	}
	compare(t, path, got)
}

func compare(t *testing.T, path, got string) {
	t.Helper()
	want, err := os.ReadFile(path)
	must(t, err)
	gotLines, wantLines := strings.Split(got, "\n"), strings.Split(string(want), "\n")
	for i := range min(len(gotLines), len(wantLines)) {
		if gotLines[i] != wantLines[i] {
			t.Fatalf("%s:%d:\n got %s\nwant %s", path, i+1, gotLines[i], wantLines[i])
		}
	}
}

// line uses encoding/json, whose output is stable, and leaves out a new field while it is unset.
func line(what string, values ...any) string {
	for _, value := range values {
		text, err := json.Marshal(value)
		if err != nil {
			panic(err)
		}
		what += " " + string(text)
	}
	return what + "\n"
}

func describeRuns(c *catalog.Reader) (out string) {
	for table := range c.TablesAfter(0) {
		listing.Runs(table.Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
			out += line("run", table.ID(), run)
			return true
		})
	}
	return out
}

// describeTables gives what the passing of time does not change.
func describeTables(c *catalog.Reader) (out string) {
	for table := range c.TablesAfter(0) {
		out += line("table", table.ID(), table.Spec(), released(table.Retention()), slices.Collect(table.Image().Sequences))
	}
	return out + describeRuns(c)
}

// describe uses the catalog up: what no reader is shown, it finds out by applying commands.
func describe(t *testing.T, c *catalog.Catalog) string {
	must(t, c.Reader().Check())
	status := &tampv1.ShardStatus{}
	c.Reader().Describe(status)
	out := describeTables(c.Reader()) + line("settings", c.Reader().Settings()) + line("credentials", c.Reader().Credentials()) +
		line("backups", c.Reader().Backups()) + line("status", released(status)) + line("time", c.Reader().TimeMs(), c.Reader().Incarnation())
	for table := range c.Reader().TablesAfter(0) {
		var forced []uint64
		for run := range table.Runs {
			if table.Forced(run.Place) {
				forced = append(forced, uint64(run.Position))
			}
		}
		out += line("hashes", hashes(c.Reader(), table)...) + line("info", released(table.Info())) + line("forced", forced) + line("known", slices.Sorted(table.Known))
	}
	for table := range c.Reader().WithUnneeded(0) {
		out += line("unneeded", slices.Collect(table.Image().Unneeded(1<<20)))
	}
	jobs, _ := c.Reader().Jobs(nil, nil, 100)
	for job := range jobs {
		out += line("job", job)
	}
	for _, job := range c.Reader().WaitingJobs() {
		out += line("trouble", job.ID, job.Trouble)
	}
	// Garbage shows only in a shard whose chain has begun.
	migrated := &wire.MigrationStep{Tenure: c.Reader().Chain().GetTenure(), Last: true}
	c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Migration{Migration: migrated}}}})
	for _, garbage := range collect.OpenGarbage(c.Reader().HeldGarbage()) {
		out += line("held", garbage.Table(), removals(garbage.Held))
	}
	return out + probe(t, c)
}

// hashes gives what must be worked out as it was when the table was stored: its shard, and how a repeated
// commit or import of each run is recognised.
func hashes(c *catalog.Reader, table *catalog.Table) []any {
	name := table.Spec().GetName()
	out := []any{rules.ShardOf(name, shards)}
	listing.Runs(table.Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		run = &tampv1.Run{Partition: run.Partition, Window: run.Window, Files: run.Files}
		if strings.HasPrefix(run.Files[0].Path, "old/") {
			out = append(out, c.JudgeImport(&tampv1.ImportRequest{Table: name, Id: uint64(table.ID()), Runs: []*tampv1.Run{run}}).GetPresent())
		} else {
			object, _ := rules.ParsePath("tamp", run.Files[0].Path)
			token := &tampv1.Token{Incarnation: object.Incarnation, Shard: c.Shard(), Counter: object.Counter}
			var result wire.Result
			result.Unpack(rules.ResultOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{run}}))
			out = append(out, result.Fingerprint)
		}
		return true
	})
	return out
}

func probe(t *testing.T, c *catalog.Catalog) (out string) {
	const mostProbed = 100
	apply := func(timeMs int64, cmd *wire.Command) *wire.Outcome {
		entry := &wire.Entry{TimeMs: timeMs, Commands: []*wire.Command{cmd}}
		if tidy := c.Reader().NextTidy(); tidy != nil { // Earlier releases took this step after every entry.
			entry.Commands = append(entry.Commands, tidy)
		}
		return c.Apply(entry)[0]
	}
	later := c.Reader().TimeMs() + 2*leaseMs
	out += line("open leases", c.Reader().Overdue(later))
	next := apply(0, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "probe", Format: "f"}}}})
	pin := apply(0, &wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "probe"}}}).GetLease().GetToken()
	out += line("next", next.GetTable().GetId(), pin)
	for counter := uint64(1); counter < pin.GetCounter(); counter++ {
		token := &tampv1.Token{Incarnation: c.Reader().Incarnation(), Shard: c.Reader().Shard(), Counter: counter}
		renewed := apply(0, &wire.Command{Owner: owner, Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: token}}})
		out += line("token", counter, renewed.GetVerdict().GetKind().String(), renewed.GetVerdict().GetVersion())
		// A cold start skips more tokens than could be tried.
		if left := pin.GetCounter() - counter; counter == mostProbed && left > mostProbed {
			counter += left - mostProbed
		}
	}
	// The refusal of a false replay says what the producer's summary of that commit holds.
	for table := range c.Reader().TablesAfter(0) {
		if name := table.Spec().GetName(); strings.HasPrefix(name, "blocks-") {
			token := apply(0, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: name}}}).GetLease().GetToken()
			for sequence := range uint64(2) {
				out += line("replay", apply(0, result(&tampv1.CommitRequest{Token: token, Producer: "p", Sequence: sequence + 1})).GetVerdict())
			}
		}
	}
	for _, round := range []string{"a", "b"} {
		for shard := range shards {
			reserve := &wire.ReservePaths{Table: next.GetTable().GetId(), Paths: []string{oldPath(round, shard, 0)}}
			out += line("imported", reserve.Paths, c.Reader().JudgeReservation(reserve).GetRefusal() != nil)
		}
	}
	for _, counter := range c.Reader().Overdue(later) {
		apply(later, &wire.Command{Op: &wire.Command_Expire{Expire: &wire.Expire{Counter: counter}}})
	}
	for _, cmd := range c.Reader().Condemnations(100)() {
		apply(later, cmd)
	}
	(&script{Catalog: c, t: t}).settle()
	for _, garbage := range collect.OpenGarbage(c.Reader().DueGarbage(100)) {
		out += line("garbage", garbage.Table(), removals(garbage.Due))
	}
	return out
}
