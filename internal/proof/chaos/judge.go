package chaos

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/tamp/internal/proof/check"
)

const (
	factsFile    = "run.json"
	timelineFile = "timeline.svg"
	witnessFile  = "witnesses.txt"
)

// facts are what the judge needs besides the history. Durations are times on the history's clock.
type facts struct {
	Seed             uint64
	Rate             float64
	FanIn, Nodes     int
	Shards, Replicas uint32
	External         bool
	EpochUnixNs      int64
	// Drained and Collected are 0 if that never happened.
	Began, Ended, Drained, Collected time.Duration
	Snapshots                        uint64
	BalancerMoves, DamagedOutputs    int
	Upgrade                          upgradeDrill
	Resizes                          resizeDrill
	RestoredTables                   int
	Findings                         []check.Violation
	Holdups                          holdups
	Usage                            usage
	Credentials                      credentialDrill
	Python                           pythonDrill
	Ageing                           map[string]int
}

func (f *facts) save(dir string) error {
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, factsFile), text, 0o600)
}

// A report is the outcome of a run. internal/proof/chaos/README.md explains each field.
type report struct {
	Seed     uint64  `json:"seed"`
	Nodes    int     `json:"nodes"`
	Shards   uint32  `json:"shards"`
	Replicas uint32  `json:"replicas"`
	Rate     float64 `json:"rate"`
	FanIn    int     `json:"fan_in"`
	Seconds  float64 `json:"seconds"`

	Faults       int            `json:"faults"`
	FaultsByKind map[string]int `json:"faults_by_kind"`
	Acknowledged int            `json:"acknowledged"`
	figures
	Snapshots     uint64 `json:"snapshots"`
	BalancerMoves int    `json:"balancer_moves"`
	// DamagedOutputs counts those whose inputs were found to have been kept.
	DamagedOutputs  int     `json:"damaged_outputs"`
	RestoredTables  int     `json:"restored_tables"`
	DrainedAfterS   float64 `json:"drained_after_s"`
	CollectedAfterS float64 `json:"collected_after_s"`
	Usage           usage   `json:"usage"`

	SlowestStart delay             `json:"slowest_start"`
	TimeBounds   bool              `json:"time_bounds"`
	Checked      map[string]int    `json:"checked"`
	Violations   int               `json:"violations"`
	Details      []check.Violation `json:"details"`
	Verified     bool              `json:"verified"`
	History      string            `json:"history"`
	Timeline     string            `json:"timeline"`
}

// judge checks the history in a run's folder, and draws its timeline there.
func judge(c config) (*report, error) {
	var f facts
	text, err := os.ReadFile(filepath.Join(c.dir, factsFile))
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	if err != nil {
		return nil, fmt.Errorf("%s holds no finished run: %w", c.dir, err)
	}
	r := &report{
		Seed: f.Seed, Nodes: f.Nodes, Shards: f.Shards, Replicas: f.Replicas, Rate: f.Rate, FanIn: f.FanIn,
		Seconds: seconds(f.Ended - f.Began), Snapshots: f.Snapshots, BalancerMoves: f.BalancerMoves, DamagedOutputs: f.DamagedOutputs,
		RestoredTables: f.RestoredTables, Usage: f.Usage, FaultsByKind: map[string]int{},
		DrainedAfterS: seconds(max(f.Drained-f.Ended, 0)), CollectedAfterS: seconds(max(f.Collected-f.Ended, 0)),
		TimeBounds: !c.safetyOnly && (!f.External || c.periods != ""),
		History:    filepath.Join(c.dir, historyFile), Timeline: filepath.Join(c.dir, timelineFile),
	}
	checker := check.New()
	seen := newSurvey(checker)
	add := func(e *check.Event) {
		checker.Add(e)
		seen.add(e)
	}
	if err := readHistory(r.History, add); err != nil {
		return nil, err
	}
	if c.periods != "" {
		text, err := os.ReadFile(c.periods)
		if err != nil {
			return nil, fmt.Errorf("%w; write it, and then run tamp-lab chaos --judge %s --faults FILE", err, c.dir)
		}
		events, err := parsePeriods(string(text), f.EpochUnixNs)
		if err != nil {
			return nil, fmt.Errorf("%s: %w; mend it, and then run tamp-lab chaos --judge %s --faults FILE", c.periods, err, c.dir)
		}
		for _, e := range events {
			add(e)
		}
	}
	if !r.TimeBounds {
		checker.Add(faultEvent("", "", outage, 0, 0))
	}
	verdict := checker.Finish()
	r.Acknowledged, r.Checked, r.figures = verdict.Acknowledged, verdict.Verified, seen.figures(f)
	r.Details = verdict.Violations
	r.Details = append(r.Details, f.Findings...)
	r.Details = append(r.Details, seen.lateRevocations(f.Credentials, r.TimeBounds)...)
	r.Checked["revocations"], r.Checked["denials"] = f.Credentials.Revocations, f.Credentials.Denials
	r.Checked["refusals of the next level"], r.Checked["calls of the next level"] = f.Upgrade.Refused, f.Upgrade.Applied
	r.Checked["members added"], r.Checked["members removed"] = f.Resizes.Added, f.Resizes.Removed
	r.Checked["dead members removed"], r.Checked["faults while seats moved"] = f.Resizes.RemovedDead, f.Resizes.Faults
	r.Checked["Python appends"], r.Checked["Python snapshots"] = f.Python.Appended, f.Python.Snapshots
	maps.Copy(r.Checked, f.Ageing)
	maps.DeleteFunc(r.Checked, func(_ string, count int) bool { return count == 0 })
	if r.TimeBounds {
		r.Details = append(r.Details, seen.healthyLeasesLost()...)
	}
	r.SlowestStart = f.delay(verdict.SlowestStart)
	for i := range r.Details {
		f.Holdups.explain(&r.Details[i])
	}
	if r.Jobs == 0 {
		r.Details = append(r.Details, check.Violation{Promise: 9, Rule: "no progress", Text: "no job committed"})
	}
	r.Violations = len(r.Details) + verdict.Omitted
	r.Verified = r.Violations == 0
	for _, p := range seen.periods {
		if p.kind != "" {
			r.Faults++
			r.FaultsByKind[p.kind]++
		}
	}
	if err := os.WriteFile(r.Timeline, drawTimeline(r, f, seen), 0o600); err != nil {
		return nil, err
	}
	return r, r.writeWitnesses(filepath.Join(c.dir, witnessFile))
}

// writeWitnesses spells out the events that each violation names.
func (r *report) writeWitnesses(path string) error {
	if r.Verified {
		return os.RemoveAll(path)
	}
	events, n := map[int]string{}, 0
	err := readHistory(r.History, func(e *check.Event) {
		n++
		if slices.ContainsFunc(r.Details, func(v check.Violation) bool { return slices.Contains(v.Events, n) }) {
			events[n] = protojson.MarshalOptions{}.Format(e)
		}
	})
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, v := range r.Details {
		fmt.Fprintln(&text, v)
		for _, n := range v.Events {
			fmt.Fprintf(&text, "  %d: %s\n", n, events[n])
		}
	}
	return os.WriteFile(path, []byte(text.String()), 0o600)
}

func (r *report) print(out io.Writer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(out).Encode(r)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "faults        %d in %g s, seed %d\n", r.Faults, r.Seconds, r.Seed)
	fmt.Fprintf(&text, "acknowledged  %d results; %g jobs/s, real files\n", r.Acknowledged, r.JobsPerS)
	if r.CaughtUpAfterS != nil {
		fmt.Fprintf(&text, "offered       %d jobs; as many were acknowledged %g s after the end\n", r.Offered, *r.CaughtUpAfterS)
	}
	fmt.Fprintf(&text, "commit        p50 %g ms, p99 %g ms, longest stall %g ms\n", r.CommitMs.P50, r.CommitMs.P99, r.LongestStallMs)
	if r.TimeBounds {
		fmt.Fprintf(&text, "              p99 %g ms and at most %g ms, while a majority was up\n", r.CommitWithMajorityMs.P99, r.CommitWithMajorityMs.Max)
		fmt.Fprintf(&text, "slowest start %g ms\n", r.SlowestStart.Ms)
	}
	fmt.Fprintf(&text, "time bounds   %t\ntimeline      %s\nviolations    %d\n", r.TimeBounds, r.Timeline, r.Violations)
	for _, v := range r.Details {
		fmt.Fprintf(&text, "  %v\n", v)
	}
	fmt.Fprintf(&text, "verified      %t\n", r.Verified)
	_, err := io.WriteString(out, text.String())
	return err
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }
