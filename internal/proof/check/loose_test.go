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
		{"the cancel of a job that no worker got ends a part of another merge", func(s *script) {
			l := s.part(false, s.ingest())
			s.record(true, &Event_Admin{&Admin{Request: &Admin_Cancel{&tampv1.CancelJobRequest{Table: "t", Job: 99}}}})
			s.renew(l, late)
		}},
		{"a third attempt runs out, and its job waits a minute beside an idle slot", func(s *script) {
			s.grant(pollCall(), &tampv1.Job{Id: 9, Attempt: 3, Inputs: []*tampv1.Run{s.ingest()}})
			s.idle(leaseTime + time.Minute)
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
