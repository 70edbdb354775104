package collector

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/s3store"
)

// A deleteLine deletes the files of rounds whose checks are over, while the next rounds are checked. A round's deletes do not
// wait for the slowest request of the round before. Its report does wait, since a report covers all of a table's removals up to
// a number. So a round that fails takes the later ones with it, and those files are deleted again.
type deleteLine struct {
	*replaced
	// ctx ends, with the cause, when a round fails.
	ctx  context.Context //nolint:containedctx // The line lasts for one step.
	fail context.CancelCauseFunc
	// moved has a value if objects have gone or a round has ended since it was last read.
	moved chan struct{}
	// lastEnded is closed once the latest round has ended.
	lastEnded chan struct{}

	// The rounds have the same terms, so one look serves all: that for the site with the latest link.
	site  atomic.Pointer[site]
	check func() error

	share s3store.Share
	mu    sync.Mutex
	// began has the time at which each unreported round began to delete, in order.
	began []time.Time
	// left counts the objects that the line has yet to delete, and upstream those that are due and have not reached it.
	left, upstream int
}

func (r *replaced) newLine(ctx context.Context) *deleteLine {
	l := &deleteLine{replaced: r, moved: make(chan struct{}, 1), lastEnded: make(chan struct{})}
	close(l.lastEnded)
	l.ctx, l.fail = context.WithCancelCause(ctx)
	l.check = shareCalls(func() error {
		if !r.shard.Leads() {
			return errNewTerms // The next leader would repeat these deletes.
		}
		return r.checkSite(l.ctx, l.site.Load())
	})
	return l
}

func (l *deleteLine) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	l.share.SetBacklog(l.left + l.upstream)
}

// isEmpty reports whether every round has ended.
func (l *deleteLine) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.began) == 0
}

// hasRoomFor reports whether a round may join. No more than roundFiles objects are ever past their last check for a pause,
// unless one round has more.
func (l *deleteLine) hasRoomFor(round *Round) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.began) == 0 || l.left+round.objects <= roundFiles && len(l.began) < roundsInLine
}

// add takes a round that approve has passed. In the simulator, or without a store, it returns only when the round has ended.
func (l *deleteLine) add(round *openRound, store *site) error {
	if store != nil {
		latest := l.site.Load()
		if latest != nil && (!latest.hasTermsOf(store) || !latest.holdsIn(store.chain) || latest.deleteDelayMs != store.deleteDelayMs) {
			return errNewTerms
		}
		if latest == nil || store.chain.GetSettled() >= latest.chain.GetSettled() {
			l.site.Store(store)
		}
	}
	var paths []string
	if store != nil {
		paths = round.Deletable(round.unsound)
	}
	l.update(func() {
		l.left, l.began = l.left+len(withoutPacked(paths)), append(l.began, l.env.Now())
		l.deletingSince.Store(new(l.began[0]))
	})
	before, ended := l.lastEnded, make(chan struct{})
	l.lastEnded = ended
	run := func() {
		if err := l.deleteAndReport(round, store, paths, before); err != nil {
			l.fail(err)
		}
		<-before
		l.update(func() {
			if l.began = l.began[1:]; len(l.began) == 0 {
				l.deletingSince.Store(nil)
			} else {
				l.deletingSince.Store(new(l.began[0]))
			}
		})
		close(ended)
		l.signal()
	}
	if store == nil || l.env.Parallel(2) == 1 {
		run()
	} else {
		go run()
	}
	return nil
}

func (l *deleteLine) deleteAndReport(round *openRound, store *site, paths []string, before <-chan struct{}) (err error) {
	defer pager.Catch(&err)
	var undeleted map[string]error
	if store != nil {
		// Deletes that always gave way would let garbage grow for as long as writers kept the store at its limit.
		// So only a backlog does. Many of these tries are refused, which is why there are more.
		ctx := s3store.WithShare(s3store.DeletingAtLeast(l.ctx, 2*l.merges.toKeepUpWith(round.Round)), &l.share)
		undeleted, err = deletion{collector: l.collector, store: store, check: l.check, passed: l.pass}.all(ctx, paths)
		if err != nil {
			<-before // The earlier rounds may still end well.
			return err
		}
	}
	if <-before; l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	return l.report(l.ctx, round, undeleted)
}

func (l *deleteLine) pass(objects int) {
	l.update(func() { l.left -= objects })
	l.signal()
}

func (l *deleteLine) signal() {
	select {
	case l.moved <- struct{}{}:
	default:
	}
}

// wait returns when the line has moved, or after the given time. The simulator never calls it, since its line is always empty.
func (l *deleteLine) wait(longest time.Duration) {
	select {
	case <-l.moved:
	case <-l.ctx.Done():
	case <-time.After(longest):
	}
}

// drain returns once every round has ended, with the first failure.
func (l *deleteLine) drain() error {
	<-l.lastEnded
	defer l.fail(nil)
	return context.Cause(l.ctx)
}
