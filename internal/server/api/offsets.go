package api

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/procs"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ListOffsets implements tampv1.TampServer. It wakes no idle table.
func (s *Service) ListOffsets(req *tampv1.ListOffsetsRequest, stream tampv1.Tamp_ListOffsetsServer) error {
	if err := rules.CheckProducer(req.Producer); err != nil {
		return badRequest(err)
	}
	sent := false
	send := func(part *tampv1.ListOffsetsResponse) error {
		sent = true
		return stream.Send(part)
	}
	err := read[tampv1.ListOffsetsResponse]{
		method: tampv1.Tamp_ListOffsets_FullMethodName, request: req, send: send,
		local: func(shard uint32) error { return s.sendOffsets(shard, req, stream, send) },
	}.ofAllShards(stream.Context(), s)
	if err != nil || sent || relayed(stream.Context()) != "" {
		return err
	}
	// An empty body could be a proxy's own answer.
	return send(&tampv1.ListOffsetsResponse{})
}

func (s *Service) sendOffsets(shard uint32, req *tampv1.ListOffsetsRequest, stream grpc.ServerStream, send func(*tampv1.ListOffsetsResponse) error) error {
	var offsets iter.Seq2[string, uint64]
	var inDoubt bool
	err := s.walkTables(stream.Context(), shard, func(c *catalog.Reader) {
		list := c.Offsets
		if req.OnlyInDoubt {
			list = c.DoubtedOffsets
		}
		offsets, inDoubt = list(req.Producer, req.Prefix), !c.MayTellSequences()
	})
	if err != nil {
		return err
	}
	part, seen := &tampv1.ListOffsetsResponse{}, 0
	flush := func() error {
		if len(part.Offsets) == 0 {
			showLife(stream)
			return statusOfFault(stream.Context().Err())
		}
		full := part
		part = &tampv1.ListOffsetsResponse{}
		return send(full)
	}
	turn := offsetTurn{slots: s.offsetSlots}
	defer turn.leave()
	if err := turn.take(stream.Context()); err != nil {
		return err
	}
	for name, offset := range offsets {
		if offset != 0 && inDoubt {
			return errSequencesInDoubt
		} else if offset != 0 || req.OnlyInDoubt {
			part.Offsets = append(part.Offsets, &tampv1.TableOffset{Table: name, Offset: offset, InDoubt: req.OnlyInDoubt})
		}
		if seen++; seen%tablesPerVisit == 0 {
			turn.leave()
			if err := cmp.Or(flush(), turn.take(stream.Context())); err != nil {
				return err
			}
		}
	}
	turn.leave()
	return flush()
}

// newOffsetSlots returns room for the calls that read offsets at one time, outside the shards' turns. Hundreds of writers that
// start together would otherwise leave those turns no processor.
func newOffsetSlots() chan struct{} { return make(chan struct{}, max(procs.Most()/2, 1)) }

// An offsetTurn is one call's hold on a slot. The call leaves it while it waits for its client.
type offsetTurn struct {
	slots chan struct{}
	taken bool
}

func (t *offsetTurn) take(ctx context.Context) error {
	select {
	case t.slots <- struct{}{}:
		t.taken = true
		return nil
	case <-ctx.Done():
		return statusOfFault(ctx.Err())
	}
}

func (t *offsetTurn) leave() {
	if t.taken {
		<-t.slots
		t.taken = false
	}
}

// TrustOffsets implements tampv1.TampServer. A shard that is down does not keep the others from it.
func (s *Service) TrustOffsets(ctx context.Context, req *tampv1.TrustOffsetsRequest) (*tampv1.TrustOffsetsResponse, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	var shards errgroup.Group
	for shard := range genesis.GetShards() {
		shards.Go(func() error {
			trust := &wire.TrustOffsets{Shard: shard, Producer: req.GetProducer(), Prefix: req.GetPrefix()}
			_, err := s.command(ctx, &wire.Command{Op: &wire.Command_TrustOffsets{TrustOffsets: trust}})
			return err
		})
	}
	return &tampv1.TrustOffsetsResponse{}, shards.Wait()
}
