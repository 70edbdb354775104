package server_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/intake"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestNoRequestIsDecodedBeforeItsCallerIsAdmitted(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1, client.InitOptions{})
	conn := s.dial(0, withTLS(s.tls))
	for _, method := range tampv1.Tamp_ServiceDesc.Methods {
		for _, name := range []string{"nobody", "stranger"} {
			err := conn.Invoke(s.as(name), "/tamp.v1.Tamp/"+method.MethodName, codec.Encoded{0xff}, &tampv1.Verdict{}, grpc.ForceCodecV2(codec.Codec{}))
			if code := status.Code(err); code != codes.Unauthenticated && code != codes.Unavailable {
				t.Errorf("%s as %s: %v", method.MethodName, name, err)
			}
		}
	}
}

func TestRequestsThatAreNeverFinishedCostTheirConnection(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	config := s.tls.Clone()
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", s.addresses[0], config)
	check(t, err)
	sendUnfinishedUntilClosed(t, conn, s.secrets["reader"])
	_, err = s.root.GetTable(t.Context(), "t")
	check(t, err)
}

func TestUnfinishedRequestsCostTheirConnectionOnANodeWithoutSecrets(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	conn, err := net.Dial("tcp", n.Address)
	check(t, err)
	sendUnfinishedUntilClosed(t, conn, "")
	_, err = n.Status(t.Context(), &tampv1.StatusRequest{})
	check(t, err)
}

// startHTTP2 also returns the headers of a plain call.
func startHTTP2(t *testing.T, conn net.Conn, secret string) (*http2.Framer, []byte) {
	t.Helper()
	_, err := io.WriteString(conn, http2.ClientPreface)
	check(t, err)
	frames := http2.NewFramer(conn, conn)
	check(t, frames.WriteSettings())
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, h := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", tampv1.Tamp_Renew_FullMethodName}, {":authority", "n1"},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + secret},
	} {
		check(t, encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true}))
	}
	return frames, headers.Bytes()
}

func sendUnfinishedUntilClosed(t *testing.T, conn net.Conn, secret string) {
	t.Helper()
	defer conn.Close()
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	frames, headers := startHTTP2(t, conn, secret)
	var err error
	// Each call announces 8 MiB, and sends half.
	piece := make([]byte, 16<<10)
	piece[2] = 0x80
	for id, sent := uint32(1), 0; err == nil; id += 2 {
		if sent > intake.BudgetBytes*3/2 {
			t.Fatalf("the node holds %d MiB of unfinished requests", sent>>20)
		}
		err = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers, EndHeaders: true})
		for i := 0; i < 256 && err == nil; i++ {
			err, sent = frames.WriteData(id, false, piece), sent+len(piece)
		}
	}
}

// The second release's Go client sends a burst so: a piece of each call in turn.
func TestABurstOfLargeCallsKeepsItsConnection(t *testing.T) {
	const calls, pieces, pieceBytes = 300, 64, 16 << 10
	conn, err := net.Dial("tcp", servertest.Start(t, 1, 1, 1, nil)[0].Address)
	check(t, err)
	defer conn.Close()
	frames, headers := startHTTP2(t, conn, "")
	go func() {
		first := make([]byte, pieceBytes)
		binary.BigEndian.PutUint32(first[1:], pieces*pieceBytes-5)
		// The reader meets any error too.
		for call := range uint32(calls) {
			_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: headers, EndHeaders: true})
			_ = frames.WriteData(2*call+1, false, first)
		}
		for i := range uint32(calls * (pieces - 1)) {
			_ = frames.WriteData(2*(i%calls)+1, i/calls == pieces-2, make([]byte, pieceBytes))
		}
	}()
	for answered := 0; answered < calls && err == nil; {
		var frame http2.Frame
		frame, err = frames.ReadFrame()
		if trailers, ok := frame.(*http2.HeadersFrame); ok && trailers.StreamEnded() {
			answered++
		}
	}
	check(t, err)
}

func TestEveryCallOfAPlainGRPCClientsBurstEnds(t *testing.T) { sendBurst(t, 1, 400) }

func TestBurstsOfSeveralClientsKeepTheirConnections(t *testing.T) { sendBurst(t, 5, 500) }

func sendBurst(t *testing.T, connections, mebibytes int) {
	t.Helper()
	address := servertest.Start(t, 1, 1, 1, nil)[0].Address
	var clients []tampv1.TampClient
	for range connections {
		clients = append(clients, servertest.Dial(t, address))
	}
	request := &tampv1.GetTableRequest{Table: "absent"}
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 1<<20)))
	var calls sync.WaitGroup
	for i := range mebibytes {
		calls.Go(func() {
			n := clients[i%connections]
			_, err := n.GetTable(t.Context(), request)
			// The node may also say that it was too busy for the read. A closed connection has the same code, and must fail the test.
			for status.Code(err) == codes.ResourceExhausted || strings.HasPrefix(status.Convert(err).Message(), "no leader confirmed the read in time") {
				time.Sleep(time.Second)
				_, err = n.GetTable(t.Context(), request)
			}
			if status.Code(err) != codes.NotFound {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestCallsThatHaveEndedDoNotCountAgainstAConnectionWithASession(t *testing.T) {
	const requestBytes = 8 << 20
	s := startSecured(t, 1, client.InitOptions{})
	conn := s.dial(0, withTLS(s.tls))
	session, err := tampv1.NewTampClient(conn).Session(s.as("root"))
	check(t, err)
	large, request := make([]byte, requestBytes), &tampv1.SessionRequest{Session: 1}
	check(t, session.Send(request))
	for sent := 0; sent < 2*intake.BudgetBytes; sent += requestBytes {
		// The node waits for the list before it refuses a stranger, so the request has arrived, and is never read.
		err := conn.Invoke(s.as("stranger"), tampv1.Tamp_Renew_FullMethodName, codec.Encoded(large), &tampv1.Verdict{}, grpc.ForceCodecV2(codec.Codec{}))
		if status.Code(err) != codes.Unauthenticated && !strings.Contains(status.Convert(err).Message(), "cannot check") {
			t.Fatalf("after %d MiB: %v", sent>>20, err)
		}
	}
	check(t, session.Send(request))
}

func TestWhatASessionHasHandedOverDoesNotCountAgainstItsConnection(t *testing.T) {
	const requestBytes = 1 << 20
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	expect(t, n, 200, "", "POST", "/v1/tables", `{"name": "t", "format": "f"}`)
	session, err := n.Session(t.Context())
	check(t, err)
	for id := uint64(1); id <= 2*intake.BudgetBytes/requestBytes; id++ {
		begin := &tampv1.BeginIngestRequest{Table: strings.Repeat("t", requestBytes)}
		check(t, session.Send(&tampv1.SessionRequest{Session: 1, Calls: []*tampv1.Call{{Id: id, Request: &tampv1.Call_BeginIngest{BeginIngest: begin}}}}))
		_, err = session.Recv()
		check(t, err)
	}
}

func TestAnOpenHTTPCallOfARevokedCredentialEndsWith401(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1, client.InitOptions{})
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.addresses[0]+"/v1/poll",
		strings.NewReader(`{"formats": ["none"], "worker": "w", "wait_ms": 60000}`))
	check(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + s.secrets["worker"]}, "Content-Type": {"application/json"}}
	go func() {
		n := tampv1.NewTampClient(s.dial(0, withTLS(s.tls)))
		for t.Context().Err() == nil {
			if node, _ := n.Status(s.as("root"), &tampv1.StatusRequest{Detail: true}); len(node.GetDetail().GetWorkers()) > 0 {
				_ = s.root.RevokeCredential(t.Context(), "worker")
				return
			}
		}
	}()
	resp, err := (&http.Transport{TLSClientConfig: s.tls.Clone(), DisableKeepAlives: true}).RoundTrip(req)
	check(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusUnauthorized {
		t.Errorf("it ended with %d", resp.StatusCode)
	}
}

func TestASessionThatNeverReadsIsGivenNoJob(t *testing.T) {
	t.Parallel()
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	expect(t, n, 200, "", "POST", "/v1/tables", `{"name": "t", "format": "f", "policy": {"fan_in": 2}}`)
	for range 2 {
		lease, err := n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"})
		check(t, err)
		_, err = n.Commit(t.Context(), &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: lease.Prefix + "0", Bytes: 1, Rows: 1}}}}})
		check(t, err)
	}
	session, err := n.Session(t.Context())
	check(t, err)
	request := &tampv1.SessionRequest{Session: 1, Calls: []*tampv1.Call{{Id: 1, Request: &tampv1.Call_Poll{Poll: &tampv1.PollRequest{Formats: []string{"f"}}}}}}
	for tries := 0; tries < 1000 && err == nil; tries++ {
		check(t, session.Send(request))
		request.Calls = nil
		time.Sleep(20 * time.Millisecond)
		if node, _ := n.Status(t.Context(), &tampv1.StatusRequest{}); len(node.GetShards()) > 0 && node.Shards[0].RunningJobs > 0 {
			err = errors.New("a session that has read nothing holds a job")
		}
	}
	known.Bug(t, err)
}

func TestAClientThatOpensCallsWithoutEndIsTheOneRefused(t *testing.T) {
	n := servertest.Run(t, server.Config{Node: node.Config{MemoryBytes: 1}})
	flooder, other := servertest.Dial(t, n.Address), servertest.Dial(t, n.Address)
	genesis := &tampv1.Genesis{ClusterId: 1, Shards: 1, Replicas: 1, Members: []*tampv1.Member{{Id: 1, Name: "n1", Address: n.Address}}}
	_, err := other.Init(t.Context(), &tampv1.InitRequest{Genesis: genesis, Id: 1})
	check(t, err)
	for opened := 0; status.Code(err) != codes.ResourceExhausted; opened++ {
		if opened > 4096 {
			t.Fatalf("a node with the least memory has %d sessions of one client", opened)
		}
		_, err = flooder.Session(t.Context())
		check(t, err)
		_, err = flooder.Status(t.Context(), &tampv1.StatusRequest{})
	}
	_, err = other.Status(t.Context(), &tampv1.StatusRequest{})
	check(t, err)
}
