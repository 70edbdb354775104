package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// shakeHands sends a hello, and then neither reads nor writes. It returns the server's error.
func shakeHands(config *tls.Config, serverName string) error {
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		_ = tls.Client(deaf{far}, &tls.Config{ServerName: serverName}).Handshake()
	}()
	g := &greeter{Conn: near}
	defer g.endTurn()
	_ = near.SetDeadline(time.Now().Add(greetingLimit))
	return tls.Server(g, config).Handshake()
}

type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

func TestClientsTakeTurnsAtHandshakesAndASilentOneHoldsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var computing, begun atomic.Int64
		// Each takes 700 ms, and its answer, which is an alert, is never read.
		config := make(handshakeTurns, 2).limit(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if begun.Add(1); computing.Add(1) > 2 {
				t.Error("more than two handshakes are being computed")
			}
			defer computing.Add(-1)
			time.Sleep(700 * time.Millisecond)
			return nil, errors.New("no certificate")
		}})
		var crowd sync.WaitGroup
		var dropped atomic.Int64
		for range 14 {
			crowd.Go(func() {
				if errors.Is(shakeHands(config, "localhost"), errHandshakesWait) {
					dropped.Add(1)
				}
			})
		}
		if crowd.Wait(); begun.Load() != 10 || dropped.Load() != 4 {
			t.Errorf("%d handshakes were computed and %d dropped, want 10 and 4", begun.Load(), dropped.Load())
		}
	})
}

func TestAMembersHandshakeNeedsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reached := errors.New("reached")
		config := make(handshakeTurns).limit(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, reached }})
		if err := shakeHands(config, "member.tamp.invalid"); !errors.Is(err, reached) {
			t.Errorf("got %v", err)
		}
	})
}
