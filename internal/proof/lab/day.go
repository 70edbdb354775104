package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// dayFlags shape the scenario "day".
type dayFlags struct {
	name       string
	filesPerS  float64
	targetRuns uint
	trouble
}

var badDay = scenario{
	name:      "day",
	about:     "A steady load of real files in three equal parts: a control, then one kind of trouble, and then the recovery.",
	realFiles: true,
	defaults: func(c *config) {
		c.duration, c.tables, c.cells, c.rows, c.listings, c.listCells = 30*time.Second, 400, 1, 10, 100, 0
		c.slots, c.connections, c.jobDuration, c.deleteDelay, c.store.kind = 40, 4, 300*time.Millisecond, time.Second, distantStore
	},
	flags: func(c *config, f *flag.FlagSet) {
		f.StringVar(&c.day.name, "trouble", "", "one of: "+strings.Join(slices.Sorted(maps.Keys(troubles)), ", "))
		f.Float64Var(&c.day.filesPerS, "files-per-s", 300, "files that are due each second, in an open loop")
		f.UintVar(&c.day.targetRuns, "target-runs", 0, "the tables' target of runs for each cell (default: that of a new table)")
	},
	check: func(c *config) error {
		var found bool
		switch c.day.trouble, found = troubles[c.day.name]; {
		case !found:
			return fmt.Errorf("--trouble is %q; give one of: %s", c.day.name, strings.Join(slices.Sorted(maps.Keys(troubles)), ", "))
		case c.cluster != "" || c.nodes < 3 || c.replicas == 1 || c.jobs > 0 || c.rate > 0:
			return errors.New("day needs a cluster of its own, with 3 replicas or more, and takes --duration and --files-per-s rather than --jobs and --rate")
		case c.day.needsModel && c.store.kind != distantStore:
			return fmt.Errorf("--trouble %s needs --store distant", c.day.name)
		case !(c.day.filesPerS > 0 && c.listings > 0):
			return errors.New("--files-per-s and --listings must be above 0")
		}
		return nil
	},
	run: runDay,
}

type dayReport struct {
	Trouble  string     `json:"trouble"`
	Control  partReport `json:"control"`
	Troubled partReport `json:"troubled"`
	Recovery partReport `json:"recovery"`
}

// A partReport has the figures of one part of the day. A latency counts in the part in which its call was due.
type partReport struct {
	FilesPerS        float64 `json:"files_per_s"`
	FilesRetiredPerS float64 `json:"files_retired_per_s"`
	HotIngestMs      latency `json:"hot_ingest_ms"`
	BusyIngestMs     latency `json:"busy_ingest_ms"`
	OtherIngestMs    latency `json:"other_ingest_ms"`
	CommitMs         latency `json:"commit_ms"`
	ListMs           latency `json:"list_ms"`
	RunsMet          spread  `json:"runs_met"`
	VictimLeads      int     `json:"victim_leads"`
}

// Each kind of table has writers of its own, so that the quieter tables do not queue behind a slowed one inside the lab.
const (
	hottestTable = iota
	busyTables   // The rest of the busiest tenth.
	otherTables
	tableKinds
)

func (d *dayRun) kindOf(t *table) int {
	switch {
	case t.index == 0:
		return hottestTable
	case t.index < len(d.tables)/10:
		return busyTables
	}
	return otherTables
}

// A dayPart collects those figures.
type dayPart struct {
	ingest      [tableKinds]histogram
	list        histogram
	met         depths
	files       atomic.Uint64
	victimLeads int
}

// A dayRun is the writers and readers of that scenario.
type dayRun struct {
	burstRun
	began time.Time
	// victim is the node that led the first shard at the end of the control.
	victim int
	parts  [3]dayPart
	// written numbers the files, so that each has other rows.
	written atomic.Int64
}

func runDay(ctx context.Context, b *bench) error {
	store, err := openStore(b.cluster.settings.GetStore(), b.cluster.credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	d := &dayRun{burstRun: burstRun{bench: b, store: store}}
	b.tally.keeping.Store(true)
	listings := b.listings
	b.listings = 0 // The day makes its own, which count runs.
	err = b.measure(ctx, load{during: func(ctx context.Context) error {
		d.began = time.Now()
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return d.playParts(ctx) })
		for kind := range tableKinds {
			group.Go(func() error { return d.write(ctx, kind, d.began, 3*b.duration, b.day.filesPerS) })
		}
		group.Go(func() error {
			return scheduleFor(d.began, 3*b.duration, listings).run(ctx, minReaders, func(ctx context.Context, i int, due time.Time) error {
				part := d.partAt(due)
				return b.listDeepest(ctx, i, due, &part.list, &part.met)
			})
		})
		return group.Wait()
	}})
	if err == nil {
		b.report.dayReport = &dayReport{b.day.name, d.reportPart(0), d.reportPart(1), d.reportPart(2)}
	}
	return err
}

// scheduleFor returns a schedule of all the tasks that fall due within a time.
func scheduleFor(began time.Time, length time.Duration, rate float64) schedule {
	return schedule{began: began, rate: rate, more: func(_ int, due time.Time) bool { return due.Sub(began) < length }}
}

// partAt returns the part of the day that has a time. Whatever comes after the day counts in its last part.
func (d *dayRun) partAt(t time.Time) *dayPart {
	return &d.parts[min(max(int(t.Sub(d.began)/d.duration), 0), len(d.parts)-1)]
}

// playParts brings the trouble about for the middle part, and notes what the victim leads at the end of each part.
func (d *dayRun) playParts(ctx context.Context) (err error) {
	endOf := func(part int) error {
		sleep(ctx, time.Until(d.began.Add(time.Duration(part+1)*d.duration)))
		if part == 0 {
			if d.victim, err = d.cluster.find(ctx, victimLeader); err != nil {
				return err
			}
		}
		d.parts[part].victimLeads = d.cluster.shardsLedBy(ctx, d.victim)
		return context.Cause(ctx)
	}
	if err := endOf(0); err != nil {
		return err
	}
	d.sayf("the trouble begins: %s", d.day.name)
	if err := d.day.play(ctx, d, func() error { return endOf(1) }); err != nil {
		return err
	}
	d.sayf("the trouble is over")
	return endOf(2)
}

// write commits those of so many files a second that go to one kind of table.
// A writer that is behind when the time is up drops what it has not begun, as one does that reads a queue at its own pace.
func (d *dayRun) write(ctx context.Context, kind int, began time.Time, length time.Duration, filesPerS float64) error {
	return scheduleFor(began, length, filesPerS).run(ctx, d.writers*4, func(ctx context.Context, i int, due time.Time) error {
		u := upload{table: d.tableOf(i)}
		if d.kindOf(u.table) != kind || time.Since(began) > length {
			return nil
		}
		ingest, err := d.beginIngest(ctx, d.cluster.client(i), u.table.name)
		if err != nil {
			return fmt.Errorf("begin an ingest into %s: %w", u.table.name, err)
		}
		runs, err := d.writeRuns(ctx, ingest, &u, int(d.written.Add(1)), 1)
		if err == nil {
			stamp(runs[0], due)
			err = d.commitIngest(ctx, u.table, ingest, runs)
		}
		if err != nil {
			return err
		}
		d.partAt(time.Now()).files.Add(1)
		d.partAt(due).ingest[kind].add(time.Since(due))
		return nil
	})
}

func (d *dayRun) reportPart(i int) partReport {
	p := &d.parts[i]
	from := d.began.Add(time.Duration(i) * d.duration).UnixNano()
	within := func(at int64) bool { return at >= from && at < from+int64(d.duration) }
	var retired uint64
	for _, a := range d.tally.kept {
		if a.Committed && within(a.Answered) {
			retired += a.Removed.Files
		}
	}
	return partReport{
		FilesPerS: ratio(p.files.Load(), d.duration.Seconds()), FilesRetiredPerS: ratio(retired, d.duration.Seconds()),
		HotIngestMs: p.ingest[hottestTable].latency(), BusyIngestMs: p.ingest[busyTables].latency(),
		OtherIngestMs: p.ingest[otherTables].latency(), ListMs: p.list.latency(),
		CommitMs: d.tally.latencyOf(func(a attempt) int64 { return a.Answered - a.Ready }, func(a attempt) bool { return within(a.Ready) }),
		RunsMet:  p.met.spread(), VictimLeads: p.victimLeads,
	}
}

// shardsLedBy is 0 for a node that does not answer within a second.
func (c *cluster) shardsLedBy(ctx context.Context, node int) int {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, _ := c.client(node).NodeStatus(ctx, c.addresses[node])
	return shardsLed(status)
}

func shardsLed(status *tampv1.NodeStatus) (n int) {
	for _, shard := range status.GetShards() {
		if shard.GetState() == tampv1.ReplicaState_REPLICA_STATE_LEADER {
			n++
		}
	}
	return n
}
