package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// readTimeout outlasts an election or two.
	readTimeout = 2 * time.Second
	// A request for a read index can vanish, so it is repeated this often.
	readRetry = 100 * time.Millisecond
)

// reads is the queue of linearizable reads. One batch at a time asks the leader for its commit
// index, which the leader gives only after a majority has confirmed that it still leads.
type reads struct {
	now time.Duration
	// queue is oldest first: queue[:confirmed] know their index, queue[confirmed:asked] are the batch.
	queue            []read
	confirmed, asked int
	// batch names the request. It starts at random, so that no answer to an earlier boot matches.
	batch   uint64
	retryAt time.Duration
}

type read struct {
	deadline time.Duration
	index    uint64
	done     func(error)
}

// Read calls done from Apply: with nil once the machine holds everything that was acknowledged
// before this call, or with ErrNoLeader.
func (r *Replica) Read(now time.Duration, done func(error)) {
	r.reads.now = now
	r.reads.queue = append(r.reads.queue, read{deadline: now + readTimeout, done: done})
}

// askForReads sends the batch's request, starting a new batch if there is none.
func (r *Replica) askForReads() {
	q := &r.reads
	// Raft checks this for itself, except in a group of one, whose commit index may be old after a boot.
	unsure := r.leads() && (r.log.commit < r.election.first.Index || r.lapse.lasts)
	if q.confirmed == len(q.queue) || r.election.leader == raft.None || unsure {
		return
	}
	if q.asked == q.confirmed {
		q.asked = len(q.queue)
		q.batch++
	} else if q.now < q.retryAt {
		return
	}
	q.retryAt = q.now + readRetry
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, q.batch))
	r.drain()
}

// receiveRead takes a follower's request for the commit index.
//
// In a group of three it needs no round of heartbeats. The follower was in this term after its reads began, and this
// leader still is. Any later leader needs one of the two, so it had committed nothing when those reads began.
func (r *Replica) receiveRead(p *peer, m *wire.RaftMessage) {
	if !r.leads() || r.lapse.lasts {
		return
	}
	r.releaseNotice(p)
	if len(r.log.seats) == 3 && m.GetTerm() == r.log.term && r.log.commit >= r.election.first.Index {
		answer := &wire.RaftMessage{Type: int32(pb.MsgReadIndexResp), Term: r.log.term, Index: r.log.commit, Entries: m.GetEntries()}
		r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: answer}})
		return
	}
	r.step(&pb.Message{Type: new(pb.MsgReadIndex), From: &p.id, To: &r.seat, Entries: entriesFromWire(m.GetEntries())})
}

func (q *reads) askAgain() { q.retryAt = q.now }

func (q *reads) confirm(state raft.ReadState) {
	if len(state.RequestCtx) != 8 || binary.BigEndian.Uint64(state.RequestCtx) != q.batch {
		return
	}
	for ; q.confirmed < q.asked; q.confirmed++ {
		q.queue[q.confirmed].index = state.Index
	}
}

// finish ends the reads that are ready or out of time.
func (q *reads) finish(applied uint64) {
	for len(q.queue) > 0 {
		first := q.queue[0]
		var err error
		if q.confirmed == 0 || first.index > applied {
			if q.now < first.deadline {
				return
			}
			err = ErrNoLeader
		}
		q.queue[0] = read{}
		q.queue, q.confirmed, q.asked = q.queue[1:], max(q.confirmed-1, 0), max(q.asked-1, 0)
		first.done(err)
	}
}

// fail ends every read, since no leader will answer a replica that is outside the group.
func (q *reads) fail() {
	waiting := q.queue
	q.queue, q.confirmed, q.asked = nil, 0, 0
	for _, read := range waiting {
		read.done(ErrNoLeader)
	}
}
