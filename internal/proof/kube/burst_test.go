//go:build kubernetes

package kube

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

var burstFlags = flag.String("burst", "", `flags for "tamp-lab bench burst", such as "--rate 500 --jobs 40000". Without them, the test of a burst is skipped.`)

func TestABurstWhilePodsAreRecreatedAndAZoneIsLost(t *testing.T) {
	if *burstFlags == "" {
		t.Skip("it judges times, so it needs a quiet machine, and -burst")
	}
	r := newRelease(startCluster(t), "burst")
	r.helm("install", "--wait", "--wait-for-jobs", "--set=init.args={--delete-delay=1s}")
	r.signIn("root")
	start := time.Now().Add(20 * time.Second).Truncate(time.Second)
	lab := r.command(append([]string{
		"/tools/tamp-lab", "bench", "burst", "--json", "--cluster", r.addresses(), "--credential", "/tmp/credential", "--ca", "/tmp/ca.crt", "--start-at", fmt.Sprint(start.Unix()),
	}, strings.Fields(*burstFlags)...)...)
	var out strings.Builder
	lab.Stdout, lab.Stderr = &out, os.Stderr
	check(t, lab.Start())
	note := func(event string) { t.Logf("at %.1f s, %s", time.Since(start).Seconds(), event) }

	time.Sleep(time.Until(start) + 5*time.Second)
	r.recreateAll()
	note("every pod has been recreated")
	time.Sleep(5 * time.Second)
	// The last pod was recreated first, so it has had the longest to gain leads and clients.
	r.dark.Store(r.pods("coordinator")[2].Spec.NodeName)
	note("a zone is lost")
	time.Sleep(20 * time.Second)
	r.dark.Store("")
	r.awaitReady("coordinator", 3)
	note("it is back")
	faultsEnded := time.Since(start).Seconds()

	check(t, lab.Wait())
	t.Log(&out)
	var report struct {
		Verified bool
		Jobs     int
		Seconds  float64
		Commit   struct{ P50, P99, Max float64 } `json:"commit_ms"`
		Start    struct{ P50, P99, Max float64 } `json:"start_ms"`
		Worst    float64                         `json:"worst_window_p99_ms"`
		Redone   int                             `json:"redone_attempts"`
	}
	check(t, json.Unmarshal([]byte(out.String()), &report))
	t.Logf("%+v", report)
	if report.Seconds < faultsEnded {
		t.Error("the burst ended before the faults did; give it more jobs")
	}
	if !report.Verified || report.Worst >= 3000 || report.Start.Max >= 3000 || report.Redone > 0 {
		t.Error("promise 7, 9 or 10 was broken")
	}
}
