package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// housework returns commands that read queues or old verdicts, or that lead to those which do.
func (s *scrambler) housework(c *backedUp) (commands []*wire.Command) {
	t := pickOne(s, slices.Collect(c.Reader().TablesAfter(0)))
	switch n := s.IntN(40); {
	case n < 3:
		return c.backUp()
	case n < 6:
		return []*wire.Command{stepOf(wire.BackupStep_KIND_DELETE, pickOne(s, c.Reader().Backups().GetHolds()).GetId())}
	case n < 10:
		return []*wire.Command{stepOf(wire.BackupStep_KIND_RELEASE, 0)}
	case n < 14:
		return append(c.Reader().Condemnations(10)(), c.cutNext())
	case n < 18:
		return []*wire.Command{
			c.ofChain(&wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: c.Reader().Chain().LastNamed(), Count: c.Reader().Chain().GetNamed()}}}),
			c.ofChain(&wire.ChainStep{Step: &wire.ChainStep_Agreed{Agreed: &wire.LinkDigest{Count: c.Reader().Chain().GetNamed()}}}),
		}
	case n < 24:
		through := t.state.Garbage.Collected() + s.Uint64N(6)
		report := &wire.Collected{Table: uint64(t.state.TableID), Incarnation: c.Reader().Incarnation(), Through: through, Hold: []uint64{through - s.Uint64N(9)}, Freed: []uint64{s.Uint64N(through + 1)}}
		return []*wire.Command{{Op: &wire.Command_Collected{Collected: report}}}
	case n < 25:
		req := &tampv1.ReleaseUnneededRequest{Id: uint64(t.state.TableID), Through: t.state.UnneededLog.Collected() + s.Uint64N(3)}
		return []*wire.Command{{Op: &wire.Command_ReleaseUnneeded{ReleaseUnneeded: req}}}
	case n < 29:
		return []*wire.Command{{Op: &wire.Command_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: 200}}}}
	case n < 34:
		for _, counter := range c.Reader().Overdue(c.Reader().TimeMs()) {
			commands = append(commands, &wire.Command{Op: &wire.Command_Expire{Expire: &wire.Expire{Counter: counter}}})
		}
	case len(s.leases) > 0:
		return []*wire.Command{{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: pickOne(s, s.leases).GetLease().GetToken()}}}}
	}
	return commands
}

func TestQueuesAndVerdictsOnDiskGiveTheSameOutcomesAndNeverWait(t *testing.T) {
	t.Parallel()
	seen := map[string]bool{}
	for seed := range uint64(12) {
		c := newBackedUp()
		s, r := &scrambler{Rand: rand.New(rand.NewPCG(seed, 2)), c: c.Catalog}, onDisk(t, newBackedUp().Catalog)
		for i := range 1000 {
			entry := &wire.Entry{TimeMs: c.Reader().TimeMs() + s.Int64N(6000)}
			for range 2 {
				entry.Commands = append(append(entry.Commands, s.command()), s.housework(c)...)
			}
			for _, cmd := range entry.Commands {
				r.until(func() bool { return r.Reader().ReadyFor(cmd.Step()) })
			}
			cold := r.Apply(table.CloneMessage(entry))
			for i, outcome := range c.Apply(entry) {
				if outcome.GetLease() != nil && outcome.GetLease().GetBlockTokens() == 0 {
					s.leases = append(s.leases, outcome)
				}
				if outcome.GetVerdict().String() != cold[i].GetVerdict().String() {
					t.Fatalf("seed %d: %v got %v, and %v from the disk", seed, entry.Commands[i], outcome, cold[i])
				}
			}
			if _, stalls := r.state.pager.Counts(); stalls > 0 || r.Storage().Digest() != c.Storage().Digest() {
				t.Fatalf("seed %d, entry %d: there were %d stalls, or the digests differ: %.2000v", seed, i, stalls, entry)
			}
			for range s.IntN(4) {
				r.sweep()
			}
			if s.IntN(5) == 0 {
				r.clean()
			}
			if s.IntN(50) == 0 {
				r.restart()
				if r.must(r.Reader().Check()); !bytes.Equal(snapshotOf(t, r.Catalog), snapshotOf(t, reloaded(t, c.Catalog))) {
					t.Fatalf("seed %d, entry %d: the replicas differ", seed, i)
				}
				noteCoverage(r.Catalog, seen)
			}
		}
	}
	if len(seen) != 5 {
		t.Errorf("it covered only %v", seen)
	}
}

func noteCoverage(c *Catalog, seen map[string]bool) {
	for t := range c.Reader().TablesAfter(0) {
		for i, name := range []string{"garbage", "unneeded", "lingering", "recent"} {
			if t.state.Queues()[i].Dropped() > 0 {
				seen[name] = true
			}
		}
	}
	for _, p := range c.state.leases.verdicts.pages.All {
		if p.verdicts == nil {
			seen["cold verdicts"] = true
		}
	}
}

// withGarbageOnDisk has a paused table and a busy one, whose garbage is written side by side. Only the second's is collected.
func withGarbageOnDisk(t *testing.T) *coldReplica {
	r := onDisk(t, New(0, 1, nil))
	for _, name := range []string{"paused", "busy"} {
		applyOne(r.Catalog, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: name, Format: "f"}}}})
	}
	for range 2000 {
		r.applier.addGarbage(r.Reader().Table("paused"), nil, 0, 0, Successor{})
		for range 300 {
			r.applier.addGarbage(r.Reader().Table("busy"), nil, 0, 0, Successor{})
		}
		r.sweep()
		r.applier.collected(&wire.Collected{Table: uint64(r.Reader().Table("busy").state.TableID), Incarnation: 1, Through: r.Reader().Table("busy").state.Garbage.Last()})
		r.clean()
		r.clean()
	}
	return r
}

func TestAPausedTablesGarbageKeepsNeitherMemoryNorWholeSegments(t *testing.T) {
	t.Parallel()
	r := withGarbageOnDisk(t)
	r.sweep()
	r.sweep()
	if stored, live := r.state.pager.Writer().Bytes(); stored > 3*live || live > 300_000 || r.state.tables.sleepers.tables != 2 || r.state.pager.DirtyBytes() > 0 {
		t.Errorf("%d tables sleep, and %d bytes are stored for %d", r.state.tables.sleepers.tables, stored, live)
	}
	r.must(r.Reader().Check())
}

func TestAFailedReadMakesNoFileAnOrphan(t *testing.T) {
	t.Parallel()
	for damaged := 0; ; damaged++ {
		c := newBackedUp()
		r := onDisk(t, c.Catalog)
		c.do(c.beginIngest(200))
		c.do(c.backUp()...)
		c.do(c.beginIngest(200))
		c.dropAll()
		c.do(c.beginIngest(200))
		paths := slices.Collect(c.Reader().Table("t").Known)
		r.restart()
		var items []segment.Ref
		r.Storage().EachRef(func(at segment.Ref) { items = append(items, at) })
		r.state.leases.verdicts.eachRef(func(at segment.Ref) {
			items = slices.DeleteFunc(items, func(other segment.Ref) bool { return other == at })
		})
		if damaged == len(items) {
			return
		}
		at := items[damaged]
		r.store.Segments[at.Segment][at.Offset+at.Length/2] ^= 1
		var orphans []string
		err := func() (err error) {
			defer pager.Catch(&err)
			orphans = collect.NewSweep(r.Reader().Sweep([]TableID{rules.MaxShards})).Orphans(paths)
			return nil
		}()
		if !errors.Is(err, segment.ErrDamaged) || len(orphans) > 0 || len(paths) != 600 {
			t.Fatalf("with item %d damaged, %d of %d files are orphans: %v", damaged, len(orphans), len(paths), err)
		}
	}
}

func TestARemovalThatADoorHasLocatedReadsNoGarbageOnTheLoop(t *testing.T) {
	t.Parallel()
	var reads [2]uint64
	for located := range reads {
		c := newBackedUp()
		r := onDisk(t, c.Catalog)
		c.do(c.beginIngest(1))
		path := slices.Collect(c.Reader().Table("t").Known)[0]
		for range 100 {
			names := garbage.AppendFile(nil, table.ImportedOrigin, "input")
			c.applier.addGarbage(c.Reader().Table("t"), names, 1, 1, Successor{From: Origin{Incarnation: 1, Counter: 1}, At: Place{Position: 1}})
			r.sweep()
		}
		r.restart()
		removal := &tampv1.FileRemoval{Path: path}
		req := &tampv1.AlterTableRequest{Table: "t", Id: rules.MaxShards, Revision: r.Reader().Table("t").state.Revision, Remove: removal}
		cmd := &wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}}
		if located == 1 {
			removal.In, cmd.FoundInputs = r.Reader().Table("t").Image().Locate(removal)
		}
		r.until(func() bool { return r.Reader().ReadyFor(cmd.Step()) })
		reason := r.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0].GetRefusal().GetReason()
		var stalls uint64
		if reads[located], stalls = r.state.pager.Counts(); stalls > 0 || !strings.Contains(reason, "100 files that it was merged from") {
			t.Errorf("after %d stalls: %q", stalls, reason)
		}
	}
	if reads[0] < 100 || reads[1] > 2 {
		t.Errorf("it took %d reads unlocated, and %d located", reads[0], reads[1])
	}
}

func TestARemovalThatADoorHasLocatedReadsLittleOfADeepCell(t *testing.T) {
	t.Parallel()
	for _, force := range []bool{false, true} {
		c := newBackedUp()
		r := onDisk(t, c.Catalog)
		for range 20 {
			c.do(c.beginIngest(500))
		}
		path := slices.Collect(c.Reader().Table("t").Known)[5000]
		r.restart()
		removal := &tampv1.FileRemoval{Path: path, Force: force}
		req := &tampv1.AlterTableRequest{Table: "t", Id: rules.MaxShards, Revision: r.Reader().Table("t").state.Revision, Remove: removal}
		cmd := &wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}}
		removal.In, cmd.FoundInputs = r.Reader().Table("t").Image().Locate(removal)
		r.until(func() bool { return r.Reader().ReadyFor(cmd.Step()) })
		reason := r.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0].GetRefusal().GetReason()
		if reads, stalls := r.state.pager.Counts(); stalls > 0 || reads > 20 || reason != "" || r.Reader().Table("t").Files() != 9999 {
			t.Errorf("after %d reads and %d stalls: %q", reads, stalls, reason)
		}
	}
}

// Loading once put some of them to sleep, and their shelves were then replaced by the older ones of the root.
func TestARootWithManyChangedTablesLosesNone(t *testing.T) {
	t.Parallel()
	const tables = 3 * loadingBytes / awakeTableBytes
	c := newBackedUp()
	r := onDisk(t, c.Catalog)
	r.sweep()
	r.sweep()
	c.do(c.beginIngest(1))
	for i := range tables {
		c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: fmt.Sprint("t", i), Format: "f"}}}})
	}
	before := c.Storage().Digest()
	if r.restart(); r.Reader().Table("t0") == nil || r.Reader().Table("t").Files() != 1 || r.Storage().Digest() != before {
		t.Fatal("the state is not that of the checkpoint")
	}
}

// A B-tree keeps stray pointers to what it once had, as this test does.
func TestATableThatHasFallenAsleepKeepsNoView(t *testing.T) {
	r := onDisk(t, newBackedUp().Catalog)
	r.sweep()
	r.sweep()
	stray := r.Reader().Table("t")
	image := weak.Make(stray.Image())
	stray.used = false // A snapshot takes an image with no use.
	r.sweep()
	runtime.GC()
	if kept := image.Value() != nil; kept || !stray.asleep {
		t.Fatalf("its image is kept: %v; it is asleep: %v", kept, stray.asleep)
	}
}

// One of 24 shards' part in ten minutes of 20,000 jobs/s, with a checkpoint every 5 s. The heap has the tables, and not the segments.
func BenchmarkTenMinutesOfGarbageAndVerdicts(b *testing.B) {
	const checkpoints, jobsEach, tables = 120, 4167, 2000
	const jobs = checkpoints * jobsEach
	var names []byte
	for i := range uint64(10) {
		names = garbage.AppendFile(names, Origin{Incarnation: 1, Counter: 1<<40 + i}, strings.Repeat("n", 32))
	}
	heap := func(r *coldReplica) (bytes float64) {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		for _, data := range r.store.Segments {
			bytes -= float64(cap(data))
		}
		return bytes + float64(m.HeapAlloc)
	}
	for _, where := range []string{"memory", "disk"} {
		b.Run(where, func(b *testing.B) {
			r := &coldReplica{New(0, 1, nil), b, segment.NewMemory()}
			before := heap(r)
			if where == "disk" {
				r.Storage().UseDisk(segment.NewWriter(r.store))
			}
			for i := range tables {
				applyOne(r.Catalog, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: fmt.Sprint("t", i), Format: "f"}}}})
			}
			zipf, reports := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, tables-1), make([][tables]uint64, checkpoints)
			start := time.Now()
			for i := range reports {
				for range jobsEach {
					n := zipf.Uint64()
					t := r.state.tables.table(r.state.tableID(n + 1))
					r.applier.addGarbage(t, names, 10, 10, Successor{})
					reports[i][n] = t.state.Garbage.Last()
					for range 11 {
						r.state.lastCounter++
						r.state.leases.verdicts.record(r.state.lastCounter, committedVerdict(1, 1), 0)
					}
				}
				r.sweep()
			}
			b.ReportMetric(float64(time.Since(start))/jobs, "ns-to-add/job")
			b.ReportMetric((heap(r)-before)/jobs, "heap-B/job")
			root, _ := r.Storage().Checkpoint().WriteTo(io.Discard)
			b.ReportMetric(float64(root)/1e6, "root-MB")
			start = time.Now()
			for i := range reports {
				entry := &wire.Entry{}
				for n, through := range reports[i] {
					report := &wire.Collected{Table: uint64(r.state.tableID(uint64(n) + 1)), Incarnation: 1, Through: through}
					if through > 0 {
						entry.Commands = append(entry.Commands, &wire.Command{Op: &wire.Command_Collected{Collected: report}})
					}
				}
				r.replay(wire.EncodeEntry(entry))
				r.sweep()
			}
			reads, _ := r.state.pager.Counts()
			b.ReportMetric(float64(time.Since(start))/jobs, "ns-to-drop/job")
			if b.ReportMetric(float64(reads)/jobs, "reads/job"); r.Reader().GarbageFiles() > 0 {
				b.Fatal("garbage is left")
			}
		})
	}
}

func TestAFullPageOfVerdictsStaysInMemoryWhileABlockInItIsOpen(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	r := onDisk(t, c.Catalog)
	take := func(count uint32) *tampv1.Token {
		return c.do(&wire.Command{Op: &wire.Command_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: count}}}).GetLease().GetToken()
	}
	release := func(token *tampv1.Token) {
		c.do(&wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: token}}})
	}
	for c.state.lastCounter < verdictsPerPage-2 {
		release(take(1))
	}
	block := take(2)
	release(&tampv1.Token{Incarnation: 1, Counter: verdictsPerPage + 1, TableId: rules.MaxShards})
	for c.state.lastCounter < 2*verdictsPerPage {
		release(take(1))
	}
	r.Storage().Checkpoint()
	r.sweep()
	release(block)
	if _, stalls := r.state.pager.Counts(); stalls > 0 || len(c.state.leases.verdicts.full) != 2 {
		t.Errorf("there were %d stalls, and %d pages are full", stalls, len(c.state.leases.verdicts.full))
	}
}

func TestAReleaseOfManyStepsLooksAtEveryLingeringFile(t *testing.T) {
	t.Parallel()
	const files = 2 * releaseStepFiles
	c := newBackedUp()
	for range 2 {
		for range files / 1024 {
			c.do(c.beginIngest(1024))
		}
		c.do(c.backUp()...)
	}
	c.do(c.backUp()...)
	c.dropAll()
	c.finishTidying()
	for i, want := range []uint64{0, files, 2 * files} {
		if c.end(uint64(3 - i)); c.Reader().GarbageFiles() != want || c.Reader().Check() != nil {
			t.Fatalf("once backup %d has ended, %d files are garbage, not %d: %v", 3-i, c.Reader().GarbageFiles(), want, c.Reader().Check())
		}
	}
}
