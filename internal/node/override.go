package node

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An override goes on without the terms of a member that has not answered by then.
const termsPatience = 2 * time.Second

// Override makes every recovering replica of this node go on without the members that it waits for.
func (n *Node) Override(ctx context.Context) error {
	m, err := n.running()
	if err != nil {
		return err
	}
	heard := m.termsOfDoors(ctx)
	if err := ctx.Err(); err != nil {
		return err
	}
	recovering := 0
	var refusals error
	for _, h := range m.hosted() {
		err := h.call(ctx, func(now time.Duration) {
			if h.shard.Replica().Status().State != tampv1.ReplicaState_REPLICA_STATE_RECOVERING {
				return
			}
			recovering++
			if err := h.shard.Replica().Override(now, heard[h.id]); err != nil {
				refusals = errors.Join(refusals, fmt.Errorf("%w: shard %d: %w", ErrConflict, h.id, err))
				return
			}
			h.logger.Warn("an operator has overridden recovery: acknowledged changes may be lost")
		})
		if err != nil {
			return err
		}
	}
	if recovering == 0 {
		return fmt.Errorf("%w: none of its shards is recovering, so there is nothing to override", ErrConflict)
	}
	return refusals
}

// termsOfDoors returns, by shard, the highest term that the door of any member in reach has heard.
func (m *member) termsOfDoors(ctx context.Context) []uint64 {
	ctx, cancel := context.WithTimeout(ctx, termsPatience)
	defer cancel()
	members := m.placement().Current()
	answers := make([]*wire.NodeDescription, len(members))
	var asking sync.WaitGroup
	for i, other := range members {
		if other.GetId() == m.id {
			continue
		}
		asking.Go(func() {
			d, err := wire.NewMembershipClient(m.transport.Conn(other.GetId())).Describe(ctx, &wire.DescribeRequest{})
			if err == nil && d.GetClusterId() == m.genesis.ClusterId {
				answers[i] = d
			}
		})
	}
	asking.Wait()
	terms := m.door.heardTerms()
	for _, d := range answers {
		for shard := range min(len(terms), len(d.GetDoorTerms())) {
			terms[shard] = max(terms[shard], d.GetDoorTerms()[shard])
		}
	}
	return terms
}

// PreviewOverride shows visit, one at a time, the catalogs that an override would go on from. It changes nothing.
// It fails if a shard cannot be overridden yet, since that shard could become so before Override is called.
func (n *Node) PreviewOverride(ctx context.Context, visit func(*catalog.Reader)) error {
	m, err := n.running()
	if err != nil {
		return err
	}
	for _, h := range m.hosted() {
		if err := h.previewOverride(ctx, visit); err != nil {
			return err
		}
	}
	return nil
}

// PreviewOverrideOf is PreviewOverride for one shard.
func (n *Node) PreviewOverrideOf(ctx context.Context, shard uint32, visit func(*catalog.Reader)) error {
	m, err := n.running()
	if err != nil {
		return err
	}
	for _, h := range m.hosted() {
		if h.id == shard {
			return h.previewOverride(ctx, visit)
		}
	}
	return nil
}

// previewOverride tries each member that has the best log.
func (h *shardHost) previewOverride(ctx context.Context, visit func(*catalog.Reader)) (failures error) {
	for tried := map[uint64]bool{}; ; {
		donor, err := h.awaitOverrideDonor(ctx)
		if err != nil || donor == 0 {
			return err
		}
		if tried[donor] {
			return failures
		}
		state, err := h.preview(ctx, donor)
		if err == nil {
			visit(state.(*shard.State).Current().Reader())
			return nil
		}
		tried[donor], failures = true, errors.Join(failures, fmt.Errorf("read shard %d from %s: %w", h.id, h.member.name(donor), err))
		if err := h.call(ctx, func(time.Duration) { h.shard.Replica().PassOverDonor() }); err != nil {
			return errors.Join(failures, err)
		}
	}
}

// awaitOverrideDonor gives members that are starting some time to reply. Each loads its shards one by one, so
// status may have ceased to name one that some shard has yet to hear from.
func (h *shardHost) awaitOverrideDonor(ctx context.Context) (donor uint64, err error) {
	const tries, rest = 100, 100 * time.Millisecond
	var refusal error
	for range tries {
		if err := h.call(ctx, func(time.Duration) { donor, refusal = h.shard.Replica().OverrideDonor() }); err != nil || refusal == nil {
			return donor, err
		}
		time.Sleep(rest)
	}
	return 0, fmt.Errorf("%w: shard %d: %w", ErrConflict, h.id, refusal)
}

// preview returns the state that a member's whole log makes.
func (h *shardHost) preview(ctx context.Context, donor uint64) (state any, err error) {
	_, err = h.copyFrom(ctx, donor, &wire.CopySnapshotRequest{Shard: h.id, WithTail: true}, func(_ *wire.Snapshot, r io.Reader) (err error) {
		state, err = logstore.DecodeSnapshot(r, h.decodeWithTail)
		return err
	})
	return state, err
}

// stateWithTail is a frozen state, preceded by the entries that are not yet applied to it. An override commits those too.
type stateWithTail struct {
	tail  *wire.Tail
	state io.WriterTo
}

func (s stateWithTail) WriteTo(w io.Writer) (int64, error) {
	n, err := protodelim.MarshalTo(w, s.tail)
	if err != nil {
		return int64(n), err
	}
	rest, err := s.state.WriteTo(w)
	return int64(n) + rest, err
}

func (h *shardHost) decodeWithTail(from io.Reader) (any, error) {
	r, tail := bufio.NewReader(from), &wire.Tail{}
	if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(r, tail); err != nil {
		return nil, err
	}
	state, err := shard.Decode(r, h.segments, legacy.Opener{})
	if err != nil {
		return nil, err
	}
	for _, entry := range tail.Entries {
		if _, err := state.(*shard.State).Replay(entry); err != nil {
			return nil, err
		}
	}
	return state, nil
}
