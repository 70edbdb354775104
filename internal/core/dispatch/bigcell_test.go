package dispatch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A drill plays a backlog in one cell of the table "t" at full size, on a fleet whose slots take time. Its files have no rows:
// each has its bytes spread evenly over its keys, and a merge keeps them all. The other tables get small jobs at even gaps.
type drill struct {
	*rig
	slots          int
	bytesPerSecond float64
	random         *rand.Rand
	running        []drillJob // By their ends.

	ingested uint64
	busy     time.Duration   // The big cell's slot time.
	fed      []time.Duration // When each small cell was written.
	waits    []time.Duration // How long the small jobs took to start.
}

type drillJob struct {
	*wire.Outcome
	ends time.Duration
}

const (
	drillKeys   = 1_000_000_000
	drillTick   = 50 * time.Millisecond
	drillJobMin = 200 * time.Millisecond
)

var smallTables = strings.Split("abcdefghijklmnopqrs", "")

func newDrill(t *testing.T, rule tampv1.MergeRule, runs int, runBytes uint64, slots int, bytesPerSecond float64) *drill {
	d := &drill{rig: newRig(t, nil, smallTables...), slots: slots, bytesPerSecond: bytesPerSecond, random: rand.New(rand.NewPCG(1, 2))}
	d.cuts, d.capabilities = true, []string{"f+slices"}
	d.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f", MergeRule: rule}}}})
	d.alterNow(&tampv1.AlterTableRequest{MergingPaused: new(true)})
	for range runs {
		d.store(d.apply(beginIngest("t")), 0, drillKeys, runBytes, nil)
		d.ingested += runBytes
	}
	for d.now < 2*time.Second {
		d.tick()
	}
	d.alterNow(&tampv1.AlterTableRequest{MergingPaused: new(false)})
	return d
}

func (r *rig) hearOfSlots(slots, idle int) {
	r.HearWorkers(1, []*wire.WorkerKind{{Format: "f+slices", Slots: uint32(slots), IdleSlots: uint32(idle)}})
}

func numberOf(key []byte) int {
	n, _ := strconv.Atoi(string(key))
	return n
}

// store commits some bytes, as a run of files from one key until another.
func (d *drill) store(lease *wire.Outcome, from, before int, bytes uint64, shares []*tampv1.Share) {
	token, target := lease.GetLease().GetToken(), lease.GetLease().GetTable().GetPolicy().GetTargetFileBytes()
	keyAt := func(at uint64) int { return from + int(float64(before-from)*float64(at)/float64(bytes)) }
	run := &tampv1.Run{}
	for at := uint64(0); at < bytes; {
		end := min(at+target+d.random.Uint64N(target/100), bytes)
		run.Files = append(run.Files, &tampv1.File{
			Path:   fmt.Sprint(rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), token), len(run.Files)),
			MinKey: keyOf(keyAt(at)), MaxKey: keyOf(max(keyAt(at), keyAt(end)-1)), Bytes: end - at, Rows: end - at, Tombstones: new(uint64),
		})
		at = end
	}
	d.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{run}, Shares: shares})}})
}

// contents returns the range of keys that a job has, its bytes and its shares.
func (d *drill) contents(job *wire.Outcome) (from, before int, bytes uint64, shares []*tampv1.Share) {
	s, from := job.GetLease().GetJob().GetSlice(), drillKeys
	for _, run := range inputs(job) {
		for _, f := range run.GetFiles() {
			first, end := numberOf(f.GetMinKey()), numberOf(f.GetMaxKey())+1
			below := func(key int) uint64 { return uint64(float64(f.GetBytes()) * (float64(key-first) / float64(end-first))) }
			lo, hi := max(first, numberOf(s.GetFromKey())), min(end, cmp.Or(numberOf(s.GetBeforeKey()), drillKeys))
			from, before, bytes = min(from, lo), max(before, hi), bytes+below(hi)-below(lo)
			if s.Shares(f) {
				shares = append(shares, &tampv1.Share{Rows: below(hi) - below(lo)})
			}
		}
	}
	return from, before, bytes, shares
}

func (d *drill) begin(job *wire.Outcome) {
	took := drillJobMin
	if job.GetLease().GetTable().GetName() != "t" {
		d.waits = append(d.waits, d.now-d.fed[inputs(job)[0].GetWindow()])
	} else {
		if _, _, bytes, _ := d.contents(job); job.GetLease().GetJob().GetSlice().GetDivideInto() == 0 {
			took += time.Duration(float64(bytes) / d.bytesPerSecond * (0.8 + 0.4*d.random.Float64()) * float64(time.Second))
		}
		d.busy += took
	}
	i, _ := slices.BinarySearchFunc(d.running, d.now+took, func(j drillJob, at time.Duration) int { return cmp.Compare(j.ends, at) })
	d.running = slices.Insert(d.running, i, drillJob{job, d.now + took})
}

func (d *drill) end(job *wire.Outcome) {
	if job.GetLease().GetTable().GetName() != "t" {
		d.merge(job)
		return
	}
	from, before, bytes, shares := d.contents(job)
	into := int(job.GetLease().GetJob().GetSlice().GetDivideInto())
	if into == 0 {
		d.rewritten += bytes
		d.store(job, from, before, bytes, shares)
		return
	}
	req := &tampv1.CommitRequest{Token: job.GetLease().GetToken()}
	for i := 1; i < into; i++ {
		req.DividingKeys = append(req.DividingKeys, keyOf(from+(before-from)*i/into))
	}
	d.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
}

// tick ends the jobs that are due, writes a small cell, and fills the idle slots.
func (d *drill) tick() {
	d.SetTime(d.now + drillTick)
	d.catalog.Apply(&wire.Entry{TimeMs: d.now.Milliseconds()})
	for ; len(d.running) > 0 && d.running[0].ends <= d.now; d.running = d.running[1:] {
		d.end(d.running[0].Outcome)
	}
	d.ingest(smallTables[len(d.fed)%len(smallTables)], int64(len(d.fed)), slices.Repeat([]uint64{50_000}, 10)...)
	d.fed = append(d.fed, d.now)
	if d.now%time.Second == 0 {
		d.hearOfSlots(d.slots, d.slots-len(d.running))
	}
	for len(d.running) < d.slots {
		job := d.start()
		if job == nil {
			return
		}
		d.begin(job)
	}
}

// play returns how long it was until the cell had no job.
func (d *drill) play() time.Duration {
	began := d.now
	for d.tick(); d.catalog.Reader().Table("t").Info().GetJobs() > 0; {
		d.tick()
	}
	return d.now - began
}

// Slots merge 20 MB a second, give or take a fifth. With that, and with the spare slots, a tier can fill 73% of the slots' time.
func TestOneCellOf100GBKeepsTheFleetBusyAndSmallJobsStartAtOnce(t *testing.T) {
	t.Parallel()
	const newest, appendOnly = tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	for _, c := range []struct {
		rule        tampv1.MergeRule
		runs, slots int
	}{{appendOnly, 10, 150}, {appendOnly, 1000, 600}, {newest, 1000, 240}, {newest, 5000, 240}} {
		t.Run(fmt.Sprint(c.runs, " runs on ", c.slots, " slots"), func(t *testing.T) {
			d := newDrill(t, c.rule, c.runs, 100e9/uint64(c.runs), c.slots, 20e6)
			took := d.play()
			busy := d.busy.Seconds() / took.Seconds() / float64(c.slots)
			t.Logf("after %v, %d runs are left and %.0f GB are written; the slots were %.0f%% busy", took, d.runs(), float64(d.rewritten)/1e9, 100*busy)
			if busy < 0.65 || d.runs() > 5 || d.rewritten > d.ingested*31/10 {
				t.Error("that is too slow, or too much")
			}
			if len(d.waits) != len(d.fed) || slices.Max(d.waits) > 0 {
				t.Errorf("%d of %d small jobs started, and one waited for %v", len(d.waits), len(d.fed), slices.Max(d.waits))
			}
		})
	}
}

func TestMergesThatArePlannedInOneBatchShareTheIdleSlots(t *testing.T) {
	t.Parallel()
	d := newDrill(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 200, 1e9, 600, 20e6)
	var planned []*wire.Grant
	for g := d.plan("w"); g != nil; g = d.plan("w") {
		planned = append(planned, g)
	}
	for _, g := range planned {
		d.begin(d.grant(g))
	}
	for range time.Second / drillTick {
		d.tick()
	}
	if jobs := d.catalog.Reader().Table("t").Info().GetJobs(); len(planned) != 20 || jobs < 480 || jobs > 540 {
		t.Errorf("%d merges have %d slices for 525 slots", len(planned), jobs)
	}
}

func TestOnlySlotsThatCouldTakeATablesSlicesCountForIt(t *testing.T) {
	r := newRig(t, nil, "t")
	r.HearWorkers(1, []*wire.WorkerKind{{Format: "f+slices", Slots: 800, IdleSlots: 800}})
	r.SetTime(connectedFor - time.Second)
	r.HearWorkers(2, []*wire.WorkerKind{
		{Format: "f", Slots: 500, IdleSlots: 500}, {Format: "g+slices", Slots: 500, IdleSlots: 500},
		{Format: "f+slices", Tables: "other", Slots: 500, IdleSlots: 500}, {Format: "f+slices", Slots: 80, IdleSlots: 60},
	})
	r.HearWorkers(2, nil)
	both := r.slotsFor(r.catalog.Reader().Table("t"))
	r.SetTime(connectedFor)
	if one := r.slotsFor(r.catalog.Reader().Table("t")); both != 880-110-20 || one != 80-10-20 {
		t.Errorf("it has %d slots, and %d once the first door has fallen silent", both, one)
	}
}
