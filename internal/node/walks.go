package node

import (
	"context"
	"errors"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/procs"
)

// A walk is a read that looks at a page of many tables, and so takes up to a few milliseconds of its shard's turn.
// A fleet of readers that restarts asks for thousands at once. So walks wait in a queue, and commits go on between them.
const (
	// A turn begins no further walk after this long.
	walkSlice = time.Millisecond
	// If a turn's walks took longer than this, their thread was kept from its processor. That earns them no longer rest.
	longestWalks = 4 * time.Millisecond
	// While walks wait, they get at most half of a shard's time, and this part of the processors.
	// Encoding and sending what they have found takes as much again, or more.
	walkersShare = 4
)

// Walk is Read for a function that looks at up to some hundreds of tables. It waits behind the shard's other work.
func (n *Node) Walk(ctx context.Context, shard uint32, f func(*catalog.Reader)) error {
	for {
		h, err := n.hosting(shard)
		if err != nil {
			return err
		}
		err = h.await(ctx, func(now time.Duration, c *call) {
			h.shard.Read(now, func(_ *catalog.Reader, err error) {
				if err == nil {
					h.queueWalk(walk{c, h.shard.ReadLater(), f})
				} else if c.claim() {
					c.done <- err
				}
			})
		})
		if !errors.Is(err, errWalkAgain) {
			return err
		}
	}
}

var errWalkAgain = errors.New("the replica has replaced its state since the read began")

type walk struct {
	*call
	read shard.LaterRead
	look func(*catalog.Reader)
}

// queueWalk runs in the shard's turn. While the queue has any, one call of takeWalks is due.
func (h *shardHost) queueWalk(w walk) {
	if h.walks = append(h.walks, w); len(h.walks) == 1 {
		h.node.walking.Add(1)
		h.mailbox.post(h.takeWalks)
	}
}

// takeWalks rests only if some are left, so a reader that is alone never waits.
func (h *shardHost) takeWalks(time.Duration) {
	began := time.Now()
	for ; len(h.walks) > 0 && time.Since(began) < walkSlice; h.walks[0], h.walks = (walk{}), h.walks[1:] {
		if w := h.walks[0]; w.claim() {
			w.done <- h.take(w)
		}
	}
	if len(h.walks) == 0 {
		h.node.walking.Add(-1)
		return
	}
	took := min(time.Since(began), longestWalks)
	procs.Hurry()
	time.AfterFunc(restAfterWalks(took, int(h.node.walking.Load()), procs.Most()), func() { h.mailbox.post(h.takeWalks) })
}

func (h *shardHost) take(w walk) error {
	if h.dropped {
		return ErrNotHosted
	}
	state := h.shard.Resume(w.read)
	if state == nil {
		return errWalkAgain
	}
	w.look(state)
	return nil
}

// restAfterWalks takes the number of the node's shards that have walks waiting.
func restAfterWalks(took time.Duration, shards, processors int) time.Duration {
	return max(took, took*time.Duration(walkersShare*shards)/time.Duration(processors)-took)
}
