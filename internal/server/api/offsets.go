package api

import (
	"strings"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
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
	part, inDoubt := &tampv1.ListOffsetsResponse{}, false
	return s.visitTables(stream.Context(), shard, func(c *catalog.Reader, t *catalog.Table) int {
		name := t.Spec().GetName()
		if t.Dropped() || !strings.HasPrefix(name, req.Prefix) {
			return 0
		}
		offset := t.Sequence(req.Producer)
		if offset == 0 {
			return 0
		}
		inDoubt = inDoubt || !c.MayTellSequences()
		part.Offsets = append(part.Offsets, &tampv1.TableOffset{Table: name, Offset: offset})
		return len(name)
	}, func() error {
		if inDoubt {
			return errSequencesInDoubt
		}
		if len(part.Offsets) == 0 {
			showLife(stream)
			return nil
		}
		full := part
		part = &tampv1.ListOffsetsResponse{}
		return send(full)
	})
}
