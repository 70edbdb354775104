// Package retention moves tables' cutoffs on as the wall clock moves. It is the only part of Tamp that
// lets a wall clock remove data, so it trusts the clock only close to the last cutoff that was logged, and only as far as others bear it out.
//
// The clocks are the members', with the store's as one more if there are under three. If the leader's is far ahead
// of most, retention goes on by the slower ones, and is reported as stalled. The first cutoff, and that of a resume,
// come from the caller's clock, and are refused if they are over 10 minutes ahead of the node's or of most members'.
package retention

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	minLeapSeconds = 600
	maxStepSeconds = 3600

	// A pass lets the shard's loop go on after looking at this many tables.
	tablesPerVisit = 2048
	// Passes are this far apart, and further in a shard where many tables have a retention.
	restPerVisit    = 500 * time.Millisecond
	parallelAlters  = 256
	warningInterval = 10 * time.Minute
)

// Cutoff returns where a retention's cutoff belongs at a time: a window goes once its end is a period old.
func Cutoff(r *tampv1.Retention, now time.Time) int64 {
	return now.Unix() - int64(r.GetSeconds()) - int64(r.GetWindowSeconds())
}

// At returns a retention as it should be at a time, and not paused.
func At(r *tampv1.Retention, now time.Time) *tampv1.Retention {
	return &tampv1.Retention{Seconds: r.GetSeconds(), WindowSeconds: r.GetWindowSeconds(), Cutoff: Cutoff(r, now)}
}

// maxLeap is the most that a cutoff moves at once, and so the most that one jump of a clock drops early.
func maxLeap(r *tampv1.Retention) int64 { return max(minLeapSeconds, int64(r.GetSeconds()/10)) }

// Stalled reports whether a cutoff waits for an operator: it is paused, or it is far behind a clock.
// Nothing else can tell a clock that has jumped from a long outage.
func Stalled(r *tampv1.Retention, now time.Time) bool { return r.GetPaused() || behind(r, now) }

func behind(r *tampv1.Retention, now time.Time) bool {
	return r != nil && r.GetCutoff() < Cutoff(r, now)-maxLeap(r)
}

// CheckCutoff refuses a caller's cutoff that this clock does not agree with.
func CheckCutoff(r *tampv1.Retention, now time.Time) error {
	want := Cutoff(r, now)
	if r.GetSeconds() != 0 && (behind(r, now) || r.GetCutoff() > want+minLeapSeconds) {
		return fmt.Errorf("the cutoff is %d, but by this node's clock (%s) it would be %d: give the time now less the retention and the window's length, and check both clocks",
			r.GetCutoff(), now.UTC().Format(time.RFC3339), want)
	}
	return nil
}

// CheckWindows refuses a new period for a table whose windows are not Unix seconds. Retention would drop them
// all at once, or never. A period that the table already has stays as it is.
func CheckWindows(r *tampv1.Retention, table *tampv1.Table) error {
	if r.GetSeconds() == 0 || r.GetSeconds() == table.GetRetention().GetSeconds() || table.GetUntimedRuns() == 0 {
		return nil
	}
	return fmt.Errorf("retention reads windows as Unix seconds, and %d of the %d runs of table %q have windows that cannot be: they are below %d or above %d. "+
		`Drop windows in another unit with "tamp table drop-windows"`,
		table.GetUntimedRuns(), table.GetRuns(), table.GetSpec().GetName(), runstore.MinTimedWindow, runstore.MaxTimedWindow)
}

// Next returns the retention to log, or nil. Steps are a hundredth of the retention, to keep the log quiet.
func Next(r *tampv1.Retention, now time.Time) *tampv1.Retention {
	step := min(max(1, int64(r.GetSeconds()/100)), maxStepSeconds)
	if Stalled(r, now) || r.GetCutoff() > Cutoff(r, now)-step {
		return nil
	}
	return At(r, now)
}

// A Shard is one node's replica of a shard.
type Shard interface {
	Leads() bool
	// Inspect shows the catalog, which may be behind, on the shard's loop.
	Inspect(context.Context, func(*catalog.Reader)) error
	Alter(context.Context, *tampv1.AlterTableRequest) error
	// SetStalled publishes how many tables' cutoffs wait for an operator.
	SetStalled(tables uint64)
}

// Run moves a shard's cutoffs whenever this node leads it, until ctx ends.
func Run(ctx context.Context, shard Shard, clock *Clock, log *slog.Logger) {
	var warned time.Time
	for rest := restPerVisit; ; {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
		if !shard.Leads() {
			shard.SetStalled(0)
			continue
		}
		visits, err := confirmedPass(ctx, shard, clock, time.Now())
		rest = time.Duration(visits) * restPerVisit
		if err != nil && ctx.Err() == nil && time.Since(warned) >= warningInterval {
			warned = time.Now()
			log.Warn("retention is waiting", "cause", err)
		}
	}
}

// confirmedPass asks for no other clock in a shard that has no retention.
func confirmedPass(ctx context.Context, shard Shard, clock *Clock, now time.Time) (visits int, err error) {
	retaining := false
	err = shard.Inspect(ctx, func(c *catalog.Reader) {
		c.RetainingAfter(0)(func(*catalog.Table) bool { retaining = true; return false })
	})
	limit := now
	if retaining && err == nil {
		limit, err = clock.limit(ctx, now)
	}
	if err != nil {
		return 1, err
	}
	return pass(ctx, shard, now, limit)
}

// onlyDeletionsStalled counts the other tables that "tamp resume --retention" would resume.
func onlyDeletionsStalled(c *catalog.Reader, now time.Time) (tables uint64) {
	for _, id := range c.DeletingTables() {
		if t := c.TableByID(id); t != nil && t.DeletionsPaused() && !Stalled(t.Retention(), now) {
			tables++
		}
	}
	return tables
}

// pass moves no cutoff beyond where it belongs at the limit. It names the revision in each request, so one made from an old
// view, or delayed, is refused.
func pass(ctx context.Context, shard Shard, now, limit time.Time) (visits int, err error) {
	var after catalog.TableID
	var stalledTables uint64
	var example string
	var alters errgroup.Group
	alters.SetLimit(parallelAlters)
	for more := true; more && err == nil; visits++ {
		var requests []*tampv1.AlterTableRequest
		err = shard.Inspect(ctx, func(c *catalog.Reader) {
			seen := 0
			more = false
			for t := range c.RetainingAfter(after) {
				more = seen == tablesPerVisit
				if more {
					break
				}
				seen, after = seen+1, t.ID()
				if r := Next(t.Retention(), limit); r != nil && !t.Tidying() { // Otherwise drops could pile up.
					requests = append(requests, &tampv1.AlterTableRequest{Table: t.Spec().GetName(), Id: uint64(t.ID()), Revision: t.Info().GetRevision(), Retention: r})
				}
				if Stalled(t.Retention(), now) {
					stalledTables++
				}
				if Stalled(t.Retention(), limit) {
					example = t.Spec().GetName()
				}
			}
			if !more {
				stalledTables += onlyDeletionsStalled(c, now)
			}
		})
		for _, request := range requests {
			alters.Go(func() error { return shard.Alter(ctx, request) })
		}
	}
	if err == nil {
		shard.SetStalled(stalledTables)
	}
	if stalledTables > 0 && limit.Before(now) {
		err = errors.Join(err, fmt.Errorf("this node's clock is %v ahead of the other members' or the store's, and retention goes by the slower: put the wrong one right", now.Sub(limit).Round(time.Second)))
	}
	if example != "" {
		err = errors.Join(err, fmt.Errorf(`nothing more expires in table %q, since it was restored or this node's clock is far ahead of its cutoff; if the clock and the period are right, run "tamp resume --retention"`, example))
	}
	return visits, errors.Join(err, alters.Wait())
}
