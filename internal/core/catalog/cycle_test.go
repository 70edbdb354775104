package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A cycle makes the log of the whole life of jobs: ten ingests of one file each into a cell of one of
// 4,000 skewed tables, with tokens from blocks; a grant; its result; and the collector's report.
type cycle struct {
	*Catalog
	random *rand.Rand
	zipf   *rand.Zipf
	cells  []*cycleCell
	next   []*wire.Command
	// The next unspent token, and how many its block has left.
	counter, unspent uint64
	windows          int64
	log              [][]byte
}

type cycleCell struct {
	table     *Table
	window    int64
	positions []Position
}

func (c *cycle) apply(commands ...*wire.Command) []*wire.Outcome {
	entry := &wire.Entry{TimeMs: c.state.timeMs + 1, Commands: commands}
	c.log = append(c.log, wire.EncodeEntry(entry))
	return c.Apply(entry)
}

func (c *cycle) result(token *tampv1.Token, table TableID, window int64, rows uint64) *wire.Command {
	return commitOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{c.run(token, table, window, rows)}})
}

func (c *cycle) run(token *tampv1.Token, table TableID, window int64, rows uint64) *tampv1.Run {
	file := &tampv1.File{
		Path: rules.Prefix("tamp", table, token) + fmt.Sprintf("%028x.sst", c.random.Uint64()), Bytes: rows << 10, Rows: rows,
		MinKey: slices.Repeat([]byte("a"), 48), MaxKey: slices.Repeat([]byte("z"), 48), Digest: &rows,
	}
	return &tampv1.Run{Partition: "tenant-0042/eu-west", Window: window, Files: []*tampv1.File{file}}
}

// step logs one entry of this many ingests, with the grants and results that earlier ones led to.
func (c *cycle) step(ingests int) {
	if c.unspent < uint64(ingests) {
		block := c.apply(&wire.Command{Op: &wire.Command_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: uint32(40 * ingests)}}})[0].GetLease()
		c.counter, c.unspent = block.GetToken().GetCounter()+1, uint64(block.GetBlockTokens())
	}
	commands, added := c.next, map[*Table]uint64{}
	c.next = nil
	for range ingests {
		i := c.random.IntN(len(c.cells))
		if c.cells[i] == nil {
			c.windows++
			c.cells[i] = &cycleCell{table: c.state.tables.table(c.state.tableID(1 + c.zipf.Uint64())), window: 1_800_000_000 + c.windows}
		}
		cell := c.cells[i]
		t := cell.table
		added[t]++
		cell.positions = append(cell.positions, t.state.LastPosition+Position(added[t]))
		commands = append(commands, c.result(&tampv1.Token{Incarnation: 1, Counter: c.counter, TableId: uint64(t.state.TableID)}, t.state.TableID, cell.window, 1000))
		c.counter, c.unspent = c.counter+1, c.unspent-1
		if len(cell.positions) == table.DefaultFanIn {
			grant := &wire.Grant{Table: uint64(t.state.TableID), Partition: "tenant-0042/eu-west", Window: cell.window, Positions: wire.Convert[uint64](cell.positions), Session: 1, Call: c.counter, Worker: "worker", Build: "v1"}
			c.next, c.cells[i] = append(c.next, &wire.Command{Op: &wire.Command_Grant{Grant: grant}}), nil
		}
	}
	if c.state.entries%500 == 0 {
		for _, g := range collect.OpenGarbage(c.Reader().DueGarbage(1000)) {
			report := &wire.Collected{Table: uint64(g.Table()), Incarnation: 1}
			for removal := range g.Due {
				report.Through = removal.Number
			}
			commands = append(commands, &wire.Command{Op: &wire.Command_Collected{Collected: report}})
		}
	}
	for _, outcome := range c.apply(commands...) {
		if lease := outcome.GetLease(); lease != nil {
			tableID := TableID(outcome.GetTableId())
			job := &tampv1.Job{Inputs: Unpack(outcome.GetPackedInputs(), "tamp", tableID)}
			output := c.run(lease.GetToken(), tableID, 0, table.DefaultFanIn*1000)
			c.next = append(c.next, commitOf(&tampv1.CommitRequest{Token: lease.GetToken(), Runs: []*tampv1.Run{output}, InputsHash: job.InputsHash()}))
		}
	}
}

var cycleSettings = &tampv1.Settings{DeleteDelayMs: 1000, Store: &tampv1.Store{Endpoint: "http://store"}}

// runCycle makes the log of one of some shards, which share 4,000 tables and 6,000 open cells.
func runCycle(jobs, shards int, seed uint64) *cycle {
	tables, openCells, perEntry := 4000/shards, 6000/shards, max(200/shards, 25)
	random := rand.New(rand.NewPCG(seed, 0))
	c := &cycle{Catalog: New(0, 1, cycleSettings), random: random, zipf: rand.NewZipf(random, 1.1, 1, uint64(tables-1)), cells: make([]*cycleCell, openCells)}
	for i := range tables {
		c.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: fmt.Sprint(i), Format: "f"}}}})
	}
	for c.state.totals.GetCommittedJobs() < uint64(jobs) {
		c.step(perEntry)
	}
	return c
}

func replay(tb testing.TB, c *Catalog, log [][]byte) {
	for _, data := range log {
		entry, err := wire.ReadEntry(data)
		if err == nil {
			_, err = c.Replay(&entry)
		}
		if err != nil {
			tb.Fatal(err)
		}
	}
}

// Planning and snapshots move runs within a replica, and no two replicas have the same ones.
func TestReplicasAgreeWhateverTheyAreAsked(t *testing.T) {
	leader := runCycle(3000, 1, 1)
	quiet, busy, random := New(0, 1, cycleSettings), New(0, 1, cycleSettings), rand.New(rand.NewPCG(2, 0))
	replay(t, quiet, leader.log)
	for i := range leader.log {
		entry := slices.Clone(leader.log[i])
		replay(t, busy, [][]byte{entry})
		clear(entry) // The catalog must keep no part of it.
		if table := busy.state.tables.awake.Get(busy.state.tableID(1 + random.Uint64N(3))); table != nil {
			table.state.RunList.FlushAll()
		}
		if i%400 == 399 {
			busy = reloaded(t, busy)
		}
	}
	for _, follower := range []*Catalog{quiet, busy} {
		if follower.Storage().Digest() != leader.Storage().Digest() || !slices.Equal(snapshotOf(t, reloaded(t, follower)), snapshotOf(t, leader.Catalog)) {
			t.Error("a follower's state is not the leader's")
		}
	}
}

// BenchmarkReplay times a follower's work for one job and the ten ingests that feed it. Run it with -benchtime 200000x.
// As on a busy node, many shards take turns with small entries, so each finds little in the processor's caches.
func BenchmarkReplay(b *testing.B) {
	b.Run("in memory", func(b *testing.B) {
		timeReplay(b, func(c *Catalog) func([]byte) { return func(entry []byte) { replay(b, c, [][]byte{entry}) } })
	})
	b.Run("on disk", func(b *testing.B) {
		timeReplay(b, func(c *Catalog) func([]byte) {
			r := onDisk(b, c)
			r.store.SegmentBytes = segment.DefaultBytes
			return func(entry []byte) {
				r.replay(entry)
				r.Storage().ShedAtOnce(1 << 20)
			}
		})
	})
}

func timeReplay(b *testing.B, follow func(*Catalog) (apply func([]byte))) {
	const shards = 24
	var logs [shards][][]byte
	var followers [shards]func([]byte)
	bytes := 0
	for i := range logs {
		logs[i], followers[i] = runCycle(b.N/shards+1, shards, uint64(i)).log, follow(New(0, 1, cycleSettings))
	}
	b.ReportAllocs()
	b.ResetTimer()
	for turn := range len(logs[0]) {
		for i, log := range logs {
			if turn < len(log) {
				followers[i](log[turn])
				bytes += len(log[turn])
			}
		}
	}
	b.ReportMetric(float64(bytes)/float64(b.N), "logged-B/op")
}

// BenchmarkBulkIngest times one run of an ingest that has thousands.
func BenchmarkBulkIngest(b *testing.B) {
	for _, perCell := range []int{1, 10, 1 << 30} {
		b.Run(fmt.Sprint(perCell, " a cell"), func(b *testing.B) {
			c := &cycle{Catalog: New(0, 1, nil), random: rand.New(rand.NewPCG(1, 0))}
			c.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
			for first := 0; first < b.N; first += 5000 {
				req := &tampv1.CommitRequest{Token: c.apply(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})[0].GetLease().GetToken()}
				for i := first; i < min(b.N, first+5000); i++ {
					req.Runs = append(req.Runs, c.run(req.Token, rules.MaxShards, int64(i/perCell), 1000))
				}
				c.apply(commitOf(req))
			}
			b.ReportAllocs()
			b.ResetTimer()
			replay(b, New(0, 1, nil), c.log)
		})
	}
}
