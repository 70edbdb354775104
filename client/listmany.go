package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A client that lists again within this time uses ListMany, and a stream that has been unused for as long is closed.
	listingStreamLinger = 5 * time.Second
	// A connection keeps at most this many unused streams. Each counts as an open call at its node.
	maxSpareListingStreams = 64
	// After a listing that was not small, this many take a call of their own, since they may be as large.
	listingsAfterLarge = 32
	// This many do after a node has said that it lacks ListMany, or a new stream has given no answer for firstAnswerPatience.
	// A proxy may be holding its request until the stream ends.
	listingsAfterUnknown = 10_000
	firstAnswerPatience  = 3 * time.Second
)

// listingStreams are a connection's streams of ListMany. Each carries one listing at a time.
type listingStreams struct {
	mu    sync.Mutex
	spare []*listingStream // The most lately used is last.
	// listedAt is the time of the last listing, and plain counts those that are still to take calls of their own.
	listedAt time.Time
	plain    int
	sweeper  *time.Timer // Nil unless a sweep is due.
}

type listingStream struct {
	rpc     tampv1.Tamp_ListManyClient
	end     context.CancelFunc
	cluster uint64
	usedAt  time.Time
}

// listSmall returns a listing through a stream that stays open, or nil and no error if it needs a call of its own.
func (c *Client) listSmall(ctx context.Context, n *node, request *tampv1.ListFilesRequest) (*tampv1.Listing, error) {
	if request.GetFollow() || request.GetSince() != "" || request.GetBackup() != "" || request.GetAt() != "" {
		return nil, nil
	}
	conn, cluster := n.connection(ctx), c.membership.id.Load()
	st, worthwhile := conn.listings.take(cluster)
	if !worthwhile {
		return nil, nil
	}
	var open context.Context
	if st == nil {
		st = &listingStream{cluster: cluster}
		open, st.end = context.WithCancel(context.WithValue(c.named(c.ctx, cluster), n, conn))
		defer time.AfterFunc(firstAnswerPatience, func() {
			conn.listings.avoid(listingsAfterUnknown)
			st.end()
		}).Stop()
	}
	keep := context.AfterFunc(ctx, st.end)
	var listing *tampv1.Listing
	var err error
	if st.rpc == nil {
		st.rpc, err = n.ListMany(open)
	}
	if err == nil {
		_ = st.rpc.Send(request) // Recv has the cause of a failure.
		listing, err = st.rpc.Recv()
	}
	if keep() && err == nil {
		conn.listings.put(st)
	} else {
		st.end()
	}
	switch code := status.Code(err); {
	case listing.GetTable() != nil:
		return listing, nil
	case err == nil:
		conn.listings.avoid(listingsAfterLarge)
	case code == codes.Unimplemented:
		conn.listings.avoid(listingsAfterUnknown)
	case code == codes.Unavailable || ctx.Err() != nil:
		return nil, err
	default:
		// The fault may be the stream's, as when a proxy has ended it. If it is the listing's, the next may have it too.
		conn.listings.avoid(1)
	}
	return nil, nil
}

// take reports whether a listing should use a stream, and returns a spare one if there is any.
func (l *listingStreams) take(cluster uint64) (_ *listingStream, worthwhile bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.listedAt
	if l.listedAt = time.Now(); l.plain > 0 || l.listedAt.Sub(last) > listingStreamLinger {
		l.plain = max(l.plain-1, 0)
		return nil, false
	}
	for len(l.spare) > 0 {
		st := l.spare[len(l.spare)-1]
		if l.spare = slices.Delete(l.spare, len(l.spare)-1, len(l.spare)); st.cluster == cluster {
			return st, true
		}
		st.end()
	}
	return nil, true
}

func (l *listingStreams) put(st *listingStream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spare) == maxSpareListingStreams {
		st.end()
		return
	}
	st.usedAt, l.spare = time.Now(), append(l.spare, st)
	if l.sweeper == nil {
		l.sweeper = time.AfterFunc(listingStreamLinger, l.sweep)
	}
}

func (l *listingStreams) avoid(listings int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.plain = max(l.plain, listings)
}

func (l *listingStreams) sweep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.spare) > 0 && time.Since(l.spare[0].usedAt) >= listingStreamLinger {
		l.spare[0].end()
		l.spare = slices.Delete(l.spare, 0, 1)
	}
	if len(l.spare) > 0 {
		l.sweeper.Reset(listingStreamLinger)
	} else {
		l.sweeper = nil
	}
}
