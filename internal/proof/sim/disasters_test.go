package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestDisasters(t *testing.T) {
	summary := runSeeds(t, "1-100", RunDisasters)
	if summary == nil {
		return
	}
	states := []string{
		"three histories are alive", "another history continues a chain", "takeover adopts the head", "takeover keeps its log", "takeover follows a seal",
		"phase: CHAIN_PHASE_LOST", "phase: CHAIN_PHASE_HALTED", "phase: CHAIN_PHASE_COPY", "phase: CHAIN_PHASE_SEALED",
		"restored", "restored to an earlier time", "store moved", "move refused", "files given up", "ingests salvaged", "uploads of earlier epochs removed",
		"revocation acknowledged", "export confirmed", "epoch's backup complete", "a clone deletes", "checked: backups across a move",
		"checked: seals", "checked: looks before deletes", "checked: credentials", "checked: rows beside a delete", "checked: rows at the end", "checked: files of a clone",
	}
	for _, d := range disasters() {
		states = append(states, "disaster: "+d.name)
	}
	demandStates(t, summary, states)
}

// The cluster's log begins at the third release's level, and it cannot read that release's records until disasters have begun.
func TestDisastersDuringTheMigration(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-30", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		w.planDisasters()
		w.plan.genesis.Level = wire.BaseLevel - 1
		w.after(w.between(0, 4*time.Second), raise(&w.cutOffs))
		if w.oneIn(2) {
			w.later(w.between(0, 3*time.Second), func() {
				// A copy that was never upgraded stamps.
				w.stores[0].own[fmt.Sprintf("%s/stamps/%016x/%d/%020d-%016x", root, w.chainID(), pick(w, w.groups...).id, 7, w.Uint64())] = []byte{}
			})
		}
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"a migration waits for an operator", "phase: CHAIN_PHASE_LOST", "takeover adopts the head", "takeover keeps its log"})
	}
}

// rewindsFrom has every disk lost, and the cluster restored to an earlier time, beside a store that often refuses to delete.
func rewindsFrom(start time.Duration) func(*plan) {
	return func(p *plan) {
		rewind := func(s *story, w *world) bool { return s.now >= start && s.loseEveryDisk(w) && s.restoreGoingBack(w, 1) }
		p.disasters, p.ingestGap, p.choreSpeed, p.mischief = []disaster{{"a restore to an earlier time", rewind}}, 50*ms, 20, 1000
		lock := faultKind{name: "refused deletes", inject: func(w *world, _ *node) func() { return raise(&w.store.locked) }}
		p.faults, p.faultGap, p.collectGap, p.genesis.Settings.ShipEveryMs = []faultKind{lock}, 100*ms, 20*ms, 5000
		for _, table := range p.tables {
			table.Policy.FanIn = 2
		}
	}
}

// rollBackAnImage has a writer upload, and commit in an image while the original is cut off. The store then loses links of both.
func rollBackAnImage(s *story, w *world) bool {
	s.plan.disasters = []disaster{{"nothing", func(*story, *world) bool { return false }}}
	justPut := func(o *object) bool {
		return o.putAt >= s.now-ms && len(o.rows) > 0 && s.owed[o.rows[0].GetValue()] == nil
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(s.uploaded)), justPut) {
		if s.now < s.plan.faultsFor/3 {
			s.after(ms, func() { rollBackAnImage(s, w) })
		}
		return true
	}
	w.judge()
	earlier, paused := w.store.snapshot(), slices.Clone(w.clients)
	for _, c := range paused {
		c.pauses++
	}
	s.after(time.Second, func() {
		mend, twin := raise(&w.cutOffs), w.takeImage().start()
		twin.judge()
		const quiet = 7 * time.Second // The original goes on by itself only if it has no new file to miss.
		for _, c := range paused {
			if strings.HasPrefix(c.name, "writer") {
				w.redirect(c, twin)
				c.resume()
				s.after(quiet, func() { w.startClient(c.name, c.role) })
			} else {
				s.after(quiet, c.resume)
			}
		}
		s.after(5*time.Second, func() {
			twin.end()
			w.store.rollBack(earlier)
			mend()
		})
	})
	return true
}

// Some of the chain's rules can be broken only narrowly. Each of these has one or two kinds of disaster, and few links.
func TestNarrowDisasters(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name   string
		kinds  []string
		narrow func(*plan)
	}{
		{"writers go to an image while the original sweeps", []string{"an image starts at once"}, func(p *plan) {
			p.genesis.Settings.LeaseMs, p.ingestGap, p.mischief, p.writers = 900, 50*ms, 5, 3
		}},
		{"a rollback takes what an image has acknowledged", nil, func(p *plan) {
			p.disasters, p.genesis.Settings.ShipEveryMs = []disaster{{"an image that is rolled back", rollBackAnImage}}, 300
			p.genesis.Settings.LeaseMs, p.ingestGap, p.mischief, p.writers, p.faultsFor = 2400, 50*ms, 1000, 3, 12*time.Second
		}},
		{"rollbacks under an eager collector", []string{"a rollback"}, func(p *plan) { p.collectGap = 20 * ms }},
		{"backups between rollbacks", []string{"a rollback"}, func(p *plan) { p.archiving, p.choreSpeed, p.faultsFor = true, 20, 10*time.Second }},
		{"restores beside deletes that fail or land late", []string{"a restore"}, func(p *plan) {
			p.faults, p.faultGap, p.genesis.Settings.ShipEveryMs = only("lost and late"), 300*ms, 5000
		}},
		{"restores beside condemned files that cannot be deleted", nil, rewindsFrom(0)},
		{"the same once there is much garbage", nil, rewindsFrom(4 * time.Second)},
		{"moves beside overrides of disks from their middle", []string{"an override", "a takeover"}, func(p *plan) {
			plain := func() *tampv1.ConfigureRequest { return &tampv1.ConfigureRequest{} }
			sealed := func(s *story, w *world) bool { return s.moveAsAsked(w, plain) }
			p.disasters = append(p.disasters, disaster{"a move", sealed})
			p.faults, p.faultGap, p.faultsFor = only("coordinators cut off"), 3*time.Second, 10*time.Second
		}},
		{"links that are named and never written", []string{"an image starts at once", "a takeover"}, func(p *plan) {
			p.faults, p.faultGap = slices.Concat(only("lost and late"), only("isolation"), only("process crash")), 300*ms
			p.archiving, p.genesis.Settings.ShipEveryMs = true, 5000
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, "1-20", func(seed uint64, trace io.Writer) Result {
				w := newWorld(seed, trace)
				w.planDisasters()
				p := w.plan
				p.faults, p.faultsFor, p.archiving, p.choreSpeed = nil, 6*time.Second, false, 5
				p.genesis.Settings.DeleteDelayMs, p.genesis.Settings.ShipEveryMs = 1, 60_000
				p.disasters = slices.DeleteFunc(disasters(), func(d disaster) bool {
					return !slices.ContainsFunc(test.kinds, func(kind string) bool { return strings.HasPrefix(d.name, kind) })
				})
				test.narrow(p)
				return w.result(seed, t.Name())
			})
		})
	}
}
