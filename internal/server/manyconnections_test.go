package server_test

import (
	"encoding/binary"
	"net"
	"testing"

	"golang.org/x/net/http2"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/intake"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// awaitPong returns once the node has read all that was sent, or has closed the connection.
func awaitPong(frames *http2.Framer) error {
	err := frames.WritePing(false, [8]byte{})
	for err == nil {
		var frame http2.Frame
		frame, err = frames.ReadFrame()
		if ping, is := frame.(*http2.PingFrame); is && ping.IsAck() {
			break
		}
	}
	return err
}

func TestKnownBugManyConnectionsWithOneLargeCallEachAreCutOff(t *testing.T) {
	const pieces, pieceBytes = 256, 16 << 10
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	piece := make([]byte, pieceBytes)
	binary.BigEndian.PutUint32(piece[1:], pieces*pieceBytes-5)
	var all []*http2.Framer
	for range intake.BudgetBytes * 3 / 2 / (pieces * pieceBytes) {
		conn, err := net.Dial("tcp", n.Address)
		check(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		frames, headers := startHTTP2(t, conn, "")
		err = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers, EndHeaders: true})
		for i := 0; i < pieces-1 && err == nil; i++ {
			err = frames.WriteData(1, false, piece)
		}
		if all = append(all, frames); len(all) == 1 {
			check(t, awaitPong(frames)) // One such call alone is no reason.
		}
	}
	var closed error
	for range 2 { // Reading a later connection may close an earlier one.
		for _, frames := range all {
			if err := awaitPong(frames); err != nil {
				closed = err
			}
		}
	}
	_, err := n.Status(t.Context(), &tampv1.StatusRequest{})
	check(t, err)
	known.Bug(t, closed)
}
