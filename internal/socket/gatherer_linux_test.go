package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

// pair returns the ends of a connection. The near one is enlisted.
func pair(g *Gatherer) (near *gatherable, far net.Conn, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if far, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	accepted, err := listener.Accept()
	if err != nil {
		return nil, nil, errors.Join(err, far.Close())
	}
	near = g.Wrap(accepted).(*gatherable)
	Enlist(near.LocalAddr())
	return near, far, nil
}

func (c *gatherable) isGathered() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.polled == nil
}

// churn gathers all the time, and now and then stops and starts again.
func churn(t *testing.T) *Gatherer {
	g, over := &Gatherer{}, make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for g.Start() {
			for range 1 + rand.IntN(50) {
				time.Sleep(100 * time.Microsecond)
				g.Gather(time.After(time.Millisecond))
			}
			g.Stop()
			select {
			case <-over:
				return
			default:
			}
		}
		t.Error("the gatherer cannot start")
	})
	t.Cleanup(func() { close(over); running.Wait() })
	return g
}

func TestAGatherableConnectionBehavesAsAnyOther(t *testing.T) {
	g := churn(t)
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, far, err := pair(g)
		return near, far, func() { _, _ = near.Close(), far.Close() }, err
	})
}

func TestNoByteIsLostWhileConnectionsJoinAndLeave(t *testing.T) {
	g := churn(t)
	var talkers sync.WaitGroup
	for seed := range uint64(8) {
		near, far, err := pair(g)
		if err != nil {
			t.Fatal(err)
		}
		talkers.Go(func() {
			defer near.Close()
			if _, err := io.CopyBuffer(struct{ io.Writer }{near}, near, make([]byte, 1<<(8+seed))); err != nil {
				t.Error(err)
			}
		})
		talkers.Go(func() {
			defer far.Close()
			random := rand.New(rand.NewPCG(seed, 1))
			for i := range 300 {
				message := make([]byte, 1+random.IntN(300))
				if i%100 == 50 {
					message = make([]byte, 40<<10)
				}
				for at := range message {
					message[at] = byte(random.Uint32())
				}
				echo := make([]byte, len(message))
				_, _ = far.Write(message) // The read fails too.
				if _, err := io.ReadFull(far, echo); err != nil || !bytes.Equal(echo, message) {
					t.Errorf("message %d came back changed, with %v", i, err)
					return
				}
			}
		})
	}
	talkers.Wait()
}

// gathered returns a connection whose reader waits for the next Gather, and what that read returns.
func gathered(t *testing.T, g *Gatherer) (near *gatherable, far net.Conn, read <-chan error) {
	near, far, err := pair(g)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	buffer, result := make([]byte, 10), make(chan error, 1)
	_, _ = far.Write([]byte{1})
	if _, err := near.Read(buffer); err != nil {
		t.Fatal(err)
	}
	go func() {
		_, err := near.Read(buffer)
		result <- err
	}()
	for !near.isGathered() {
		time.Sleep(time.Millisecond)
	}
	return near, far, result
}

func TestAGatheredReaderWaitsForItsRoundUnlessItCannot(t *testing.T) {
	for name, test := range map[string]struct {
		event func(*Gatherer, net.Conn)
		want  error
	}{
		"a round": {event: func(g *Gatherer, _ net.Conn) {
			for g.Gather(time.After(time.Millisecond)) == 0 { // The reader never asks for more, so only the limit ends the round.
			}
		}},
		"the gatherer stops":    {event: func(g *Gatherer, _ net.Conn) { g.Stop(); g.Start() }},
		"a large write":         {event: func(_ *Gatherer, near net.Conn) { _, _ = near.Write(make([]byte, bulkBytes)) }},
		"the deadline has gone": {func(_ *Gatherer, near net.Conn) { _ = near.SetReadDeadline(time.Unix(1, 0)) }, os.ErrDeadlineExceeded},
		"it is closed":          {func(_ *Gatherer, near net.Conn) { _ = near.Close() }, net.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			g := &Gatherer{}
			g.Start()
			defer g.Stop()
			near, far, read := gathered(t, g)
			_, _ = far.Write([]byte{2})
			select {
			case err := <-read:
				t.Fatalf("the reader woke by itself, with %v", err)
			case <-time.After(20 * time.Millisecond):
			}
			test.event(g, near)
			// A deadline races with the byte that is waiting.
			if err := <-read; !errors.Is(err, test.want) && (err != nil || !errors.Is(test.want, os.ErrDeadlineExceeded)) {
				t.Errorf("the read returned %v, want %v", err, test.want)
			}
		})
	}
}

func TestAGatheredWriterWaitsForASlowReader(t *testing.T) {
	g := &Gatherer{}
	g.Start()
	defer g.Stop()
	near, far, _ := gathered(t, g)
	const writes, size = 20_000, 1000
	go func() {
		defer near.Close()
		for i := range writes {
			_, _ = near.Write(bytes.Repeat([]byte{byte(i)}, size)) // The reader notices a failure.
		}
	}()
	for near.isGathered() { // Until the send buffer is full.
		time.Sleep(time.Millisecond)
	}
	all, err := io.ReadAll(far)
	if err != nil || len(all) != writes*size {
		t.Fatalf("read %d bytes, and %v", len(all), err)
	}
	for at, b := range all {
		if b != byte(at/size) {
			t.Fatalf("byte %d is %d", at, b)
		}
	}
}
