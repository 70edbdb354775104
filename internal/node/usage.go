package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/shard"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A shard describes this many tables in one turn, so that commits wait for under a millisecond.
const tablesPerTurn = 16

// Usage returns what each of the node's replicas has counted. It leaves out any whose loop does not answer in time.
func (n *Node) Usage(ctx context.Context) []*shard.Usage {
	m := n.member.Load()
	if m == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, detailPatience)
	defer cancel()
	hosted := m.hosted()
	parts := make([]*shard.Usage, len(hosted))
	var asking sync.WaitGroup
	for i, h := range hosted {
		if h.isLoaded() {
			asking.Go(func() { _ = h.call(ctx, func(now time.Duration) { parts[i] = new(h.shard.Usage(now)) }) })
		}
	}
	asking.Wait()
	return slices.DeleteFunc(parts, func(part *shard.Usage) bool { return part == nil })
}

// DescribeLoads fills in the present state of some tables. One whose shard does not answer in time has only a lower bound of 0 for its depth.
func (n *Node) DescribeLoads(ctx context.Context, loads []*tampv1.TableLoad) {
	ctx, cancel := context.WithTimeout(ctx, detailPatience)
	defer cancel()
	byShard := map[uint32][]*tampv1.TableLoad{}
	for _, load := range loads {
		load.DepthIsLowerBound, byShard[load.Shard] = true, append(byShard[load.Shard], load)
	}
	var asking sync.WaitGroup
	for id, own := range byShard {
		h, err := n.hosting(id)
		if err != nil {
			continue
		}
		asking.Go(func() {
			for some := range slices.Chunk(own, tablesPerTurn) {
				_ = h.call(ctx, func(time.Duration) {
					for _, load := range some {
						h.shard.DescribeLoad(load)
					}
				})
			}
		})
	}
	asking.Wait()
}
