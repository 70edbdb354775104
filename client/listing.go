package client

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"math"

	"google.golang.org/grpc"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Snapshot is one version of a table, whose files are not deleted until it is closed.
type Snapshot struct {
	Table *tampv1.Table
	// Runs are ordered by partition, then window, then oldest first.
	Runs []*tampv1.Run
	// Backup is the id of the backup that the snapshot is of, if it was asked for one.
	Backup string
	// At is the time that it is of, if it was asked for a past one.
	At string
	// Sequences are the producers', if they were asked for.
	Sequences []*tampv1.Sequence
	// Doubt names a window that is left out, though the range may start inside it. A table that declares its windows' length has none.
	Doubt string

	ctx   context.Context
	close func()
}

// Snapshot pins a table and lists it. ctx bounds only that. Close the snapshot when done.
//
// A snapshot of a backup keeps its files after the backup has expired. It outlasts a pin's maximum age for as long as the backup lasts.
func (c *Client) Snapshot(ctx context.Context, request *tampv1.ListFilesRequest) (*Snapshot, error) {
	if request.GetSince() != "" {
		return nil, &RefusedError{Code: tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, Reason: "a snapshot is of a whole version, so its request takes no since"}
	}
	if request.GetBackup() != "" {
		return c.snapshotOfBackup(ctx, request)
	}
	for {
		asked, err := c.pinFor(ctx, request)
		if err != nil {
			return nil, err
		}
		if asked == nil {
			return c.snapshotUnpinned(ctx, request)
		}
		pin := &Lease{}
		if err := c.acquire(ctx, &tampv1.Call{Request: &tampv1.Call_Pin{Pin: asked}}, pin); err != nil {
			return nil, err
		}
		listing, err := c.List(ctx, request)
		// Another table may have taken the name since the pin.
		if err == nil && listing.GetTable().GetId() == pin.GetTableId() {
			return snapshotOf(pin.Context(), listing, pin.handBack), nil
		}
		pin.handBack()
		if err != nil {
			return nil, err
		}
	}
}

// pinFor returns nil for a snapshot that needs no pin.
func (c *Client) pinFor(ctx context.Context, request *tampv1.ListFilesRequest) (*tampv1.PinRequest, error) {
	if request.GetAt() == "" {
		return &tampv1.PinRequest{Table: request.GetTable()}, nil
	}
	// The name may be another table's by now, or none's. A listing of next to no cells says which had it.
	then, err := c.List(ctx, &tampv1.ListFilesRequest{Table: request.GetTable(), At: request.GetAt(), Unfinished: request.GetUnfinished(), ReadsPacks: true, MinWindow: new(int64(math.MaxInt64))})
	if err != nil || then.GetTable().GetFiles() == 0 {
		return nil, err
	}
	return &tampv1.PinRequest{Table: request.GetTable(), Id: then.GetTable().GetId()}, nil
}

func (c *Client) snapshotUnpinned(ctx context.Context, request *tampv1.ListFilesRequest) (*Snapshot, error) {
	listing, err := c.List(ctx, request)
	if err != nil {
		return nil, err
	}
	open, end := context.WithCancel(c.ctx)
	return snapshotOf(open, listing, end), nil
}

func snapshotOf(open context.Context, l *tampv1.Listing, end func()) *Snapshot {
	return &Snapshot{Table: l.GetTable(), Runs: l.GetRuns(), Backup: l.GetBackup(), At: l.GetAt(), Sequences: l.GetSequences(), Doubt: l.GetDoubt(), ctx: open, close: end}
}

// Context ends at Close, or with the cause [ErrLeaseLost] when the pin is lost, as it is at its maximum age.
// Files may be deleted from then on. The pin also counts as lost, with [ErrCutOff], once the cluster has been out of reach
// for the length of a lease, and the snapshot is older than the delete delay.
func (s *Snapshot) Context() context.Context { return s.ctx }

// Close releases the pin.
func (s *Snapshot) Close() { s.close() }

// List returns one version of a table, which includes everything acknowledged before the call.
// It takes no pin, so its files are safe only for the cluster's delete delay.
func (c *Client) List(ctx context.Context, request *tampv1.ListFilesRequest) (*tampv1.Listing, error) {
	var whole *tampv1.Listing
	err := c.retryListing(ctx, func(ctx context.Context, n *node, heard func()) (err error) {
		if whole, err = c.listSmall(ctx, n, c.withReadsPacks(request)); whole != nil || err != nil {
			return err
		}
		return receiveListing(ctx, n, c.withReadsPacks(request), heard, func(part *tampv1.Listing) error {
			if whole == nil {
				whole = part
			} else {
				addPart(whole, part)
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return whole, nil
}

func addPart(whole, part *tampv1.Listing) {
	whole.Runs = append(whole.Runs, part.GetRuns()...)
	whole.Replaced = append(whole.Replaced, part.GetReplaced()...)
}

// ListParts is List for a table too large to hold. It calls visit with each part as it arrives, and stops at
// visit's first error. The first part has the table. A listing that breaks off goes on through another node
// if the table is still at that version, and otherwise ends with [ErrListingBroken].
func (c *Client) ListParts(ctx context.Context, request *tampv1.ListFilesRequest, visit func(*tampv1.Listing) error) error {
	var first *identity
	visited := prefix{seed: maphash.MakeSeed()}
	return c.retryListing(ctx, func(ctx context.Context, n *node, heard func()) error {
		skipped := prefix{seed: visited.seed}
		err := receiveListing(ctx, n, c.withReadsPacks(request), heard, func(part *tampv1.Listing) error {
			if first == nil {
				first = new(identityOf(part))
			} else {
				if part.GetTable() != nil && identityOf(part) != *first {
					return finalError{ErrListingBroken}
				}
				part = skipped.skip(part, visited)
				if len(part.GetRuns())+len(part.GetReplaced()) == 0 {
					return nil
				}
			}
			if skipped != visited {
				return finalError{ErrListingBroken}
			}
			visited.add(part.GetRuns(), part.GetReplaced())
			skipped = visited
			if err := visit(part); err != nil {
				return finalError{err}
			}
			return nil
		})
		if err == nil && skipped != visited {
			return finalError{ErrListingBroken}
		}
		return err
	})
}

// An identity is what two listings must share for one to go on where the other broke off.
type identity struct {
	table, version  uint64
	backup, options string // A filter chooses files by the types of the table's columns.
	changesOnly     bool
}

func identityOf(head *tampv1.Listing) identity {
	return identity{head.GetTable().GetId(), head.GetTable().GetVersion(), head.GetBackup(), head.GetTable().GetSpec().GetFormatOptions(), head.GetChangesOnly()}
}

// A prefix identifies the runs and spans at the start of a listing. After an operator's override, one version can name two listings.
type prefix struct {
	seed        maphash.Seed
	runs, spans int
	sum         uint64
}

func (p *prefix) add(runs []*tampv1.Run, spans []*tampv1.Span) {
	p.runs, p.spans = p.runs+len(runs), p.spans+len(spans)
	for _, run := range runs {
		for _, f := range run.GetFiles() {
			p.sum += maphash.String(p.seed, f.GetPath())
		}
	}
	for _, s := range spans {
		p.sum += maphash.Comparable(p.seed, [...]uint64{maphash.String(p.seed, s.GetPartition()), uint64(s.GetWindow()), s.GetFirst(), s.GetLast()})
	}
}

// skip adds as much of a part as brings the prefix up to another, and returns the rest of its runs and spans.
func (p *prefix) skip(part *tampv1.Listing, upTo prefix) *tampv1.Listing {
	runs, spans := min(upTo.runs-p.runs, len(part.GetRuns())), min(upTo.spans-p.spans, len(part.GetReplaced()))
	p.add(part.GetRuns()[:runs], part.GetReplaced()[:spans])
	return &tampv1.Listing{Runs: part.GetRuns()[runs:], Replaced: part.GetReplaced()[spans:]}
}

var errHeadless = errors.New("the listing ended before it named its table")

// receiveListing passes on a listing's parts, from the one that has its table. Any before that are signs of life.
func receiveListing(ctx context.Context, n *node, request *tampv1.ListFilesRequest, heard func(), each func(*tampv1.Listing) error) error {
	begun := false
	err := receiveAll(ctx, n.ListFiles, request, heard, func(part *tampv1.Listing) error {
		if begun = begun || part.GetTable() != nil; !begun {
			expectPause(ctx, part.GetPauseMs())
			return nil
		}
		return each(part)
	})
	if err == nil && !begun {
		return errHeadless
	}
	return err
}

// receiveAll makes a streaming call and passes on each response.
func receiveAll[Request, Response any](
	ctx context.Context,
	open func(context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Response], error),
	request *Request, heard func(), each func(*Response) error,
) error {
	responses, err := open(ctx, request)
	if err != nil {
		return err
	}
	for {
		response, err := responses.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		heard()
		if err := each(response); err != nil {
			return err
		}
	}
}
