package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// signBytes from a node are a sign of life. It is more than a connection's own housekeeping takes.
const signBytes = 2 << 10

// A try makes a plain call on one node. A streaming one calls heard for each response.
type try func(ctx context.Context, n *node, heard func()) error

// A finalError from a try is returned to the caller as it is.
type finalError struct{ error }

type unaryMethod[Request, Response any] func(tampv1.TampClient, context.Context, *Request, ...grpc.CallOption) (*Response, error)

func unary[Request, Response any](ctx context.Context, c *Client, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	var response *Response
	err := c.retry(ctx, func(ctx context.Context, n *node, _ func()) (err error) {
		response, err = method(n, ctx, request)
		return err
	})
	return response, err
}

// change is unary for a call that changes something.
func change[Request, Response any](ctx context.Context, c *Client, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	return changeAfter(ctx, c, &tries{}, method, request)
}

// changeAfter is change for a caller that keeps the record of its tries.
func changeAfter[Request, Response any](ctx context.Context, c *Client, sent *tries, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	var response *Response
	err := c.retry(ctx, func(ctx context.Context, n *node, _ func()) (err error) {
		response, err = method(n, ctx, request, sent.next())
		return sent.judge(err)
	})
	return response, err
}

// tries remembers whether a try at a change may have taken effect without the client hearing of it.
type tries struct {
	reached    peer.Peer // Stays empty if the latest try never left.
	unanswered bool
}

func (t *tries) next() grpc.CallOption {
	t.reached = peer.Peer{}
	return grpc.Peer(&t.reached)
}

// judge takes the latest try's error, and returns what retry should make of it.
func (t *tries) judge(err error) error {
	refusal := refusalOf(err)
	if refusal == nil {
		t.unanswered = t.unanswered || err != nil && t.reached.Addr != nil
	} else if statedRefusal(err) == nil && t.reached.Addr != nil {
		return finalError{unknownError(err, nil)}
	} else if unknown := doubtful(refusal); unknown != nil && t.unanswered {
		return finalError{unknown}
	}
	return err
}

// retry makes a plain call on one node after another until one answers.
func (c *Client) retry(ctx context.Context, call try) error { return c.tryNodes(ctx, call, false) }

// retryListing is retry for a call that changes nothing, and so may leave a silent node sooner.
func (c *Client) retryListing(ctx context.Context, call try) error {
	return c.tryNodes(ctx, call, true)
}

func (c *Client) tryNodes(ctx context.Context, call try, hasty bool) error {
	var trouble error
	explained := false // A node has said what the trouble is, which tells more than that another is down.
	patience, silences := silenceLimit, 0
	n := c.inUseOr(c.preferred.Load())
	for failures := 0; c.ctx.Err() == nil; {
		// Once every node has failed, one without a leader gets ever longer to find one.
		linger := c.roundPause(failures, maxLinger)
		named, err := c.naming(ctx)
		if err != nil && ctx.Err() != nil {
			return unknownError(ctx.Err(), trouble)
		} else if err != nil {
			return err
		}
		var next *node
		if hasty && failures == 0 && len(c.nodes()) > 1 {
			next = c.after(n)
		}
		pinned, unpin := c.pin(named, n)
		alive, err := n.guard(pinned, call, patience, linger, next)
		unpin(err, failures)
		if final, ok := errors.AsType[finalError](err); ok {
			return final.error
		}
		err = c.withoutProxysDenial(err)
		refusal, stranger := refusalOf(err), c.isOtherCluster(err)
		switch {
		case err == nil:
			c.preferred.Store(n)
			return nil
		case refusal.GetCode() == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED:
			trouble, explained = refusedError(refusal), true
			sleep(ctx, throttleWait(refusal))
		case refusal != nil && !stranger:
			return refusedError(refusal)
		case ctx.Err() != nil:
		case !transient(err) && !stranger:
			return unknownError(n.trouble(err), nil)
		default:
			if errors.Is(err, errSilent) {
				// A ping waits behind a large request on a slow link, so then every node seems dead.
				if silences++; alive || silences >= len(c.nodes()) {
					patience = min(2*patience, maxSilenceLimit)
				}
			}
			if says := stranger || isExplanation(err); says || !explained {
				trouble, explained = n.trouble(err), says
			}
			failures++
			n = c.after(n)
			c.restAfterRound(ctx, failures)
		}
		if ctx.Err() != nil {
			return unknownError(ctx.Err(), trouble)
		}
	}
	return unknownError(ErrClosed, trouble)
}

// guard makes one try, and ends it if the node falls silent or has no leader. A call that is answered within a
// ping's interval costs one timer. A slower one has the node's status asked for beside it, which tells a slow
// call from a dead node. Those answers wait behind a large response on a slow link, so its bytes count too. alive is false
// if the node gave no sign of life in this try. A node that has given none is left after listingDoubtLimit, if next is set and answers a ping.
// If next is set, one that calls itself unfit is left too, once its responses stop.
func (n *node) guard(ctx context.Context, call try, patience, linger time.Duration, next *node) (alive bool, err error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var responses, statuses atomic.Int64
	timer := time.AfterFunc(pingInterval, func() {
		go func() {
			start := time.Now()
			for seen, flowed := int64(0), start; ctx.Err() == nil; sleep(ctx, pingInterval) {
				if now := responses.Load(); now != seen {
					seen, flowed = now, time.Now()
				}
				if state, err := n.Status(ctx, &tampv1.StatusRequest{}); err == nil || refusalOf(err) != nil {
					statuses.Add(1)
					unfit := state.GetUnfit() != "" && next != nil
					worse := !state.GetReady() && !state.GetServing() || unfit
					if err == nil && worse && responses.Load() == 0 && time.Since(start) >= linger || unfit && time.Since(flowed) >= maxLinger {
						end(errElsewhere)
					}
				}
			}
		}()
		var signs int64
		received := &n.connection(ctx).received
		before := received.Load()
		nextAnswers := make(chan struct{}, 1)
		for silent := pingInterval; sleep(ctx, tick); silent += tick {
			yieldTick()
			if now := responses.Load() + statuses.Load() + (received.Load()-before)/signBytes; now != signs {
				signs, silent = now, 0
			} else if silent >= patience || signs == 0 && silent >= listingDoubtLimit && len(nextAnswers) > 0 {
				end(errSilent)
			} else if next != nil && signs == 0 && silent == listingDoubtLimit-probePatience {
				go next.ping(ctx, nextAnswers)
			}
		}
	})
	defer timer.Stop()
	err = call(ctx, n, func() { responses.Add(1) })
	if status.Code(err) == codes.Canceled && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return responses.Load()+statuses.Load() > 0, err
}
