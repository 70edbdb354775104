package client

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// signBytes from a node are a sign of life. It is more than a connection's own housekeeping takes.
	signBytes = 2 << 10
	// No node announces a longer pause.
	maxPauseMs = 2000
)

// A tryGuard is the context of one try, which it ends if the node falls silent or has no leader.
type tryGuard struct {
	context.Context
	end  context.CancelCauseFunc
	node *node
	// haste is nil unless the try may leave early.
	haste            *haste
	patience, linger time.Duration
	// These two belong to the goroutine that makes the try.
	watch  *watch
	paused bool
}

// A haste lets a try leave its node early, once a search has found another.
type haste struct {
	client *Client
	search atomic.Pointer[search]
}

// A watch lasts from the start of a try, or from the end of a pause, until the next pause.
type watch struct {
	timer               *time.Timer
	responses, statuses atomic.Int64
	over                atomic.Bool
}

type guardKey struct{}

func (g *tryGuard) Value(key any) any {
	if key == (guardKey{}) {
		return g
	}
	return g.Context.Value(key)
}

// guard makes one try, and ends it if the node falls silent or has no leader. A call that is answered within a
// ping's interval costs one timer. A slower one has the node's status asked for beside it, which tells a slow
// call from a dead node. Those answers wait behind a large response on a slow link, so its bytes count too. alive is false
// if the node gave no sign of life in this try. A node that has given none is left after listingDoubtLimit, if haste is set and another answers a ping.
// If haste is set, one that calls itself unfit is left too, once its responses stop.
func (n *node) guard(ctx context.Context, call try, patience, linger time.Duration, haste *haste) (alive bool, err error) {
	g := &tryGuard{node: n, haste: haste, patience: patience, linger: linger}
	g.Context, g.end = context.WithCancelCause(ctx)
	defer g.end(nil)
	g.watchAfter(0)
	defer func() { g.watch.timer.Stop() }()
	err = call(g, n, func() { g.watch.responses.Add(1) })
	if status.Code(err) == codes.Canceled && g.Err() != nil {
		err = context.Cause(g)
	}
	return g.paused || g.watch.responses.Load()+g.watch.statuses.Load() > 0, err
}

// expectPause is for a try whose node has said that it will be silent for so long. The node is not asked for its status
// meanwhile, so a follower that waits costs one small message a second. Afterwards it is judged as at the start of a try.
func expectPause(ctx context.Context, ms uint64) {
	if g, guarded := ctx.Value(guardKey{}).(*tryGuard); guarded && ms > 0 {
		g.watch.timer.Stop()
		g.watch.over.Store(true)
		g.paused = true
		g.watchAfter(time.Duration(min(ms, maxPauseMs)) * time.Millisecond)
	}
}

func (g *tryGuard) watchAfter(pause time.Duration) {
	w := &watch{}
	g.watch = w
	w.timer = time.AfterFunc(pause+pingInterval, func() {
		go g.askStatus(w)
		g.judgeSilence(w)
	})
}

func (g *tryGuard) askStatus(w *watch) {
	start := time.Now()
	for seen, flowed := int64(0), start; g.Err() == nil && !w.over.Load(); sleep(g, pingInterval) {
		if now := w.responses.Load(); now != seen {
			seen, flowed = now, time.Now()
		}
		if state, err := g.node.Status(g, &tampv1.StatusRequest{}); (err == nil || refusalOf(err) != nil) && !w.over.Load() {
			w.statuses.Add(1)
			unfit := state.GetUnfit() != "" && g.haste != nil
			worse := !state.GetReady() && !state.GetServing() || unfit
			if err == nil && worse && w.responses.Load() == 0 && time.Since(start) >= g.linger || unfit && time.Since(flowed) >= maxLinger {
				g.end(errElsewhere)
			}
		}
	}
}

func (g *tryGuard) judgeSilence(w *watch) {
	var signs int64
	received := &g.node.connection(g).received
	before := received.Load()
	var others *search
	for silent := pingInterval; sleep(g, tick) && !w.over.Load(); silent += tick {
		yieldTick()
		if now := w.responses.Load() + w.statuses.Load() + (received.Load()-before)/signBytes; now != signs {
			signs, silent = now, 0
		} else if silent >= g.patience || signs == 0 && silent >= listingDoubtLimit && others.foundPromptly() {
			g.end(errSilent)
		} else if g.haste != nil && signs == 0 && silent == listingDoubtLimit-probePatience {
			others = g.haste.client.searchAfter(g, g.node, 0)
			g.haste.search.Store(others)
		}
	}
}
