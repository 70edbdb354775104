package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A backedUp is a catalog with a store and one table, whose id is rules.MaxShards.
type backedUp struct {
	*Catalog
	calls uint64
}

func newBackedUp() *backedUp {
	c := &backedUp{Catalog: New(0, 1, &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}})}
	spec := &tampv1.TableSpec{Name: "t", Format: "f", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}
	c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	return c
}

func (c *backedUp) do(commands ...*wire.Command) *wire.Outcome {
	return c.Apply(&wire.Entry{Commands: commands})[0]
}

func stepOf(kind wire.BackupStep_Kind, number uint64) *wire.Command {
	return &wire.Command{Op: &wire.Command_Backup{Backup: &wire.BackupStep{Kind: kind, Id: number, Request: number, WallMs: 1}}}
}

func linkName(count uint64) string { return fmt.Sprintf("turn-%08x", count) }

func (c *backedUp) ofChain(step *wire.ChainStep) *wire.Command {
	step.Tenure = c.Reader().Chain().GetTenure()
	return &wire.Command{Op: &wire.Command_Chain{Chain: step}}
}

// cutAfter names the next link, when the store's head is another.
func (c *backedUp) cutAfter(parent, head string) *wire.Command {
	return c.ofChain(&wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: linkName(c.Reader().Chain().Next()), Parent: parent, Head: head}}})
}

// cutNext names a link whose every ancestor was written.
func (c *backedUp) cutNext() *wire.Command {
	return c.cutAfter(c.Reader().Chain().LastNamed(), c.Reader().Chain().LastNamed())
}

// backUp returns the commands of an entry, at whose end a new backup has the state.
func (c *backedUp) backUp() []*wire.Command {
	id := c.Reader().Backups().LastId + 1
	return []*wire.Command{stepOf(wire.BackupStep_KIND_BEGIN, id), stepOf(wire.BackupStep_KIND_COMPLETE, id), c.cutNext()}
}

func (c *backedUp) end(number uint64) (longest time.Duration) {
	c.do(stepOf(wire.BackupStep_KIND_DELETE, number))
	for c.Reader().Backups().ReleaseFrom != 0 {
		start := time.Now()
		c.do(stepOf(wire.BackupStep_KIND_RELEASE, 0))
		longest = max(longest, time.Since(start))
	}
	return longest
}

// resultOf returns the commit of so many runs, of one file each.
func resultOf(lease *tampv1.Lease, runs int, rows uint64) *wire.Command {
	req := &tampv1.CommitRequest{Token: lease.GetToken()}
	for i := range runs {
		req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Path: fmt.Sprint(rules.Prefix("tamp", rules.MaxShards, req.Token), i, ".sst"), Bytes: 1, Rows: rows}}})
	}
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
}

func (c *backedUp) beginIngest(runs int) *wire.Command {
	return resultOf(c.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}).GetLease(), runs, 1)
}

// beginJob returns nil if the runs are not free.
func (c *backedUp) beginJob(positions []Position) *wire.Command {
	c.calls++
	grant := c.do(&wire.Command{Op: &wire.Command_Grant{Grant: &wire.Grant{Table: rules.MaxShards, Positions: wire.Convert[uint64](positions), Session: 1, Call: c.calls}}})
	if grant.GetLease() == nil {
		return nil
	}
	var rows uint64
	for _, run := range Unpack(grant.GetPackedInputs(), "tamp", rules.MaxShards) {
		rows += run.Files[0].Rows
	}
	return resultOf(grant.GetLease(), 1, rows)
}

func liveIn(c *Catalog) (paths map[string]bool, positions []Position) {
	paths = map[string]bool{}
	listing.Runs(c.Reader().TableByID(rules.MaxShards).Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		paths[run.Files[0].Path], positions = true, append(positions, Position(run.Position))
		return true
	})
	return paths, positions
}

func TestExactlyTheFilesThatBackupsNameAreKept(t *testing.T) {
	mostKept := 0
	for seed := range uint64(30) {
		c, random := newBackedUp(), rand.New(rand.NewPCG(seed, 0))
		named, everLive := map[uint64]map[string]bool{}, map[string]bool{}
		var pending []*wire.Command
		someResults := func() []*wire.Command {
			n := random.IntN(len(pending) + 1)
			results := slices.Clone(pending[:n])
			pending = pending[n:]
			return results
		}
		for step := range 150 {
			_, positions := liveIn(c.Catalog)
			switch n := random.IntN(10); {
			case step == 120:
				c.do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: rules.MaxShards}}})
			case n < 2 && step < 120:
				pending = append(pending, c.beginIngest(3))
			case n < 5 && len(positions) > 2:
				i := random.IntN(len(positions) - 2)
				if result := c.beginJob(positions[i : i+3]); result != nil {
					pending = append(pending, result)
				}
			case n < 8:
				c.Apply(&wire.Entry{Commands: someResults()})
			case n == 8:
				// Results on both sides of the begin share its entry, and so do others that of its cut.
				number := c.Reader().Backups().LastId + 1
				c.do(slices.Concat(someResults(), []*wire.Command{stepOf(wire.BackupStep_KIND_BEGIN, number)}, someResults())...)
				c.Catalog = reloaded(t, c.Catalog)
				c.do(slices.Concat(someResults(), []*wire.Command{c.cutNext()}, someResults())...)
				named[number], _ = liveIn(c.Catalog)
				c.Apply(&wire.Entry{Commands: someResults()})
				maps.Copy(everLive, named[number])
				c.do(stepOf(wire.BackupStep_KIND_COMPLETE, number))
			case step%2 == 0:
				// A backup that fails in the entry that began it must not hide the holds before it.
				number := c.Reader().Backups().LastId + 1
				c.do(slices.Concat([]*wire.Command{stepOf(wire.BackupStep_KIND_BEGIN, number), stepOf(wire.BackupStep_KIND_FAIL, number)}, someResults())...)
				c.Apply(&wire.Entry{Commands: someResults()})
				c.end(number)
			case len(named) > 2:
				number := slices.Sorted(maps.Keys(named))[random.IntN(len(named))]
				delete(named, number)
				c.end(number)
			}
			c.Catalog = reloaded(t, c.Catalog)

			table, want, kept := c.Reader().TableByID(rules.MaxShards), map[string]bool{}, map[string]bool{}
			live, _ := liveIn(c.Catalog)
			for _, paths := range named {
				maps.Copy(want, paths)
			}
			maps.DeleteFunc(want, func(path string, _ bool) bool { return live[path] })
			for from, name := range table.state.EachKeptFile {
				kept[table.state.Path(from, name)] = true
			}
			if mostKept = max(mostKept, len(kept)); !maps.Equal(kept, want) {
				t.Fatalf("seed %d, step %d: keeps %v, want %v", seed, step, kept, want)
			}
			// Nothing is collected here, so a file that the table has forgotten has leaked.
			maps.Copy(everLive, live)
			if lost := collect.NewSweep(c.Reader().Sweep([]TableID{rules.MaxShards})).Orphans(slices.Collect(maps.Keys(everLive))); len(lost) > 0 {
				t.Fatalf("seed %d, step %d: %v are neither live, kept nor garbage", seed, step, lost)
			}
		}
	}
	if mostKept < 10 {
		t.Errorf("at most %d files were ever kept", mostKept)
	}
}

func TestALateViewOfTheRegisterNeitherRevivesNorEndsAHold(t *testing.T) {
	register, follower := newBackedUp(), &backedUp{Catalog: New(1, 1, newBackedUp().Reader().Settings())}
	var views []*wire.Command
	for _, step := range []*wire.Command{
		stepOf(wire.BackupStep_KIND_BEGIN, 1), stepOf(wire.BackupStep_KIND_FAIL, 1), stepOf(wire.BackupStep_KIND_COMPLETE, 1),
		stepOf(wire.BackupStep_KIND_FORGET, 1), stepOf(wire.BackupStep_KIND_BEGIN, 1),
		stepOf(wire.BackupStep_KIND_BEGIN, 2), stepOf(wire.BackupStep_KIND_COMPLETE, 2),
		stepOf(wire.BackupStep_KIND_FAIL, 2), stepOf(wire.BackupStep_KIND_FORGET, 2),
	} {
		register.do(step)
		views = append(views, &wire.Command{Op: &wire.Command_Backup{Backup: FollowStep(register.Reader().Backups())}})
	}
	for _, view := range slices.Concat(views, views) {
		follower.do(view)
	}
	follower.do(views[0])
	for _, c := range []*backedUp{register, follower} {
		if holds := c.Reader().Backups().Holds; len(holds) != 1 || holds[0].Id != 2 || holds[0].State != wire.BackupState_BACKUP_STATE_COMPLETE {
			t.Errorf("holds %v, want only backup 2, complete", holds)
		}
	}
}

// BenchmarkBackupHold merges b.N jobs of ten files, which a backup names or does not, and then ends the hold.
func BenchmarkBackupHold(b *testing.B) {
	for _, held := range []string{"none", "others", "inputs"} {
		b.Run(held, func(b *testing.B) {
			c := newBackedUp()
			backUp := func() { c.do(c.backUp()...) }
			if held == "others" {
				backUp()
			}
			for range b.N {
				c.do(c.beginIngest(10))
			}
			if held == "inputs" {
				backUp()
			}
			b.ResetTimer()
			for i := range uint64(b.N) {
				p := 10 * i
				c.do(c.beginJob(wire.Convert[Position]([]uint64{p + 1, p + 2, p + 3, p + 4, p + 5, p + 6, p + 7, p + 8, p + 9, p + 10})))
			}
			b.StopTimer()
			b.ReportMetric(float64(c.end(1).Microseconds()), "µs/longest-release")
		})
	}
}

func TestABackupFromBeforeAnUndoHoldsObjectsThatAreImportedAgain(t *testing.T) {
	c := newBackedUp()
	importInto := func(table *Table) {
		c.do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: uint64(table.ID()), Runs: []*tampv1.Run{oldRun(0)}}}})
	}
	first := c.Reader().Table("t")
	spec := first.Spec()
	importInto(first)
	c.do(c.backUp()...)
	c.do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: uint64(first.ID()), Undo: true}}})
	c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	importInto(c.Reader().Table("t"))
	c.do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Drop: &tampv1.Cells{}}}})
	if c.finishTidying(); c.Reader().Table("t") == first || c.Reader().GarbageFiles() != 0 {
		t.Fatalf("beside the backup, there are %d files of garbage", c.Reader().GarbageFiles())
	}
	if c.end(1); c.Reader().GarbageFiles() != 1 {
		t.Errorf("once it is gone, there are %d files of garbage", c.Reader().GarbageFiles())
	}
}

func TestAnExportedTableLosesNoCellOrFile(t *testing.T) {
	c := newBackedUp()
	c.do(c.beginIngest(1))
	paths, _ := liveIn(c.Catalog)
	alter := func(req *tampv1.AlterTableRequest) *tampv1.Refusal {
		req.Table = "t"
		return c.do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}}).GetRefusal()
	}
	alter(&tampv1.AlterTableRequest{DeletingPaused: new(true), Exported: new(true)})
	for path := range paths {
		for _, req := range []*tampv1.AlterTableRequest{{Drop: &tampv1.Cells{}}, {Remove: &tampv1.FileRemoval{Path: path}}} {
			if refusal := alter(req); !strings.Contains(refusal.GetReason(), "was exported") {
				t.Errorf("%v gave %v", req, refusal)
			}
		}
	}
	if files := c.Reader().Table("t").Info().GetFiles(); files != 1 {
		t.Errorf("the table has %d files", files)
	}
}

// A takeover in a bucket that two histories were copied into can leave the register behind its follower.
func TestAShardGivesItsPartOfABackupThatOnlyAnotherRegisterCompleted(t *testing.T) {
	register, follower := newBackedUp(), &backedUp{Catalog: New(1, 1, newBackedUp().Reader().Settings())}
	view := func(kind wire.BackupStep_Kind) *wire.Command {
		register.do(stepOf(kind, 1))
		return &wire.Command{Op: &wire.Command_Backup{Backup: FollowStep(register.Reader().Backups())}}
	}
	running, complete := view(wire.BackupStep_KIND_BEGIN), view(wire.BackupStep_KIND_COMPLETE)
	follower.do(running, follower.cutNext())
	follower.do(complete)
	if tags := follower.do(running).GetTags(); len(tags) != 1 || tags[0].GetState() != wire.BackupState_BACKUP_STATE_RUNNING || tags[0].GetAt().GetLink() == "" {
		t.Errorf("the shard answers with the tags %v", tags)
	}
}
