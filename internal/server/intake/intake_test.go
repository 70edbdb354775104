package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestACallerThatFloodsWaitsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		var b Budget
		ctx, cancel := context.WithCancel(t.Context())
		admitted, refused := make(chan func(), 1000), make(chan error, 1000)
		for range 1000 {
			go func() {
				if release, err := b.Take(ctx, 1, size, 0); err == nil {
					admitted <- release
				} else if errors.Is(err, ErrCrowded) {
					refused <- err
				}
			}()
		}
		synctest.Wait()
		const half, waiting = BudgetBytes / 2 / (2 * size), maxWaitingBytes / size
		if len(admitted) != half || len(refused) != 1000-half-waiting {
			t.Fatalf("%d were admitted and %d refused", len(admitted), len(refused))
		}
		release, err := b.Take(ctx, 2, 16<<20, 1<<19)
		if err != nil {
			t.Fatal(err)
		}
		release()
		(<-admitted)()
		if synctest.Wait(); len(admitted) != half {
			t.Errorf("%d hold room after one left", len(admitted))
		}
		cancel()
		synctest.Wait()
		for len(admitted) > 0 {
			(<-admitted)()
		}
		if b.total != 0 || len(b.callers)+len(b.turns) != 0 {
			t.Errorf("%d bytes and %d callers remain", b.total, len(b.callers))
		}
	})
}

type recording struct {
	net.Conn
	from io.Reader
}

func (r recording) Read(p []byte) (int, error) { return r.from.Read(p) }

func (recording) Write(p []byte) (int, error) { return len(p), nil }

func TestAStreamCountsUntilEitherSideEndsIt(t *testing.T) {
	arrivals := &Arrivals{Limit: 1000}
	sent := bytes.NewBufferString(http2.ClientPreface)
	watched := arrivals.Watch(recording{from: sent})
	client, server := http2.NewFramer(sent, nil), http2.NewFramer(watched, nil)
	expect := func(want int64) {
		t.Helper()
		if _, err := io.ReadAll(watched); err != nil || arrivals.total[inward].Load() != want {
			t.Fatalf("%d bytes are counted, want %d: %v", arrivals.total[inward].Load(), want, err)
		}
	}
	for _, id := range []uint32{1, 3, 5} {
		_ = client.WriteHeaders(http2.HeadersFrameParam{StreamID: id})
		_ = client.WriteData(id, false, make([]byte, 100))
	}
	expect(300)
	_ = server.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
	_ = client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true})
	expect(300)
	_ = client.WriteRSTStream(3, http2.ErrCodeCancel)
	expect(200)
	_ = server.WriteRSTStream(5, http2.ErrCodeCancel)
	_ = client.WriteData(5, false, make([]byte, 100))
	expect(100)
}

func TestOnlyMessagesThatAreNotTakenCountAgainstAConnection(t *testing.T) {
	arrivals := &Arrivals{Limit: 1000, Log: slog.New(slog.DiscardHandler)}
	open := func(messageBytes int) (Arrival, error) {
		sent := bytes.NewBufferString(http2.ClientPreface)
		frames := http2.NewFramer(sent, nil)
		for range 500 {
			_ = frames.WritePing(false, [8]byte{})
		}
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		_ = frames.WriteData(1, false, make([]byte, messageHeaderBytes+messageBytes))
		pipe, _ := net.Pipe()
		a := Arrival{arrivals.Watch(recording{pipe, iotest.OneByteReader(sent)}).(*conn), 1}
		_, err := io.ReadAll(a.conn)
		return a, err
	}
	served, _ := open(900)
	served.Taken(900)
	hog, err := open(800)
	if err != nil || arrivals.total[inward].Load() != 805 {
		t.Fatalf("%d bytes are counted: %v", arrivals.total[inward].Load(), err)
	}
	modest, err := open(300)
	if err != nil || !hog.conn.closed || served.conn.closed {
		t.Errorf("the wrong connection was closed: %v", err)
	}
	_ = http2.NewFramer(modest.conn, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true})
	if arrivals.total[inward].Load() != 0 {
		t.Errorf("%d bytes are counted with no request open", arrivals.total[inward].Load())
	}
}

type streamOn struct {
	grpc.ServerStream
	conn net.Conn
}

func (s streamOn) Context() context.Context {
	return peer.NewContext(context.Background(), &peer.Peer{Addr: s.conn.RemoteAddr()})
}

func TestAMembersConnectionIsNeverClosedForWhatItHasSent(t *testing.T) {
	for method, want := range map[string]error{tampv1.Tamp_Session_FullMethodName: net.ErrClosed, "/" + wire.Peer_ServiceDesc.ServiceName + "/Stream": nil} {
		arrivals := &Arrivals{Limit: 1000, Log: slog.New(slog.DiscardHandler)}
		sent := bytes.NewBufferString(http2.ClientPreface)
		_ = http2.NewFramer(sent, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		_ = http2.NewFramer(sent, nil).WriteData(1, false, make([]byte, 2000))
		pipe, _ := net.Pipe()
		watched := arrivals.Watch(recording{pipe, iotest.OneByteReader(sent)})
		err := ExemptMembers(nil, streamOn{conn: watched}, &grpc.StreamServerInfo{FullMethod: method}, func(any, grpc.ServerStream) error {
			_, err := io.ReadAll(watched)
			return err
		})
		if !errors.Is(err, want) || arrivals.total[inward].Load() != 0 {
			t.Errorf("%s ended with %v, and %d bytes are counted", method, err, arrivals.total[inward].Load())
		}
	}
}
