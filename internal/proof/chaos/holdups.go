package chaos

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/proof/check"
)

const (
	probeEvery = 100 * time.Millisecond
	// Shorter waits are not kept.
	leastHoldup = 20 * time.Millisecond
)

// A holdup is a time in which someone waited for something. Holdups explain a delay and never excuse one,
// so they stay out of the history.
type holdup struct {
	Who, For string
	check.Wait
}

type holdups []holdup

// during returns for how many ms of a wait each party was held up by each thing.
func (all holdups) during(w check.Wait) map[string]float64 {
	total, counted := map[string]time.Duration{}, map[string]time.Duration{}
	for _, h := range all { // In order of their starts.
		name := h.Who + " " + h.For
		if from, to := max(h.From, w.From, counted[name]), min(h.To, w.To); from < to {
			total[name], counted[name] = total[name]+to-from, to
		}
	}
	ms := map[string]float64{}
	for name, d := range total {
		ms[name] = inMillis(d)
	}
	return ms
}

// explain adds to a broken time bound what was held up meanwhile, the longest first.
func (all holdups) explain(v *check.Violation) {
	if v.Wait == (check.Wait{}) {
		return
	}
	ms := all.during(v.Wait)
	names := slices.Sorted(maps.Keys(ms))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(ms[b], ms[a]) })
	for i, name := range names {
		names[i] = fmt.Sprintf("%s %.0f ms", name, ms[name])
	}
	v.Text += "; held up meanwhile: " + cmp.Or(strings.Join(names, ", "), "nothing")
}

// watch notes holdups until stop is called.
func (r *run) watch(ctx context.Context) (stop func(), err error) {
	// With the inspector's connections, probes of a dead node could put off the news of its recovery.
	asker, err := r.cluster.root.Dial(client.Config{Addresses: r.cluster.addresses})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	repeat := func(rest time.Duration, probe func()) {
		probes.Go(func() {
			for sleep(ctx, rest) {
				probe()
			}
		})
	}
	// The lab carries every link, so when it is late, so is every message.
	repeat(0, func() { r.timed("lab", "timer", func() { time.Sleep(leastHoldup / 4) }) })
	repeat(probeEvery, func() { r.timed("lab", "append", func() { r.touchDisk("append", os.O_APPEND) }) })
	repeat(probeEvery, func() { r.timed("lab", "sync", func() { r.touchDisk("sync", os.O_SYNC) }) })
	repeat(probeEvery, r.coreProbe("lab", os.Getpid))
	for _, p := range slices.Concat(r.cluster.Nodes, r.workers) {
		repeat(probeEvery, r.coreProbe(p.Name, p.PID))
	}
	for node := range r.cluster.addresses {
		repeat(probeEvery, func() { r.askNode(ctx, asker, node) })
	}
	return func() {
		cancel()
		probes.Wait()
		_ = asker.Close() // It has sent nothing that matters.
		slices.SortFunc(r.facts.Holdups, func(a, b holdup) int { return cmp.Compare(a.From, b.From) })
	}, nil
}

// held notes a wait that has just ended, or still goes on.
func (r *run) held(who, what string, length time.Duration) {
	if length < leastHoldup {
		return
	}
	now := time.Duration(r.history.now())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.facts.Holdups = append(r.facts.Holdups, holdup{who, what, check.Wait{From: now - length, To: now}})
}

func (r *run) timed(who, what string, do func()) {
	began := time.Now()
	do()
	r.held(who, what, time.Since(began))
}

// touchDisk writes a little to the disk that has the nodes' logs and the clients' histories.
func (r *run) touchDisk(name string, flag int) {
	if file, err := os.OpenFile(filepath.Join(r.dir, name+".probe"), os.O_WRONLY|os.O_CREATE|flag, 0o600); err == nil {
		_, _ = file.Write(make([]byte, 512)) // Only the time matters.
		_ = file.Close()
	}
}

// coreProbe notes the longest that one thread of a process was runnable without a core. Only Linux tells.
func (r *run) coreProbe(who string, pid func() int) func() {
	var before map[string]time.Duration
	return func() {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid()))
		waited, longest := map[string]time.Duration{}, time.Duration(0)
		for _, thread := range threads {
			var ran, total time.Duration
			text, _ := os.ReadFile(thread)
			if _, err := fmt.Sscan(string(text), &ran, &total); err == nil {
				waited[thread], longest = total, max(longest, total-before[thread])
			}
		}
		if before != nil {
			r.held(who, "core", longest)
		}
		before = waited
	}
}

// askNode notes what a node says of itself, and how long it takes to say so.
func (r *run) askNode(ctx context.Context, asker *client.Client, node int) {
	who, began := r.cluster.addresses[node], time.Now()
	if !r.external() {
		who = r.cluster.Nodes[node].Name
	}
	status, _ := admin.Status(ctx, asker, r.cluster.addresses[node])
	r.held(who, "status", time.Since(began))
	r.noteUsage(status)
	for _, shard := range status.GetShards() {
		r.held(who, "write", millis(shard.GetDiskWaitMs()))
		r.held(who, "loop", millis(shard.GetAgeMs()))
		if shard.GetThrottled() != "" {
			r.held(who, "admission", probeEvery)
		}
	}
}
