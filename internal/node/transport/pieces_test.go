package transport

import (
	"math/rand/v2"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

// A log may hold an entry of any size that an earlier release let in.
func TestAMessageOfAnySizeArrives(t *testing.T) {
	f, greeting := startFar(t), &wire.Greeting{ClusterId: cluster, From: 1, To: 2, Process: 5, Level: wire.Level}
	f.expect(greeting.Process)
	for i, size := range []int{wire.MaxMessageBytes - 100, wire.MaxMessageBytes + 1, maxQueuedBytes + 1} {
		l := newLink(nil, wire.Lane_LANE_DOOR, nil)
		sent := &wire.Forward{Ids: []uint64{uint64(i + 1)}, Commands: []*wire.Command{{Op: &wire.Command_Result{Result: string(make([]byte, size))}}}}
		l.enqueue(slip{bytes: sent.SizeVT()}, func(p *wire.Parcel) { p.Forwards = append(p.Forwards, sent) })
		if l.queue.bytes == 0 {
			t.Fatalf("a message of %d bytes is dropped from an empty queue", size)
		}
		conn, err := Dial(f.address, nil)
		if err != nil {
			t.Fatal(err)
		}
		stream, err := wire.NewPeerClient(conn).Carry(t.Context())
		if err == nil {
			err = stream.Send(&wire.Parcel{Greeting: greeting, Lane: wire.Lane_LANE_DOOR})
		}
		var out cutter
		for piece := out.next(&l.queue); piece != nil && err == nil; piece = out.next(&l.queue) {
			err = stream.Send(piece)
		}
		if err != nil {
			t.Fatal(err)
		}
		_ = stream.CloseSend()
		for err == nil {
			_, err = stream.Recv()
		}
		_ = conn.Close()
		if len(f.ids) != 1 || <-f.ids != sent.Ids[0] {
			t.Fatalf("a message of %d bytes did not arrive: %v", size, err)
		}
	}
}

func TestEachShardsMessagesArriveInOrderWhateverPassesThem(t *testing.T) {
	var (
		out           cutter
		in            assembly
		sent, arrived [4]uint64
		passed        bool
		latest        int64
	)
	l, random := newLink(nil, wire.Lane_LANE_DOOR, nil), rand.New(rand.NewPCG(1, 0))
	carry := func() bool {
		piece := out.next(&l.queue)
		if piece == nil {
			return false
		}
		parcel, err := in.add(piece)
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range parcel.GetForwards() {
			if arrived[f.Shard]++; f.Number != arrived[f.Shard] {
				t.Fatalf("message %d of shard %d came in place %d", f.Number, f.Shard, arrived[f.Shard])
			}
			passed, latest = passed || f.SentMs < latest, f.SentMs
		}
		return true
	}
	for i := range int64(3000) {
		shard, size := random.Uint32N(4), []int{10, 10, 10, 1000, pieceBytes, maxQuickBytes, maxParcelBytes}[random.IntN(7)]
		sent[shard]++
		f := &wire.Forward{Shard: shard, Number: sent[shard], SentMs: i, Shortage: &wire.Shortage{Reason: string(make([]byte, size))}}
		l.enqueue(slip{bytes: f.SizeVT(), shards: 1 << shard}, func(p *wire.Parcel) { p.Forwards = append(p.Forwards, f) })
		for random.IntN(4) > 0 {
			if !carry() && (arrived != sent || out.sent != l.backlog.queued.Load()) {
				t.Fatalf("the link is idle with %v of %v messages carried", arrived, sent)
			}
		}
	}
	if !passed {
		t.Error("no message passed another")
	}
}
