package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var (
	seeds = flag.String("seeds", "", "the seed, or range of seeds, to simulate in the place of the fixed ones")
	steps = flag.Bool("steps", false, "print the faults, changes of state and events of the first seed")
)

// runSeeds runs those of the flag, or else the fixed ones. It returns their summary only in that case.
func runSeeds(t *testing.T, fixed string, run func(uint64, io.Writer) Result) *Summary {
	t.Helper()
	first, last, err := ParseSeeds(cmp.Or(*seeds, fixed))
	if err != nil {
		t.Fatal(err)
	}
	if *steps {
		if err := run(first, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return nil
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	summary := RunRange(t.Context(), first, last, run)
	for _, failure := range summary.Failures {
		t.Error(failure.Err)
	}
	t.Log("\n", summary)
	if *seeds != "" {
		return nil
	}
	return summary
}

func demandStates(t *testing.T, summary *Summary, states []string) {
	t.Helper()
	for _, state := range states {
		if summary.Reached[state] == 0 {
			t.Errorf("no seed reached %q, so the faults no longer bite", state)
		}
	}
}

func TestSeeds(t *testing.T) {
	summary := runSeeds(t, "1-200", Run)
	if summary == nil {
		return
	}
	states := []string{
		"two replicas believe that they lead", "read through a paused leader", "log truncated", "recovery from a lost disk",
		"crash drops an unsynced write", "crash during recovery", "crash during a snapshot", "snapshot copied",
		"commit: VERDICT_KIND_ALREADY_COMMITTED", "commit: VERDICT_KIND_DUPLICATE", "commit: VERDICT_KIND_LATE",
		"run quarantined", "job kills its worker", "garbage held for a missing output", "outputs damaged", "table dropped",
		"checked: runs dropped", "retention set", "file removed", "merge forced", "changes followed",
		"checked: deletes beside a backup", "backup step: KIND_RELEASE", "backup acknowledged", "checked: expiries",
		"checked: heads", "checked: settled links", "checked: replays equal to a replica", "checked: deletes against the head", "checked: trims beside a backup",
		"cold start", "epoch's backup complete", "uploads of earlier epochs removed",
		"a failed request lands late", "a full store refuses a put", "a listing takes several pages",
		"export confirmed", "a cold read", "a checkpoint shares a piece", "checked: readings by workers",
		"checked: timely job starts", "checked: timely reassignments", "checked: timed commits", "checked: rows", "checked: deletes",
		"checked: tokens from blocks", "block released", "checked: replacements of cells", "checked: conflicts",
		"checked: parts of merges", "checked: swaps of slices", "slice divided", "a slice skips a row", "checked: moved files", "cuts honoured", "cuts ignored", "checked: settled cells", "checked: purges",
		"checked: timely job starts beside a failing table",
		"the balancer moves a leader", "seat handed over", "seat recovered without a handover", "crash during a move", "member removed", "GROWTH_DONE",
		"imported", "import retried", "second import of a path refused", "job submitted", "checked: deletes of released objects",
	}
	for _, kind := range faultKinds() {
		states = append(states, "fault: "+kind.name)
	}
	if timed, all := summary.Reached["checked: timely job starts"], summary.Reached["checked: first attempts"]; 2*timed < all {
		t.Errorf("only %d of %d jobs had their start timed", timed, all)
	}
	demandStates(t, summary, states)
}

// Some promises can be broken only narrowly, in conditions that few seeds draw.
func TestNarrowConditions(t *testing.T) {
	for _, test := range []struct {
		name, reaches string
		narrow        func(*plan)
	}{
		{"a calm in which leases run out beside idle slots", "checked: timely reassignments", func(p *plan) {
			p.faults, p.mischief, p.slots, p.ingestGap = nil, 3, 3, 300*ms
			p.genesis.Settings.LeaseMs, p.idleOperator = 1500, true
		}},
		{"slow commits under listings and an eager collector", "checked: deletes", func(p *plan) {
			p.faults, p.faultGap, p.ingestGap, p.collectGap, p.mischief = only("slow disk"), time.Second, 100*ms, 20*ms, 1000
			p.genesis.Settings.DeleteDelayMs = 300
			p.genesis.Members, p.genesis.Shards, p.genesis.Replicas = p.genesis.GetMembers()[:1], 1, 1
		}},
		{"damaged files beside an operator who removes and mends", "quarantined run replaced", func(p *plan) {
			p.faults, p.faultGap, p.curated = only("damaged file"), 500*ms, true
		}},
		{"crowded doors, and a slow member that leads several shards", "an entry waits for its beat", func(p *plan) {
			p.ballast, p.lag, p.ingestGap = 10_000, 40*ms, 100*ms
			p.genesis.Shards = 2 * uint32(len(p.genesis.GetMembers()))
			for i := range p.genesis.GetShards() {
				p.tables = append(p.tables, &tampv1.TableSpec{Name: fmt.Sprint("more", i), Format: "rows", Policy: &tampv1.Policy{FanIn: 3, QuietMs: 300}})
			}
		}},
		{"rising keys, and outputs that were never stored", "missing output moved", func(p *plan) {
			p.faults, p.faultsFor, p.idleOperator, p.curated, p.replacing, p.losingOutputs = nil, 6*time.Second, true, false, false, true
			p.keyShape, p.writers, p.ingestGap, p.calmFor = keyShape{keys: 200, span: 3, maxRows: 4, rising: true}, 2, 200*ms, 0
			for _, table := range p.tables {
				table.Policy = &tampv1.Policy{FanIn: 2, QuietMs: 300, TargetFileBytes: 4 * rowBytes}
			}
		}},
		{"purges that leave overlapping runs behind", "checked: moved files", func(p *plan) {
			p.faults, p.faultsFor, p.idleOperator, p.cutting, p.calmFor = nil, 5*time.Second, true, true, 0
			p.keyShape, p.writers, p.ingestGap = keyShape{keys: 100, span: 8, maxRows: 4}, 2, 200*ms
			for _, table := range p.tables {
				table.MergeRule, table.Policy = 0, &tampv1.Policy{FanIn: 20, QuietMs: 1500, PurgeMs: 1000, TargetFileBytes: 4 * rowBytes}
			}
		}},
		{"slices beside faults and an operator", "checked: swaps of slices", func(p *plan) {
			p.cutting, p.slicing, p.writers, p.ingestGap, p.faultsFor, p.calmFor = true, true, 2, 300*ms, 5*time.Second, 0
			p.keyShape, p.losingOutputs = keyShape{keys: 200, span: 200, maxRows: 12}, p.genesis.ClusterId%4 == 0
			for _, table := range p.tables {
				table.Policy = &tampv1.Policy{FanIn: 4, QuietMs: 300, PurgeMs: 3000, TargetFileBytes: 4 * rowBytes, FullRunBytes: 12 * rowBytes}
			}
		}},
		// A lift needs a deep cell. Where runs are spread over four, only one seed in forty has one.
		{"keys that rise with time in one cell, and a few late rows", "checked: lifts", func(p *plan) {
			p.cutting, p.slicing, p.writers, p.ingestGap, p.faultsFor, p.calmFor = true, true, 1, 150*ms, 4*time.Second, 0
			p.keyShape, p.tables = keyShape{keys: 250, maxRows: 6, lateOneIn: 4, next: map[string]int{}, oneCell: true}, p.tables[:1]
			p.tables[0].Policy = &tampv1.Policy{FanIn: 3, QuietMs: 1500, TargetFileBytes: 12 * rowBytes}
		}},
		{"keys that rise with time, and a few late rows", "checked: moved files", func(p *plan) {
			p.cutting, p.slicing, p.writers, p.ingestGap, p.faultsFor, p.calmFor = true, true, 1, 150*ms, 4*time.Second, 0
			p.keyShape = keyShape{keys: 250, maxRows: 6, lateOneIn: 4, next: map[string]int{}}
			for _, table := range p.tables {
				table.Policy = &tampv1.Policy{FanIn: 3, QuietMs: 1500, TargetFileBytes: 12 * rowBytes}
			}
		}},
		{"a table in which one partition keeps failing", "job of a failing partition", func(p *plan) {
			p.faults, p.faultsFor, p.idleOperator, p.failingPartition, p.calmFor = nil, 8*time.Second, true, true, 0
			p.keyShape, p.writers, p.ingestGap, p.mischief = crowdedKeys, 2, 200*ms, 1000
			for _, table := range p.tables {
				table.Policy = &tampv1.Policy{FanIn: 2, QuietMs: 1500}
			}
		}},
		{"members that come and go, and no fault to excuse a delay", "seat handed over", func(p *plan) {
			p.faults, p.moving, p.ingestGap = nil, true, 100*ms
		}},
		{"links and checkpoints that rot, while leaders come and go", "an object of a chain rots", func(p *plan) {
			rot := faultKind{name: "rot", inject: func(w *world, _ *node) func() { return raise(&w.store.rotting) }}
			p.faults, p.faultGap, p.faultsFor, p.calmFor, p.archiving = append(only("process crash"), rot, rot), 500*ms, 5*time.Second, 0, false
			p.shipping.CheckpointLinks = 800
		}},
		{"power cuts and overrides", "deleting resumed after an override", func(p *plan) {
			p.faults, p.overrides = only("power cut"), true
		}},
		{"overrides beside a lost member", "takeover after an override", func(p *plan) {
			p.faults, p.overrides = only("power cut, a lost member and an override"), true
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			reached := 0
			for seed := range uint64(40) {
				w := newWorld(seed, nil)
				test.narrow(w.plan)
				if w.play(); w.err != nil {
					t.Errorf("seed %d: %v", seed, w.err)
				}
				reached += w.reached[test.reaches]
			}
			if reached == 0 {
				t.Errorf("no seed reached %q", test.reaches)
			}
		})
	}
}

// No protocol survives this, so a run that passes would show that the checks are blind.
func TestRollingBackEveryDiskIsNoticed(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(seed, nil)
		w.plan.faults, w.plan.ingestGap, w.plan.idleOperator = nil, 100*ms, true
		w.plan.genesis.Settings.StoreLeaseMs = new(uint64(0)) // The lease would hide the planted bug.
		w.after(time.Second, func() {
			for _, n := range w.nodes {
				w.copyDisks(n)
			}
		})
		w.after(3500*ms, func() {
			restart := w.takeAllDown(true)
			for _, n := range w.nodes {
				n.disks = n.copies[0].disks
			}
			// Leaves it to the clients' history, which is all that a real cluster has.
			for _, g := range w.groups {
				*g = *newGroup(g.id, g.members)
			}
			// A shard that reads its chain stops, rightly, and may do so before any client has seen the loss.
			w.after(3*time.Second, raise(&w.cutOffs))
			w.skipFirstLooks()
			restart()
		})
		w.play()
		if w.err == nil || !strings.Contains(w.err.Error(), "promise 1,") && !strings.Contains(w.err.Error(), "promise 2,") {
			t.Errorf("seed %d lost acknowledged commits, and got: %v", seed, w.err)
		}
	}
}

// skipFirstLooks plants a bug: replicas serve after a cold start without having read the store.
func (w *world) skipFirstLooks() {
	for _, g := range w.groups {
		for _, h := range w.hostsOf(g) {
			h.shard.Catalog().Reader().NoteLook(h.shard.Catalog().Reader().UnprovenEpoch())
		}
	}
	w.after(ms, w.skipFirstLooks)
}

func TestASeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(12) {
		first, again := Run(seed, nil), Run(seed, nil)
		if first.Digest != again.Digest || digests[first.Digest] {
			t.Errorf("seed %d gave digests %x and %x, which must match each other and no other seed's", seed, first.Digest, again.Digest)
		}
		digests[first.Digest] = true
	}
}

// Entries overlap on a quick disk, and a stall then applies several at once. About one such seed in 300 once
// deleted a listed file early, so after a change to the lease clock give this thousands with -seeds.
func TestStallsOfQuickDisksShortenNoDeleteDelay(t *testing.T) {
	t.Parallel()
	first, last, err := ParseSeeds(cmp.Or(*seeds, "1-40"))
	if err != nil {
		t.Fatal(err)
	}
	for seed := first; seed <= last; seed++ {
		w := newWorld(seed, nil)
		p := w.plan
		p.faults, p.faultGap, p.ingestGap, p.collectGap, p.mischief = only("stalled disk"), 700*ms, 100*ms, 20*ms, 1000
		p.genesis.Settings.DeleteDelayMs, p.syncTime = 300, ms
		if w.play(); w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	}
}
