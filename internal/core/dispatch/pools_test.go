package dispatch

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestATableThatJoinsASmallPoolIsServedAtOnce(t *testing.T) {
	r := newRig(t, nil, "big/a", "small/a", "small/b")
	formats := []string{r.catalog.Reader().Table("big/a").Spec().GetFormat()}
	serve := func(pool string) string {
		claim := &wire.Claim{Poll: &tampv1.PollRequest{Formats: formats, Tables: pool}}
		job := r.grant(r.Plan(claim, 1))
		r.pass(time.Second)
		r.merge(job)
		return tableOf(job)
	}
	for window := range int64(100) {
		r.ingest("big/a", window, ones(10)...)
		r.ingest("small/a", window, ones(10)...)
	}
	for _, turn := range []struct {
		pool string
		jobs int
	}{{"small/", 2}, {"big/", 50}} {
		for range turn.jobs {
			if got := serve(turn.pool); got != turn.pool+"a" {
				t.Fatalf("the pool %s got a job of %q", turn.pool, got)
			}
		}
	}
	r.ingest("small/b", 0, ones(10)...)
	if first, second := serve("small/"), serve("small/"); first != "small/b" && second != "small/b" {
		t.Errorf("the pool served %s and %s", first, second)
	}
}
