package check

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each history breaks a promise, and the checker accepts it. One that it rejects belongs in TestEachRuleFires.
func TestHistoriesThatTheCheckerShouldReject(t *testing.T) {
	for _, test := range []struct {
		name string
		play func(s *script)
	}{
		{"with no deletes recorded, a listed file is missed while the store is empty", func(s *script) {
			a := s.ingest()
			s.list(a)
			s.lasting(time.Second, func() { s.fault(&Fault{Effect: Effect_EFFECT_STORE_LOSS}) })
			s.now -= time.Second / 2
			s.record(true, &Event_Object{&Object{Access: Access_ACCESS_MISSING, Path: pathOf(a)}})
			s.now += time.Second
			s.record(true, &Event_Inventory{&Inventory{Paths: []string{pathOf(s.merge(a))}}}) // It went without the delay.
		}},
		{"the cancel of a job that no worker got ends a part of another merge", func(s *script) {
			l := s.part(false, s.ingest())
			s.record(true, &Event_Admin{&Admin{Request: &Admin_Cancel{&tampv1.CancelJobRequest{Table: "t", Job: 99}}}})
			s.renew(l, late)
		}},
		{"a third attempt runs out, and its job waits a minute beside an idle slot", func(s *script) {
			s.grant(pollCall(), &tampv1.Job{Id: 9, Attempt: 3, Inputs: []*tampv1.Run{s.ingest()}})
			s.idle(leaseTime + time.Minute)
		}},
		{"a cell with a short purge period is rewritten a hundred times", func(s *script) {
			s.spec.Policy.PurgeMs = 3_600_000
			r := s.ingest()
			for range 100 {
				r = s.merge(r)
			}
			s.list(r)
			s.record(true, &Event_Inventory{&Inventory{Settled: true, Paths: []string{pathOf(r)}}})
		}},
		{"three failovers put a start off by six seconds", func(s *script) {
			a, b := s.ingest(), s.ingest()
			for range 3 {
				s.fault(&Fault{Effect: Effect_EFFECT_FAILOVER})
			}
			s.now -= 2 * s.callTime
			s.idleBeside(6 * time.Second)
			s.merge(a, b)
		}},
		{"a purge starts a minute after its period", func(s *script) {
			s.spec.Policy.PurgeMs = 1000
			a := s.ingestKeys("a=")
			s.idleBeside(time.Minute)
			s.grant(pollCall(), &tampv1.Job{Id: 9, Attempt: 1, MayDropTombstones: true, Inputs: []*tampv1.Run{a}})
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			var wrong error
			if judge(test.play).Err() == nil {
				wrong = errors.New("the checker accepts it")
			}
			known.Bug(t, wrong)
		})
	}
}
