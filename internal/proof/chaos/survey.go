package chaos

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Stalls of at least this length are listed.
	longStall = 500 * time.Millisecond
	// A grant that a worker reads this soon after a pause may have waited in its socket all along.
	wakeUp = time.Second
)

// A survey takes from a history what the figures and the timeline need.
type survey struct {
	events   int
	periods  []period
	attempts map[token]*attempt
	listings []span
	verdicts map[string]int
	// mayHaveBeenEnded is the checker's word on whether others than its worker may have ended a lease by some time.
	mayHaveBeenEnded func(*tampv1.Token, time.Duration) bool
}

type token struct {
	incarnation, shard uint32
	counter            uint64
}

type span struct{ from, to time.Duration }

func (s span) length() time.Duration { return s.to - s.from }

type period struct {
	span
	// kind is empty for one that only says what other faults add up to.
	kind, target string
	effect       check.Effect
}

type attempt struct {
	token
	worker string
	// granted is a little before the worker read the grant.
	granted time.Duration
	// commit runs from the result's first send to its first verdict. It is zero if there was none.
	commit              span
	committed, released bool
	// lost is when its worker heard that the lease was closed, in this event.
	lost      time.Duration
	lostEvent int
}

func newSurvey(checker *check.Checker) *survey {
	return &survey{attempts: map[token]*attempt{}, verdicts: map[string]int{}, mayHaveBeenEnded: checker.MayHaveBeenEnded}
}

func (s *survey) add(e *check.Event) {
	s.events++
	at := span{time.Duration(e.GetSentNs()), time.Duration(e.GetReceivedNs())}
	switch {
	case e.GetFault() != nil:
		s.periods = append(s.periods, period{at, e.GetFault().GetKind(), e.GetFault().GetTarget(), e.GetFault().GetEffect()})
	case e.GetRead().GetList() != nil:
		s.listings = append(s.listings, at)
	case e.GetExchange() != nil:
		s.addExchange(e.GetClient(), at, e.GetExchange().GetCall(), e.GetExchange().GetAnswer())
	}
}

func (s *survey) addExchange(client string, at span, call *tampv1.Call, answer *tampv1.Answer) {
	t := cmp.Or(answer.GetLease().GetToken(), call.GetCommit().GetToken(), call.GetRenew().GetToken(), call.GetRelease().GetToken())
	key, verdict := token{t.GetIncarnation(), t.GetShard(), t.GetCounter()}, answer.GetVerdict().GetKind()
	if answer.GetLease().GetJob() != nil {
		s.attempts[key] = &attempt{token: key, worker: client, granted: max(at.from, at.to-wakeUp)}
	}
	if call.GetCommit() != nil && answer.GetVerdict() != nil {
		s.verdicts[strings.ToLower(strings.TrimPrefix(verdict.String(), "VERDICT_KIND_"))]++
	}
	a := s.attempts[key]
	if a == nil {
		return
	}
	a.released = a.released || call.GetRelease() != nil && a.lost == 0
	if call.GetCommit() != nil && answer != nil && a.commit.to == 0 {
		a.commit = at
	}
	switch verdict {
	case tampv1.VerdictKind_VERDICT_KIND_COMMITTED, tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED:
		a.committed = true
	case tampv1.VerdictKind_VERDICT_KIND_LATE, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE:
		if !a.released && a.lost == 0 {
			a.lost, a.lostEvent = at.to, s.events
		}
	}
}

// during reports whether a matching period overlaps a span.
func (s *survey) during(at span, matches func(period) bool) bool {
	return slices.ContainsFunc(s.periods, func(p period) bool { return p.from <= at.to && at.from <= p.to && matches(p) })
}

// faultedItself reports whether a fault hit an attempt's own worker while it held the lease.
func (s *survey) faultedItself(a *attempt) bool {
	return s.during(span{a.granted, max(a.lost, a.commit.to)}, func(p period) bool {
		return p.effect == check.Effect_EFFECT_CLIENT && (p.target == a.worker || !strings.HasPrefix(p.target, roleWorker) && !strings.HasPrefix(p.target, roleWriter))
	})
}

// endedByOthers reports whether an operator may have ended a lost attempt's job, or a quarantine its merge.
func (s *survey) endedByOthers(a *attempt) bool {
	return s.mayHaveBeenEnded(&tampv1.Token{Incarnation: a.incarnation, Shard: a.shard, Counter: a.counter}, a.lost)
}

// healthyLeasesLost holds promise 7 to what only the lab knows: that its workers renew unless it stops them.
// In an outage a worker may be cut off from every node that serves.
func (s *survey) healthyLeasesLost() (violations []check.Violation) {
	for _, a := range slices.SortedFunc(maps.Values(s.attempts), func(a, b *attempt) int { return cmp.Compare(a.lostEvent, b.lostEvent) }) {
		if a.lost == 0 || s.endedByOthers(a) || s.faultedItself(a) || s.during(span{a.granted, a.lost}, func(p period) bool { return p.effect == outage }) {
			continue
		}
		text := fmt.Sprintf("%s was running, yet lost the lease that it got after %v by %v", a.worker, a.granted, a.lost)
		violations = append(violations, check.Violation{Promise: 7, Rule: "healthy lease lost", Text: text, Events: []int{a.lostEvent}, Wait: check.Wait{From: a.granted, To: a.lost}})
	}
	return violations[:min(len(violations), maxFindings)]
}

// figures are what clients felt. They leave out the results of workers that were paused themselves.
type figures struct {
	Offered int `json:"offered"`
	// CaughtUpAfterS runs from the end of the load until as many jobs were acknowledged as were offered. It is nil if fewer ever were.
	CaughtUpAfterS *float64 `json:"caught_up_after_s"`
	Jobs           int      `json:"jobs"`
	JobsPerS       float64  `json:"jobs_per_s"`
	CommitMs       latency  `json:"commit_ms"`
	// CommitWithMajorityMs leaves out the results that met an outage, or slow disks on every node.
	CommitWithMajorityMs latency        `json:"commit_with_majority_ms"`
	ListMs               latency        `json:"list_ms"`
	LongestStallMs       float64        `json:"longest_stall_ms"`
	Stalls               []stall        `json:"stalls"`
	Verdicts             map[string]int `json:"verdicts"`
	// HealthyLeasesLost includes those lost in outages, which are no violation.
	HealthyLeasesLost int `json:"healthy_leases_lost"`
}

type latency struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// A delay is a wait, and what was held up during it.
type delay struct {
	AtS    float64            `json:"at_s"`
	UnixS  float64            `json:"unix_s"`
	Ms     float64            `json:"ms"`
	HeldMs map[string]float64 `json:"held_ms,omitempty"`
}

func (f *facts) delay(w check.Wait) delay {
	return delay{seconds(w.From), seconds(time.Duration(f.EpochUnixNs) + w.From), inMillis(w.Length()), f.Holdups.during(w)}
}

// A stall is a time in which a shard owed a verdict and gave none.
type stall struct {
	delay
	Shard  uint32   `json:"shard"`
	During []string `json:"during,omitempty"`
}

// results returns the attempts that got a verdict, in the order of those.
func (s *survey) results() (results []*attempt) {
	for _, a := range s.attempts {
		if a.commit.to != 0 && !s.faultedItself(a) {
			results = append(results, a)
		}
	}
	slices.SortFunc(results, func(a, b *attempt) int { return cmp.Compare(a.commit.to, b.commit.to) })
	return results
}

func (s *survey) figures(f facts) figures {
	out := figures{ListMs: latencyOf(s.listings), Verdicts: s.verdicts, Stalls: []stall{}}
	underLoad := 0
	var acknowledged []time.Duration
	for _, a := range s.attempts {
		if a.committed {
			acknowledged = append(acknowledged, a.commit.to)
		}
		if a.committed && a.commit.to <= f.Ended {
			underLoad++
		}
		if a.lost != 0 && !s.faultedItself(a) && !s.endedByOthers(a) {
			out.HealthyLeasesLost++
		}
	}
	slices.Sort(acknowledged)
	out.Jobs, out.Offered = len(acknowledged), int(math.Ceil(f.Rate*(f.Ended-f.Began).Seconds()))
	if out.Jobs >= out.Offered {
		out.CaughtUpAfterS = new(seconds(max(acknowledged[out.Offered-1]-f.Ended, 0)))
	}
	out.JobsPerS = math.Round(float64(underLoad) / (f.Ended - f.Began).Seconds())
	var all []span
	byShard := make([][]span, f.Shards)
	for _, a := range s.results() {
		all, byShard[a.shard] = append(all, a.commit), append(byShard[a.shard], a.commit)
	}
	out.CommitMs = latencyOf(all)
	out.CommitWithMajorityMs = latencyOf(slices.DeleteFunc(all, func(commit span) bool {
		return s.during(commit, func(p period) bool { return p.effect == outage || p.effect == check.Effect_EFFECT_OVERLOAD })
	}))
	for shard, commits := range byShard {
		for gap := range gaps(commits) {
			out.LongestStallMs = max(out.LongestStallMs, inMillis(gap.length()))
			if gap.length() >= longStall {
				out.Stalls = append(out.Stalls, s.stall(f, uint32(shard), gap))
			}
		}
	}
	slices.SortFunc(out.Stalls, func(a, b stall) int { return cmp.Compare(a.AtS, b.AtS) })
	return out
}

func (s *survey) stall(f facts, shard uint32, gap span) stall {
	out := stall{delay: f.delay(check.Wait{From: gap.from, To: gap.to}), Shard: shard}
	for _, p := range s.periods {
		if p.from <= gap.to && gap.from <= p.to && p.kind != "" && p.effect != check.Effect_EFFECT_NONE && p.effect != check.Effect_EFFECT_CLIENT {
			out.During = append(out.During, p.kind)
		}
	}
	return out
}

// gaps yields the wait before each verdict: since the one before it, or since any result was first owed one.
func gaps(commits []span) iter.Seq[span] {
	return func(yield func(span) bool) {
		oldest := time.Duration(math.MaxInt64)
		for i, commit := range slices.Backward(commits) {
			oldest = min(oldest, commit.from)
			from := oldest
			if i > 0 {
				from = max(from, commits[i-1].to)
			}
			if !yield(span{from, commit.to}) {
				return
			}
		}
	}
}

func latencyOf(spans []span) latency {
	if len(spans) == 0 {
		return latency{}
	}
	sorted := slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.length(), b.length()) })
	at := func(percent int) float64 { return inMillis(sorted[(len(sorted)*percent+99)/100-1].length()) }
	return latency{P50: at(50), P99: at(99), Max: at(100)}
}

func inMillis(d time.Duration) float64 { return math.Round(d.Seconds()*1e4) / 10 }
