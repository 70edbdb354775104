package client

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const followWaitMs = 30_000

// A Follower keeps a listing current by fetching only what changed. It is for one goroutine at a time,
// but the listings that it returns never change and may be shared. It takes no pin, so each one's files
// are safe for the cluster's delete delay from the call that returned it.
type Follower struct {
	client  *Client
	request *tampv1.ListFilesRequest
	listing *tampv1.Listing
}

// Follow returns a follower of the runs that a request selects. It makes no call, and needs no closing.
// If the table is dropped and another takes its name, the follower goes on with that one.
func (c *Client) Follow(request *tampv1.ListFilesRequest) *Follower {
	return &Follower{client: c, request: request}
}

// Current returns a whole listing that includes everything acknowledged before the call.
func (f *Follower) Current(ctx context.Context) (*tampv1.Listing, error) { return f.update(ctx, 0) }

// Next returns a whole listing of a later version than the last, waiting for one if need be. It skips
// the versions that passed meanwhile. The first call does not wait.
func (f *Follower) Next(ctx context.Context) (*tampv1.Listing, error) {
	for seen := f.listing.GetCursor(); ; {
		if listing, err := f.update(ctx, followWaitMs); err != nil || listing.GetCursor() != seen {
			return listing, err
		}
	}
}

func (f *Follower) update(ctx context.Context, waitMs uint64) (*tampv1.Listing, error) {
	request := proto.CloneOf(f.request)
	request.Follow, request.Since, request.WaitMs = true, f.listing.GetCursor(), waitMs
	answer, err := f.client.List(ctx, request)
	if err != nil {
		return nil, err
	}
	if answer.GetChangesOnly() {
		answer = &tampv1.Listing{Table: answer.GetTable(), Cursor: answer.GetCursor(), Runs: applyChanges(f.listing.GetRuns(), answer)}
	}
	f.listing = answer
	return answer, nil
}

func applyChanges(old []*tampv1.Run, changes *tampv1.Listing) []*tampv1.Run {
	added := changes.GetRuns()
	if len(changes.GetReplaced()) == 0 {
		return old
	}
	// Runs share the memory of the part that they came in, which one that lasts would otherwise keep.
	for i := range added {
		added[i] = proto.CloneOf(added[i])
	}
	runs := make([]*tampv1.Run, 0, len(old)+len(added))
	for _, s := range changes.GetReplaced() {
		first, end, n := runsBefore(old, s, s.GetFirst()), runsBefore(old, s, s.GetLast()+1), runsBefore(added, s, s.GetLast()+1)
		runs = append(append(runs, old[:first]...), added[:n]...)
		old, added = old[end:], added[n:]
	}
	return append(runs, old...)
}

// runsBefore counts the runs that precede a position in a span's cell.
func runsBefore(runs []*tampv1.Run, s *tampv1.Span, position uint64) int {
	n, _ := slices.BinarySearchFunc(runs, position, func(run *tampv1.Run, position uint64) int {
		return cmp.Or(cmp.Compare(run.GetPartition(), s.GetPartition()), cmp.Compare(run.GetWindow(), s.GetWindow()), cmp.Compare(run.GetPosition(), position))
	})
	return n
}
