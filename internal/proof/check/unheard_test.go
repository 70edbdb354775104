package check

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnAttemptThatNobodyHeardOfExcusesAStartOnlyForItsLease(t *testing.T) {
	for _, test := range []struct {
		granted, killed, late bool
		after                 time.Duration
	}{{true, true, false, 900 * time.Millisecond}, {true, true, true, 1100 * time.Millisecond}, {false, true, true, 0}, {true, false, true, 0}} {
		c := New()
		s := newScript(c.Add)
		s.spec.Policy.FanIn = 3
		runs := []*tampv1.Run{s.ingest(), s.ingest(), s.ingest()}
		s.client = "doomed"
		heard := s.poll(runs[0])
		s.answer(&tampv1.Call{Request: &tampv1.Call_Release{Release: &tampv1.ReleaseRequest{Token: heard.GetToken(), Cause: failed}}}, late)
		if s.client = ""; test.killed {
			s.fault(&Fault{Effect: Effect_EFFECT_CLIENT, Target: "doomed"})
		}
		if unheard := proto.CloneOf(heard); test.granted {
			s.counter++
			unheard.Token.Counter = s.counter
			c.NoteGrant(s.now, s.id, unheard)
		}
		s.idleBeside(leaseTime + test.after)
		s.merge(runs[1:]...)
		report := c.Finish()
		if slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == "late job start" }) != test.late {
			t.Errorf("%+v: %v", test, report.Err())
		}
	}
}

func TestALastAttemptThatNobodyHeardOfIsAReassignmentOnlyIfItWasOnTime(t *testing.T) {
	for _, test := range []struct {
		granted, killed, late bool
		after                 time.Duration
	}{{true, true, false, 900 * time.Millisecond}, {true, true, true, 1100 * time.Millisecond}, {false, true, true, 0}, {true, false, true, 0}} {
		c := New()
		s := newScript(c.Add)
		runs := []*tampv1.Run{s.ingest(), s.ingest(), s.ingest()}
		s.client = "doomed"
		heard := s.poll(runs...)
		ranOut := s.now + leaseTime
		s.client = ""
		s.idleBeside(3 * leaseTime)
		if unheard := proto.CloneOf(heard); test.granted {
			s.counter++
			unheard.Token.Counter = s.counter
			c.NoteGrant(ranOut+test.after, s.id, unheard)
		}
		if test.killed {
			now := s.now
			s.now = ranOut + 700*time.Millisecond
			s.fault(&Fault{Effect: Effect_EFFECT_CLIENT, Target: "doomed"})
			s.now = now
		}
		s.merge(runs[:2]...)
		report := c.Finish()
		if slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == "late reassignment" }) != test.late {
			t.Errorf("%+v: %v", test, report.Err())
		}
	}
}
