package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A waiting follower reads again this often. No signal comes from a replica that is cut off, or
	// whose catalog a snapshot has replaced.
	followRecheck = time.Second
)

// ListFiles implements tampv1.TampServer.
func (s *Service) ListFiles(req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	ctx := stream.Context()
	if req.Backup != "" || req.At != "" {
		return s.listPast(req, stream)
	}
	begun := false
	return read[tampv1.Listing]{
		method: tampv1.Tamp_ListFiles_FullMethodName, request: req,
		send: func(part *tampv1.Listing) error {
			if begun = begun || part.Table != nil; !begun {
				return announcePause(req, stream) // The part is a sign of life from a replica that waits.
			}
			return stream.Send(part)
		},
		local: func(shard uint32) (err error) {
			var update table.Update
			head := &tampv1.Listing{}
			if req.Follow || req.Since != "" {
				var settings *tampv1.Settings
				update, settings, err = s.awaitUpdate(ctx, shard, req, stream)
				head.DeleteDelayMs, head.Store = settings.GetDeleteDelayMs(), settings.GetStore()
			} else {
				err = s.withListed(ctx, shard, req, func(c *catalog.Reader, t *catalog.Table) { update.Image, update.Level = t.ImageFor(req), c.Level() })
			}
			if err != nil {
				return err
			}
			return s.sendListing(head, update, req, stream)
		},
	}.ofTable(ctx, s, req.Table)
}

// withListed is withTable for a listing, which may ask for the producers' sequences.
func (s *Service) withListed(ctx context.Context, shard uint32, req *tampv1.ListFilesRequest, f func(*catalog.Reader, *catalog.Table)) error {
	var doubt error
	err := s.withTable(ctx, shard, req.Table, func(c *catalog.Reader, t *catalog.Table) {
		if req.Sequences && !c.MayTellSequences() {
			doubt = errSequencesInDoubt
		} else {
			f(c, t)
		}
	})
	if err != nil {
		return err
	}
	return doubt
}

type changeSignal chan struct{}

func (s changeSignal) Fire() { close(s) }

// awaitUpdate returns once the table is not at the request's cursor, or the wait is over.
func (s *Service) awaitUpdate(ctx context.Context, shard uint32, req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) (update table.Update, settings *tampv1.Settings, err error) {
	since, err := catalog.ParseCursor(req.Since)
	if err != nil {
		return update, settings, badRequest(err)
	}
	if req.WaitMs > rules.MaxWaitMs {
		return update, settings, badRequest(fmt.Errorf("the wait is %d ms, and the limit is %d", req.WaitMs, rules.MaxWaitMs))
	}
	end := time.Now().Add(time.Duration(req.WaitMs) * time.Millisecond)
	for {
		changed, mayPromise := make(changeSignal), false
		err := s.withListed(ctx, shard, req, func(c *catalog.Reader, t *catalog.Table) {
			if mayPromise = c.MayPromiseDelay(); !mayPromise {
				return
			}
			update, settings = c.FollowFor(t, since, req), c.Settings()
			changed, _ = t.Signal(changed).(changeSignal)
		})
		if err == nil && !mayPromise {
			if err = s.promiseDelay(ctx, shard); err == nil {
				continue
			}
		}
		left := time.Until(end)
		if err != nil || update.Cursor != since || left <= 0 {
			return update, settings, err
		}
		if err := announcePause(req, stream); err != nil {
			return update, settings, err
		}
		select {
		case <-changed:
		case <-time.After(min(left, followRecheck)):
		case <-ctx.Done():
			return update, settings, statusOfFault(ctx.Err())
		}
	}
}

// promiseDelay precedes a shard's first answer to a follower.
func (s *Service) promiseDelay(ctx context.Context, shard uint32) error {
	_, err := s.perform(ctx, door.Call{Shard: shard, Command: &wire.Command{Op: &wire.Command_PromiseDelay{PromiseDelay: true}}})
	return err
}

// announcePause sends a sign of life to a waiting follower that has asked for those, or to the node that relays for it.
func announcePause(req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	if !req.AnnouncePauses && relayed(stream.Context()) == "" {
		return nil
	}
	return stream.Send(&tampv1.Listing{PauseMs: uint64(followRecheck.Milliseconds())})
}

// isForCopy reports whether a caller says that it copies a table as that is now, as an export does.
func isForCopy(filter *tampv1.ListFilesRequest) bool {
	return filter.Sequences && filter.CopiesJoining && !filter.Unfinished && !filter.Follow && filter.Backup == "" && filter.At == ""
}

// atLevel adds to a table's description what follows from the cluster's level.
func atLevel(t *tampv1.Table, level uint32) *tampv1.Table {
	t.SafeRefusals = level >= wire.Level6 && !t.GetSpec().GetSafeDefaults()
	return t
}

// completeHead fills in the start of a listing's first part, and the update's pruner. Or it refuses the listing.
func completeHead(head *tampv1.Listing, update *table.Update, filter *tampv1.ListFilesRequest) error {
	if reason := update.Phase().NoReads(filter.Table); reason != "" && !filter.Unfinished {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, reason)
	}
	head.Table, head.ChangesOnly = atLevel(update.Info(), update.Level), update.ChangesOnly
	if isForCopy(filter) && head.Table.GetOpenDeletions() > 0 {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "a deletion is open, and the copy would keep its rows: wait for it, or cancel it")
	}
	if options := columns.OptionsForReaders(head.Table.GetSpec()); options != head.Table.GetSpec().GetFormatOptions() && !filter.Sequences && !filter.Unfinished {
		head.Table = proto.CloneOf(head.Table)
		head.Table.Spec.FormatOptions = options
	}
	doubt, err := listing.Judge(update.Image, filter)
	if err == nil && doubt != "" && head.Table.RefusesDoubts() {
		err = errors.New(doubt)
	}
	if err != nil {
		return badRequest(err)
	}
	if err := checkKeys(head.Table.GetSpec(), filter.MinKey, filter.MaxKey); err != nil {
		return err
	}
	if update.Pruner, err = prunerOf(head.Table.GetSpec(), filter); err != nil {
		return err
	}
	head.Condition, head.Doubt = update.Pruner.Condition(), doubt
	if update.Cursor != (table.Cursor{}) {
		head.Cursor = update.Cursor.String()
	}
	if filter.Sequences {
		head.Sequences = slices.Collect(update.Sequences)
	}
	return nil
}

// sendListing completes head, and sends it as the start of the first part.
func (s *Service) sendListing(head *tampv1.Listing, update table.Update, filter *tampv1.ListFilesRequest, stream grpc.ServerStream) error {
	if err := completeHead(head, &update, filter); err != nil {
		return err
	}
	buffer := partBuffers.Get().(*[]byte)
	w := listingWriter{stream: stream, table: filter.Table, shares: &s.longListings}
	defer func() { *buffer = w.part; partBuffers.Put(buffer) }()
	w.part, w.err = codec.Append((*buffer)[:0], head)
	if w.err == nil {
		awaitRoom := s.largeRuns.roomFor(stream)
		update.MayEncode = func(packedBytes int) bool { w.err = awaitRoom(packedBytes); return w.err == nil }
		listing.Encode(update, filter, w.addSpan, w.addRuns)
	}
	if w.release != nil {
		defer w.release()
	}
	if w.err != nil {
		return w.err
	}
	return stream.SendMsg(codec.Encoded(w.part))
}

var partBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A listingWriter cuts a listing into parts.
type listingWriter struct {
	stream  grpc.ServerStream
	table   string
	shares  *listingShares
	part    []byte // An encoded Listing.
	size    int    // Of its runs and spans.
	release func() // Set once the listing has a second part, and so counts against the limit.
	err     error
	// How many runs a filter has left out, and when it last began to.
	passedOver int
	quietSince time.Time
}

func (w *listingWriter) addRuns(runs []byte) bool {
	if len(runs) == 0 {
		return w.passOver()
	}
	if w.makeRoom(len(runs)) {
		w.part = append(w.part, runs...)
	}
	return w.err == nil
}

func (w *listingWriter) addSpan(s *tampv1.Span) bool {
	if w.makeRoom(s.SizeVT()) {
		w.part, w.err = codec.Append(w.part, &tampv1.Listing{Replaced: []*tampv1.Span{s}})
	}
	return w.err == nil
}

func (w *listingWriter) makeRoom(size int) bool {
	if w.size == 0 || w.size+size <= partBytes {
		w.size += size
		return true
	}
	return w.endPart(size)
}

// passOver ends a part now and then, though it may be empty. So the reader of a long search does not take the node for dead,
// the search ends if the reader has left, and it counts as a long listing.
func (w *listingWriter) passOver() bool {
	const runsPerLook, longestSilence = 256, 250 * time.Millisecond
	if w.passedOver++; w.passedOver == 1 {
		w.quietSince = time.Now()
	}
	if w.passedOver%runsPerLook != 0 || time.Since(w.quietSince) < longestSilence {
		return true
	}
	w.passedOver = 0
	return w.endPart(0)
}

// endPart sends one. The next begins with so many bytes.
func (w *listingWriter) endPart(size int) bool {
	if w.release == nil {
		w.release, w.err = w.shares.acquire(w.table, clientOf(w.stream.Context()))
		if w.err != nil {
			return false
		}
	}
	w.err = w.stream.SendMsg(codec.Encoded(w.part))
	w.part, w.size = w.part[:0], size
	return w.err == nil
}
