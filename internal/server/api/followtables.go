package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/node/codec"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A reader adds the node's count of time to its own clock, so the count allows for a node's clock that is fast by one part in so many.
	clockDriftParts = 1000
	// A stream ends after this long, before that allowance has grown large.
	maxFollowTime = time.Hour
	// A replica that a batch is relayed from may be silent for this long, beyond the pause that it has announced.
	relayedSilence = roundPatience + 500*time.Millisecond
)

// FollowTables implements tampv1.TampServer.
func (s *Service) FollowTables(req *tampv1.FollowTablesRequest, stream tampv1.Tamp_FollowTablesServer) error {
	genesis, err := s.genesis()
	if err != nil {
		return err
	}
	f := &tablesFollower{service: s, req: req, stream: stream, asked: time.Now(), salt: cursorSalt(req)}
	var intervalErr, cursorErr error
	f.interval, intervalErr = rules.FollowInterval(time.Duration(min(req.IntervalMs, math.MaxInt32)) * time.Millisecond)
	f.progress, cursorErr = parseTablesCursor(req.Since, genesis.Shards, f.salt)
	if err := cmp.Or(rules.CheckTablePrefix(req.Prefix), intervalErr, cursorErr); err != nil {
		return badRequest(err)
	}
	showLife(stream)
	for wait := req.Wait; ; wait = true {
		var due time.Time
		if wait {
			if due, err = f.awaitTurn(); err != nil {
				return err
			}
		}
		if err := f.sendBatch(due); err != nil || req.Once || time.Since(f.asked) > maxFollowTime {
			return err
		}
	}
}

// A tablesFollower is one call of FollowTables.
type tablesFollower struct {
	service  *Service
	req      *tampv1.FollowTablesRequest
	stream   tampv1.Tamp_FollowTablesServer
	asked    time.Time
	interval time.Duration
	salt     uint64
	progress []catalog.Progress
}

// awaitTurn returns when the next batch is due, once that is at most followRecheck away.
func (f *tablesFollower) awaitTurn() (time.Time, error) {
	now := time.Now()
	// Only the choice of the moment goes by the wall clock.
	due := now.Add(now.Truncate(f.interval).Add(f.interval).Sub(now.Round(0)))
	for {
		left := time.Until(due)
		pause := min(left, followRecheck)
		if err := f.stream.Send(&tampv1.FollowTablesResponse{PauseMs: uint64(max(pause.Milliseconds(), 1))}); err != nil || left <= followRecheck {
			return due, err
		}
		select {
		case <-time.After(min(pause, left-followRecheck)):
		case <-f.stream.Context().Done():
			return due, statusOfFault(f.stream.Context().Err())
		}
	}
}

// A shardResult is what became of one shard in a batch.
type shardResult struct {
	progress      catalog.Progress
	relisted      bool
	safeMs        uint64
	deleteDelayMs uint64
	// begun says that the batch has some of its changes.
	begun bool
	err   error
}

// sendBatch reads the shards side by side, so that one without a leader delays no other's changes.
// If the batch is due at no time, they are read at once, and it needs them all.
func (f *tablesFollower) sendBatch(due time.Time) error {
	ctx, abandon := context.WithCancelCause(f.stream.Context())
	defer abandon(nil)
	w := f.service.newBatchWriter(f.stream, f.req.Prefix)
	defer w.close()
	results, only := make([]shardResult, len(f.progress)), relayed(ctx)
	var reading sync.WaitGroup
	for shard := range uint32(len(results)) {
		result := &results[shard]
		if only != "" && only != strconv.FormatUint(uint64(shard), 10) {
			result.err = errNotAsked
			continue
		}
		reading.Go(func() {
			// A reader could not tell which of a shard's changes are whole.
			if result.err = f.readShard(ctx, shard, due, w, result); result.err != nil && (result.begun || due.IsZero() || only != "") {
				abandon(result.err)
			}
		})
	}
	reading.Wait()
	noteHeld(ctx, 0)
	switch {
	case f.stream.Context().Err() != nil:
		return statusOfFault(f.stream.Context().Err())
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case !slices.ContainsFunc(results, func(r shardResult) bool { return r.err == nil }):
		return results[0].err
	}
	return w.finish(f.end(results))
}

var errNotAsked = errors.New("another shard was asked for")

// end moves the cursor on, and returns the end of the batch.
func (f *tablesFollower) end(results []shardResult) *tampv1.FollowTablesResponse {
	end := &tampv1.FollowTablesResponse{Prefix: f.req.Prefix, DeleteDelayMs: math.MaxUint64}
	for shard, r := range results {
		if r.err != nil {
			end.Shards = append(end.Shards, &tampv1.ShardProgress{Trouble: cmp.Or(status.Convert(r.err).Message(), "it did not answer")})
			continue
		}
		f.progress[shard], end.DeleteDelayMs = r.progress, min(end.DeleteDelayMs, r.deleteDelayMs)
		end.Shards = append(end.Shards, &tampv1.ShardProgress{Relisted: r.relisted, SafeMs: r.safeMs})
	}
	end.Cursor = formatTablesCursor(f.progress, f.salt)
	return end
}

// msUntil returns a time that has certainly passed between the sending of the request and a moment.
func (f *tablesFollower) msUntil(moment time.Time) uint64 {
	passed := moment.Sub(f.asked)
	return uint64(max(passed-passed/clockDriftParts, 0).Milliseconds())
}

func (f *tablesFollower) readShard(ctx context.Context, shard uint32, due time.Time, w *batchWriter, result *shardResult) error {
	s := f.service
	if s.node.HasLost(shard) {
		return s.unlessStranded(shard, errLost(shard))
	}
	if s.readsHere(ctx, shard) {
		return s.unlessStranded(shard, unlessDiskFails(func() error { return f.readReplica(ctx, shard, due, w, result) }))
	}
	return f.relayShard(ctx, shard, due, w, result)
}

// readReplica gives the changes page by page. A later page is of a later state than the cursor that ends the batch.
// The next batch then repeats some changes, which does no harm, since each says what now stands in some spans.
func (f *tablesFollower) readReplica(ctx context.Context, shard uint32, due time.Time, w *batchWriter, result *shardResult) (err error) {
	s, q := f.service, tablesQuery{since: f.progress[shard], prefix: f.req.Prefix, readsPacks: f.req.ReadsPacks}
	var r *round
	if due.IsZero() {
		r, err = s.readNow(ctx, shard, q)
	} else {
		r, err = s.readWhenDue(ctx, shard, q, due)
	}
	if err != nil {
		return err
	}
	result.progress, result.relisted, result.deleteDelayMs = r.progress, r.pages[q].relisted, r.settings.GetDeleteDelayMs()
	if result.relisted {
		noteHeld(ctx, f.bytesOfPagesLike(ctx, r.pages[q]))
	}
	result.safeMs = f.msUntil(r.began) + result.deleteDelayMs
	for {
		page := r.pages[q]
		if r.progress.Era != result.progress.Era || page.relisted != result.relisted {
			return errChangedHistory(shard)
		}
		result.begun = result.begun || len(page.changes) > 0
		if err := w.addPage(page); err != nil || page.last == 0 {
			return err
		}
		if q.after = page.last; result.relisted {
			q.since = catalog.Progress{}
		}
		if r, err = s.readNow(ctx, shard, q); err != nil {
			return err
		}
	}
}

// bytesOfPagesLike estimates a page of each shard from one's first. The others may arrive after the reader has stopped reading.
func (f *tablesFollower) bytesOfPagesLike(ctx context.Context, first *tablesPage) int {
	tables := len(first.changes)
	if first.last != 0 {
		tables = relistedPerPage
	}
	if relayed(ctx) == "" {
		tables *= len(f.progress)
	}
	return tables * relistedTableBytes
}

// relayShard takes one batch of a shard from another node. That waits for its own round, so the readers of all nodes share it.
func (f *tablesFollower) relayShard(ctx context.Context, shard uint32, due time.Time, w *batchWriter, result *shardResult) error {
	relaying, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(math.MaxInt64, cancel)
	defer silence.Stop()
	expect := func(pauseMs uint64) {
		if !due.IsZero() && !result.begun {
			silence.Reset(time.Duration(pauseMs)*time.Millisecond + relayedSilence)
		}
	}
	expect(0)
	began, ended := time.Now(), false
	err := read[tampv1.FollowTablesResponse]{
		method: tampv1.Tamp_FollowTables_FullMethodName,
		request: &tampv1.FollowTablesRequest{
			Prefix: f.req.Prefix, ReadsPacks: f.req.ReadsPacks, Since: formatTablesCursor(f.progress, f.salt),
			IntervalMs: uint64(min(f.interval, followRecheck).Milliseconds()), Wait: !due.IsZero(), Once: true,
		},
		send: func(part *tampv1.FollowTablesResponse) error {
			silence.Stop()
			defer func() { expect(part.PauseMs) }()
			if part.Cursor != "" {
				progress, err := parseTablesCursor(part.Cursor, uint32(len(f.progress)), f.salt)
				if ended = err == nil && len(part.Shards) == len(progress); ended {
					result.progress, result.relisted, result.deleteDelayMs = progress[shard], part.Shards[shard].Relisted, part.DeleteDelayMs
					result.safeMs = f.msUntil(began) + part.Shards[shard].SafeMs
				}
			}
			result.begun = result.begun || len(part.Changes) > 0
			return w.addRelayed(part.Changes)
		},
	}.elsewhere(relaying, f.service, shard)
	if ctx.Err() == nil && relaying.Err() != nil && err != nil || err == nil && !ended {
		return status.Errorf(codes.Unavailable, "the replica of shard %d that this node asked did not finish its answer; ask again, of any node", shard)
	}
	return err
}

// A batchWriter gathers the shards' changes into the parts of one reader's batch.
type batchWriter struct {
	stream    grpc.ServerStream
	acquire   func() (release func(), err error)
	awaitRoom func(packedBytes int) error

	mu      sync.Mutex
	part    *[]byte // An encoded FollowTablesResponse.
	release func()  // Set once the batch has a second part, and so counts as a long listing.
	err     error
}

func (s *Service) newBatchWriter(stream grpc.ServerStream, prefix string) *batchWriter {
	w := &batchWriter{stream: stream, awaitRoom: s.largeRuns.roomFor(stream), part: partBuffers.Get().(*[]byte)}
	w.acquire = func() (func(), error) { return s.longListings.acquire(prefix+"*", clientOf(stream.Context())) }
	*w.part = (*w.part)[:0]
	return w
}

func (w *batchWriter) addPage(page *tablesPage) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, change := range page.changes {
		if err := change.writeTo(w); err != nil {
			return err
		}
	}
	return w.err
}

func (w *batchWriter) addRelayed(changes []*tampv1.TableChange) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(appendMessage(nil, &tampv1.FollowTablesResponse{Changes: changes}))
	return w.err
}

// add needs the lock, as does mayEncode.
func (w *batchWriter) add(encoded []byte) bool {
	if w.err == nil && len(*w.part) > 0 && len(*w.part)+len(encoded) > partBytes {
		if w.release == nil {
			w.release, w.err = w.acquire()
		}
		w.send()
	}
	if w.err == nil {
		*w.part = append(*w.part, encoded...)
	}
	return w.err == nil
}

func (w *batchWriter) mayEncode(packedBytes int) bool {
	if w.err == nil {
		w.err = w.awaitRoom(packedBytes)
	}
	return w.err == nil
}

func (w *batchWriter) send() {
	if w.err == nil {
		w.err = w.stream.SendMsg(codec.Encoded(*w.part))
	}
	*w.part = (*w.part)[:0]
}

// finish is called once no shard writes any more.
func (w *batchWriter) finish(end *tampv1.FollowTablesResponse) error {
	w.add(appendMessage(nil, end))
	w.send()
	return w.err
}

func (w *batchWriter) close() {
	if partBuffers.Put(w.part); w.release != nil {
		w.release()
	}
}
