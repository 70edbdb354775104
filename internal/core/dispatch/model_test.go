package dispatch

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var (
	modelSeeds     = flag.Uint64("seeds", 60, "how many seeds the model test runs")
	firstModelSeed = flag.Uint64("first-seed", 0, "the first of them")
)

// A modelRun drives an engine at random.
type modelRun struct {
	*engine
	random  *rand.Rand
	running []*wire.Outcome
	// Every job that reads this file fails, until it is mended.
	badPath string
	// Keys rise with time, but for a few.
	lateRows bool
}

// Ingests, deletes, drops, failures and changes of leader come in any order with the jobs of merges in parts.
// No step may change what a scan gives, and in the end the table must settle, without its deleted rows.
func TestMergesInPartsKeepEveryRowAndConverge(t *testing.T) {
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeeds; seed++ {
		for _, takesSlices := range slices.Compact([]bool{false, seed%3 != 0}) {
			t.Run(fmt.Sprint(seed, map[bool]string{true: "-slices"}[takesSlices]), func(t *testing.T) {
				t.Parallel()
				m := newModelRun(t, seed, takesSlices)
				for range 250 {
					m.step()
					m.mustBeSound()
				}
				m.settle()
			})
		}
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newModelRun(t *testing.T, seed uint64, takesSlices bool) *modelRun {
	random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, nil)
	if seed%2 == 1 {
		r.useDisk(rand.New(rand.NewPCG(seed, 1)))
	}
	policy := &tampv1.Policy{
		FanIn: oneOf[uint32](random, 2, 3, 4, 10, 2+random.Uint32N(99)), QuietMs: 2000, PurgeMs: 20_000,
		TargetFileBytes: oneOf[uint64](random, 3, 8) * rowBytes, FullRunBytes: oneOf[uint64](random, 10, 30, 100) * rowBytes,
	}
	rule := oneOf(random, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY)
	spec := &tampv1.TableSpec{Name: "t", Format: "f", Policy: policy, MergeRule: rule}
	r.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	m := &modelRun{engine: newEngine(r), random: random}
	m.ignoresCuts, m.countsNoTombstones = random.IntN(5) == 0, random.IntN(3) == 0
	if takesSlices {
		m.capabilities, m.lateRows = []string{"f+slices"}, seed%4 == 0
	}
	return m
}

func (m *modelRun) step() {
	random := m.random
	switch n := random.IntN(100); {
	case n < 25 && m.lateRows:
		keys := keysFrom(10*m.ingests, 10, 1)
		if random.IntN(3) == 0 {
			keys = append(keys, random.IntN(10*m.ingests+1))
		}
		m.put(keys, false)
	case n < 25:
		keys := keysFrom(random.IntN(600), 1+random.IntN(oneOf(random, 3, 40)), oneOf(random, 1, 1, 7, 20))
		m.put(keys, m.table().NewestWins() && random.IntN(4) == 0)
	case n < 55:
		m.cuts = random.IntN(20) != 0
		if job := m.grant(m.plan(fmt.Sprint("w", random.IntN(3)))); job != nil {
			m.running = append(m.running, job)
		}
	case n < 85 && len(m.running) > 0:
		i := random.IntN(len(m.running))
		job := m.running[i]
		m.running = slices.Delete(m.running, i, i+1)
		m.end(job)
	case n < 92:
		m.SetTime(m.now + time.Duration(random.IntN(3000))*time.Millisecond)
	case n < 94:
		if g := m.plan("w"); g != nil {
			m.Settle(commandOf(g))
		}
	case n < 96:
		m.reload()
	case n < 97:
		m.alterNow(oneOf(random, &tampv1.AlterTableRequest{Merge: &tampv1.Cells{}},
			&tampv1.AlterTableRequest{Policy: &tampv1.Policy{FanIn: oneOf[uint32](random, 0, 3), QuietMs: oneOf[uint64](random, 1000, 5000)}}))
	case n < 99 && len(m.list()) > 0:
		m.badPath = oneOf(random, oneOf(random, m.list()...).GetFiles()...).GetPath()
	case random.IntN(4) == 0:
		m.alterNow(&tampv1.AlterTableRequest{Drop: &tampv1.Cells{}})
		clear(m.model)
	}
}

// end commits a job, or fails it if it reads the bad file. A job of a merge that was given up is late.
func (m *modelRun) end(job *wire.Outcome) {
	for _, run := range inputs(job) {
		for _, f := range run.GetFiles() {
			if f.GetPath() == m.badPath {
				m.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, oneOf(m.random, "", "", m.badPath))
				return
			}
		}
	}
	m.finish(job)
}

func (m *modelRun) mustBeSound() {
	if err := m.check(); err != nil {
		m.Fatal(err)
	}
}

func (m *modelRun) settle() {
	m.badPath, m.cuts = "", true
	for _, job := range m.running {
		m.finish(job)
	}
	for range 5 {
		m.SetTime(m.now + quarantineRetry)
		m.finishAll()
	}
	m.mustBeSound()
	info, stored := m.table().Info(), 0
	if info.GetJobs() > 0 || info.GetBacklogRuns() > 0 || len(m.catalog.Reader().Merges()) > 0 || m.cellTimers != 0 || len(m.Dispatcher.table(m.table()).known) > 0 {
		m.Fatalf("the table is not at rest: %v", info)
	}
	for _, run := range m.list() {
		for _, f := range run.GetFiles() {
			for _, r := range m.objects[f.GetPath()] {
				stored++
				// A file that does not count its tombstones may keep some, but no row under one.
				if m.model[r.key] == nil && (r.value != 0 || !m.countsNoTombstones) && m.table().NewestWins() {
					m.Fatalf("%s still holds the deleted key %d", f.GetPath(), r.key)
				}
			}
		}
	}
	if most := 1 + math.Log(float64(stored+1))/math.Log(2); float64(info.GetRuns()) > most {
		m.Fatalf("%d rows are left in %d runs", stored, info.GetRuns())
	}
	m.mustGuardEveryOutput()
}

// mustGuardEveryOutput checks that each live file which a job wrote, wherever it has moved, must be in the
// store before that job's inputs are deleted.
func (m *modelRun) mustGuardEveryOutput() {
	m.catalog.Apply(&wire.Entry{TimeMs: 1 << 40})
	guarded := map[string]bool{}
	for _, garbage := range collect.OpenGarbage(m.catalog.Reader().DueGarbage(1)) {
		for removal := range garbage.Due {
			for _, f := range removal.Outputs {
				guarded[f.GetPath()] = true
			}
		}
	}
	for _, run := range m.list() {
		for _, f := range run.GetFiles() {
			prefix, _, _ := strings.Cut(f.GetPath(), "-")
			if m.jobPrefixes[prefix] != guarded[f.GetPath()] {
				m.Fatalf("%s is guarded: %v", f.GetPath(), guarded[f.GetPath()])
			}
		}
	}
}
