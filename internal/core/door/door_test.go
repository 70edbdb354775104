package door

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rig plays the leaders and the clients of one door.
type rig struct {
	*testing.T
	*Door
	sent      []sent
	answers   map[uint64][]*wire.Outcome // By session.
	elsewhere bool
	reports   [2]uint64          // By shard.
	kinds     []*wire.WorkerKind // The latest news of workers.
}

type sent struct {
	to, id  uint64
	shard   uint32
	command *wire.Command
}

func newRig(t *testing.T, shards uint32) *rig {
	r := &rig{T: t, answers: map[uint64][]*wire.Outcome{}}
	r.Door = New(9, 7, shards, r)
	return r
}

func (r *rig) Forward(to uint64, f *wire.Forward) {
	if len(f.GetWorkerKinds()) > 0 {
		r.kinds = f.GetWorkerKinds()
	}
	for id, request := range f.Requests {
		cmd := request.Command
		if request.Result != "" {
			cmd = &wire.Command{Owner: request.Owner, Op: &wire.Command_Result{Result: request.Result}}
		}
		r.sent = append(r.sent, sent{to, id, f.GetShard(), cmd})
	}
}

func (r *rig) open(nonce uint64) *Session {
	return r.Open(r.now, nonce, 0, func(replies []wire.Reply, elsewhere bool) {
		for _, reply := range replies {
			r.answers[nonce] = append(r.answers[nonce], reply.Whole())
		}
		r.elsewhere = elsewhere
	})
}

func (r *rig) call(s *Session, calls ...*tampv1.Call) {
	var routed []Call
	for _, c := range calls {
		call, refusal := CallOf(c, uint32(len(r.links)), nil)
		if refusal != nil {
			r.Fatal(refusal)
		}
		routed = append(routed, call)
	}
	r.Receive(r.now, s, routed)
	r.Advance(r.now)
}

func poll(id uint64, format string) *tampv1.Call {
	return &tampv1.Call{Id: id, Request: &tampv1.Call_Poll{Poll: &tampv1.PollRequest{Formats: []string{format}, WaitMs: 5000}}}
}

// report comes from member `term`, as the leader in that term.
func (r *rig) report(shard uint32, term uint64, jobs uint32, outcomes ...*wire.Outcome) {
	r.reports[shard]++
	report := &wire.Report{Shard: shard, Term: term, Number: r.reports[shard], Door: r.boot, EchoMs: r.now.Milliseconds(), Outcomes: outcomes}
	if jobs > 0 {
		report.Offers = []*wire.Offer{{Format: "f", Jobs: jobs}}
	}
	r.Report(r.now, term, report)
	r.Advance(r.now)
}

func (r *rig) wait(d time.Duration) {
	for end := r.now + d; r.now < end; r.Advance(r.now) {
		r.Tick(r.now + 25*time.Millisecond)
	}
}

func (r *rig) expect(n int) []sent {
	r.Helper()
	got := r.sent
	if r.sent = nil; len(got) != n {
		r.Fatalf("the door sent %v, want %d commands", got, n)
	}
	return got
}

func granted(to sent) *wire.Outcome {
	return &wire.Outcome{Id: to.id, Lease: &tampv1.Lease{Token: &tampv1.Token{Shard: to.shard, Counter: 9}, Job: &tampv1.Job{}}}
}

func TestOneJobWakesOneLiveWaiterOfItsFormat(t *testing.T) {
	r := newRig(t, 1)
	r.call(r.open(1), poll(1, "f"))
	r.wait(timing.SessionAlive + time.Second)
	r.call(r.open(2), poll(1, "f"), poll(2, "f"))
	r.call(r.open(3), poll(1, "other"))
	r.report(0, 1, 1)
	claim := r.expect(1)[0]
	r.report(0, 1, 5, granted(claim))
	if r.expect(1); len(r.answers) != 1 || len(r.answers[2]) != 1 {
		t.Fatal(r.answers)
	}
}

func TestCallsAreReplayedToANewLeaderAndAnsweredOnce(t *testing.T) {
	r := newRig(t, 1)
	r.call(r.open(1), &tampv1.Call{Id: 5, Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: &tampv1.Token{}}}})
	r.report(0, 1, 0)
	r.expect(1)
	r.report(0, 2, 0)
	again := r.expect(1)[0]
	r.report(0, 1, 0, &wire.Outcome{Id: again.id})
	r.report(0, 2, 0, &wire.Outcome{Id: again.id})
	if r.expect(0); again.to != 2 || len(r.answers[1]) != 1 || r.answers[1][0].GetId() != 5 {
		t.Fatal(again, r.answers)
	}
}

// A second override can give a lower term than a first that its disks never knew, if it reaches no door that did.
func TestADoorFollowsALowerTermOnlyOfAnOverrideThatHasLongBeenAlone(t *testing.T) {
	first, second := recovery.OverrideTerm(1, 9)+1, recovery.OverrideTerm(1, 3)
	for name, c := range map[string]struct {
		heard []uint64
		every time.Duration
		want  uint64
	}{
		"alone":                    {[]uint64{second}, timing.Report, second},
		"beside the higher":        {[]uint64{first, second}, timing.Report, first},
		"now and then":             {[]uint64{second}, time.Second, first},
		"of the same override":     {[]uint64{first - 1}, timing.Report, first},
		"from before any override": {[]uint64{1}, timing.Report, first},
	} {
		r := newRig(t, 1)
		r.report(0, first, 0)
		for r.now < time.Minute {
			r.wait(c.every)
			for _, term := range c.heard {
				r.report(0, term, 0)
			}
			if r.now < 10*time.Second && r.Term(0) != first {
				t.Fatalf("%s: the door followed it after %v", name, r.now)
			}
		}
		if r.Term(0) != c.want || r.Ready(r.now) != (c.heard[0] == c.want) {
			t.Errorf("%s: the door is in term %d, want %d", name, r.Term(0), c.want)
		}
	}
}

func TestLateEchoesSendClientsElsewhereOnlyIfAnotherDoorsAreEarlier(t *testing.T) {
	for _, best := range []uint32{0, 900} {
		r := newRig(t, 1)
		for r.wait(time.Second); r.now < 5*time.Second; r.wait(timing.Report) {
			r.Report(r.now, 1, &wire.Report{Term: 1, Door: r.boot, EchoMs: (r.now - time.Second).Milliseconds(), BestEchoDelayMs: best})
		}
		if r.Ready(r.now) != (best > 0) || r.echoes.usual < 900*time.Millisecond {
			t.Errorf("its echoes take %v, and the best door's %d ms; ready: %t", r.echoes.usual, best, r.Ready(r.now))
		}
	}
}

func TestASlowLeaderGetsNoCopiesUntilAMessageIsLost(t *testing.T) {
	r := newRig(t, 1)
	s := r.open(1)
	r.call(s, poll(1, "f"), &tampv1.Call{Id: 2, Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: &tampv1.Token{}}}})
	r.report(0, 1, 5)
	r.expect(2)
	for range 4 {
		r.wait(slowestResend + sweepEvery)
		r.call(s)
		r.report(0, 1, 5)
	}
	r.expect(0)
	r.reports[0]++
	r.report(0, 1, 5)
	r.wait(sweepEvery)
	r.expect(2)
}

func TestAGrantForAClosedSessionIsReleased(t *testing.T) {
	r := newRig(t, 1)
	s := r.open(1)
	r.call(s, poll(1, "f"))
	r.report(0, 1, 1)
	r.Close(s)
	r.report(0, 1, 0, granted(r.expect(1)[0]))
	if release := r.expect(1)[0].command.GetRelease(); release.GetToken().GetCounter() != 9 || r.Waiting() != 0 {
		t.Fatal(release, r.Waiting())
	}
}

func TestASilentShardGivesItsWaiterBackAndItsLateGrantIsReleased(t *testing.T) {
	r := newRig(t, 2)
	r.call(r.open(1), poll(1, "f"))
	r.report(0, 1, 1)
	stuck := r.expect(1)[0]
	r.wait(timing.ShardSilence + sweepEvery)
	r.sent = nil
	r.report(1, 1, 1)
	r.report(1, 1, 0, granted(r.expect(1)[0]))
	r.report(0, 1, 0, granted(stuck))
	if release := r.expect(1)[0]; release.shard != 0 || release.command.GetRelease() == nil || len(r.answers[1]) != 1 {
		t.Fatal(release, r.answers)
	}
}

func TestAResentClaimMayStillBeGrantedAfterItsRefusal(t *testing.T) {
	r := newRig(t, 1)
	r.call(r.open(1), poll(1, "f"))
	r.report(0, 1, 1)
	r.report(0, 2, 0)
	claim, none := r.expect(2)[0], catalog.NoJob()
	none.Id = claim.id
	r.report(0, 2, 0, none)
	r.report(0, 2, 0, granted(claim))
	r.report(0, 2, 0, granted(claim))
	if r.expect(0); len(r.answers[1]) != 1 || r.answers[1][0].GetLease() == nil {
		t.Fatal(r.answers)
	}
}

func TestADoorWithoutALeaderEndsPollsOnTimeAndSendsClientsElsewhere(t *testing.T) {
	r := newRig(t, 1)
	s := r.open(1)
	r.report(0, 1, 0)
	r.call(s, poll(1, "f"))
	if r.call(s); r.elsewhere {
		t.Fatal("a door with a leader sent its client away")
	}
	r.wait(5*time.Second + sweepEvery)
	if !r.elsewhere || len(r.answers[1]) != 1 || r.Waiting() != 0 {
		t.Fatal(r.elsewhere, r.answers)
	}
}

func TestAStarvedLeaderSendsNobodyElsewhereUntilItStops(t *testing.T) {
	r := newRig(t, 1)
	s := r.open(1)
	for number := range uint64(5) {
		echo := r.now.Milliseconds()
		r.wait(time.Second)
		r.Report(r.now, 1, &wire.Report{Term: 1, Number: number + 1, Door: r.boot, EchoMs: echo, LagMs: 500})
		r.wait(500 * time.Millisecond)
		if r.call(s); r.elsewhere {
			t.Fatal("a door sent its client away from a leader that is as slow for every door")
		}
	}
	r.wait(lagRounds * 500 * time.Millisecond)
	if r.call(s); !r.elsewhere {
		t.Fatal("a door kept its client long after its leader fell silent")
	}
}

func TestARetryGoesToAnotherWorkerIfOneIsIdle(t *testing.T) {
	for _, alone := range []bool{false, true} {
		r, want := newRig(t, 1), uint64(1)
		if !alone {
			want = 2
			r.call(r.open(2), poll(1, "f"))
		}
		r.report(0, 1, 0)
		failed := &tampv1.ReleaseRequest{Token: &tampv1.Token{Counter: 9}, Cause: tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT}
		r.call(r.open(1), &tampv1.Call{Id: 1, Request: &tampv1.Call_Release{Release: failed}}, poll(2, "f"))
		r.report(0, 1, 1, &wire.Outcome{Id: r.expect(1)[0].id})
		if alone {
			r.expect(0)
			r.wait(leaveJobsFor)
			r.report(0, 1, 1)
		}
		if got := r.expect(1)[0].command.GetClaim().GetSession(); got != want {
			t.Errorf("session %d claims the retry, want %d", got, want)
		}
	}
}

func TestClaimsForOneFormatDoNotUseUpAnothersOffer(t *testing.T) {
	r := newRig(t, 1)
	r.call(r.open(1), poll(1, "busy"), poll(2, "busy"))
	r.Report(r.now, 1, &wire.Report{Term: 1, Number: 1, Door: r.boot, Offers: []*wire.Offer{{Format: "busy", Jobs: 100}, {Format: "quiet", Jobs: 1}}})
	r.Advance(r.now)
	r.expect(2)
	r.call(r.open(2), poll(1, "quiet"), poll(2, "quiet"))
	if formats := r.expect(1)[0].command.GetClaim().GetPoll().GetFormats(); formats[0] != "quiet" {
		t.Fatal(formats)
	}
}
