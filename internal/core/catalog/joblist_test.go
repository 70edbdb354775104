package catalog

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// withJobs has so many jobs, of which every third waits.
func withJobs(jobs int) *backedUp {
	c := newBackedUp()
	c.fill(2*jobs, 2*jobs)
	for i := range uint64(jobs) {
		if result := c.beginJob([]Position{Position(2*i + 1), Position(2*i + 2)}); i%3 == 0 {
			c.do(&wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: tokenOf(result)}}})
		}
	}
	return c
}

func TestTheOldestJobsAreListed(t *testing.T) {
	const jobs = 300
	c := withJobs(jobs)
	for _, table := range []*Table{nil, c.Reader().Table("t")} {
		for _, limit := range []int{0, 1, 10, jobs - 1, jobs, jobs + 1} {
			statuses, more := c.Reader().Jobs(table, &tampv1.ListJobsRequest{}, limit)
			listed := 0
			for s := range statuses {
				if listed++; s.GetJob().GetId() != uint64(listed) {
					t.Fatalf("limit %d: job %d stands at %d", limit, s.GetJob().GetId(), listed)
				}
			}
			if listed != min(limit, jobs) || more != (limit < jobs) {
				t.Fatalf("limit %d: got %d jobs, and more is %v", limit, listed, more)
			}
		}
	}
}

func BenchmarkListJobs(b *testing.B) {
	for _, jobs := range []int{600, 20_000, 500_000} {
		c := withJobs(jobs)
		b.Run(fmt.Sprint(jobs), func(b *testing.B) {
			for b.Loop() {
				c.Reader().Jobs(nil, &tampv1.ListJobsRequest{}, 1000)
			}
		})
	}
}

func tokenOf(cmd *wire.Command) *tampv1.Token {
	token, _ := cmd.Token()
	return &tampv1.Token{Incarnation: token.Incarnation, Counter: token.Counter}
}
