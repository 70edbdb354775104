package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A crowd is the writers and workers of one table. Each writer sends ten runs to a new cell, one in each round.
type crowd struct {
	*lone
	random  *rand.Rand
	table   catalog.TableID
	cells   [6000]struct{ window, runs int64 }
	turn    int
	windows int64
	// The next token of the block, and how many are left.
	counter, unspent uint64
	forward          *wire.Forward
	reports          []*wire.Report
	worked           time.Duration
}

func (c *crowd) Report(_ uint64, r *wire.Report) { c.reports = append(c.reports, r) }

func (c *crowd) add(r wire.Request) {
	c.ids++
	c.forward.Add(c.ids, r)
}

func (c *crowd) commit(token *tampv1.Token, window int64, rows, inputsHash uint64) {
	file := &tampv1.File{
		Path: rules.Prefix("tamp", c.table, token) + fmt.Sprintf("%028x.sst", c.random.Uint64()), Bytes: rows << 10, Rows: rows,
		MinKey: slices.Repeat([]byte("a"), 48), MaxKey: slices.Repeat([]byte("z"), 48), Digest: &rows,
	}
	run := &tampv1.Run{Partition: "tenant-0042/eu-west", Window: window, Files: []*tampv1.File{file}}
	c.add(wire.Request{Result: rules.ResultOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{run}, InputsHash: inputsHash})})
}

func (c *crowd) answerLeases() {
	for _, report := range c.reports {
		for _, o := range report.Outcomes {
			if lease := o.GetLease(); lease.GetJob() != nil {
				job := &tampv1.Job{Inputs: catalog.Unpack(o.PackedInputs, "tamp", c.table)}
				c.commit(lease.Token, 0, uint64(len(job.Inputs))*1000, job.InputsHash())
			} else if lease != nil {
				c.counter, c.unspent = lease.Token.Counter+1, uint64(lease.BlockTokens)
			}
		}
	}
	c.reports = nil
}

func (c *crowd) ingest(runs int) {
	for ; runs > 0 && c.unspent > 0; runs-- {
		c.turn += 1 + c.random.IntN(2)
		cell := &c.cells[c.turn%len(c.cells)]
		if cell.runs%10 == 0 {
			c.windows++
			cell.window = c.windows
		}
		c.commit(&tampv1.Token{Incarnation: c.catalog.Reader().Incarnation(), Counter: c.counter, TableId: uint64(c.table)}, cell.window, 1000, 0)
		c.counter, c.unspent, cell.runs = c.counter+1, c.unspent-1, cell.runs+1
		if cell.runs%10 == 0 {
			c.add(c.claim().Request())
		}
	}
	if c.unspent == 0 {
		c.add(wire.Request{Command: &wire.Command{Op: &wire.Command_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: 8000}}}})
	}
}

func (c *crowd) lead() {
	began := time.Now()
	c.Forward(c.now, 1, c.forward)
	for written := true; written; {
		for c.Advance(c.now) {
		}
		if written, c.writing = c.writing, false; written {
			c.Replica().Written(c.now)
		}
	}
	if c.now += 5 * time.Millisecond; c.now%replica.TickInterval == 0 {
		c.Tick(c.now)
	}
	c.worked += time.Since(began)
}

// BenchmarkLead times the loop of one busy table's leader, for a job and the ten ingests that feed it. Run it with -benchtime 200000x.
func BenchmarkLead(b *testing.B) {
	c := &crowd{lone: loneAt(wire.ReleaseLevel), random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	c.send(createTable("t"))
	c.sync(0)
	c.table, c.env = c.catalog.Reader().Table("t").ID(), c
	for number := c.ids + 1; c.windows < int64(b.N); number++ {
		c.forward = &wire.Forward{Door: 1, Number: number}
		c.answerLeases()
		c.ingest(1000)
		c.lead()
		if c.saving != 0 {
			c.Replica().SnapshotSaved(c.now, c.saving, 0)
			c.saving = 0
		}
	}
	b.ReportMetric(float64(c.worked.Nanoseconds())/float64(max(1, c.Status().GetCommittedJobs())), "ns/op")
}
