package transport

import (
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
		l.enqueue(sent.SizeVT(), false, func(p *wire.Parcel) { p.Forwards = append(p.Forwards, sent) })
		parcel := l.take()
		if parcel == nil {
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
		if err == nil {
			err = sendParcel(stream.Send, parcel)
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
