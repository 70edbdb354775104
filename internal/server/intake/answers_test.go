package intake

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func TestAConnectionThatReadsNoAnswersIsClosed(t *testing.T) {
	arrivals := &Arrivals{Limit: 1000, UnsentLimit: 1000, Log: slog.New(slog.DiscardHandler)}
	call := func() Arrival {
		sent := bytes.NewBufferString(http2.ClientPreface)
		_ = http2.NewFramer(sent, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		pipe, _ := net.Pipe()
		a := Arrival{arrivals.Watch(recording{pipe, sent}).(*conn), 1}
		_, _ = io.ReadAll(a.conn)
		return a
	}
	prompt, stuck := call(), call()
	for range 20 {
		stuck.Sending(100)
		prompt.Sending(200)
		_ = http2.NewFramer(prompt.conn, nil).WriteData(1, false, make([]byte, messageHeaderBytes+200))
	}
	if prompt.conn.closed || !stuck.conn.closed || arrivals.total[outward].Load() != 0 {
		t.Errorf("the prompt reader is closed: %t, and the stuck one: %t", prompt.conn.closed, stuck.conn.closed)
	}
}

func TestTheClientWhoseAnswersHoldTheMostLosesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalls, ended := &Stalls{Limit: 5}, map[string]int{}
		write := func(client string) {
			go stalls.Watch(client, 1, func() { ended[client]++ }, func() { <-t.Context().Done() })
			synctest.Wait()
		}
		write("steady")
		for range 2 {
			time.Sleep(time.Second)
			for range 10 {
				write("stuck")
			}
		}
		if ended["steady"] != 0 || ended["stuck"] != 10 {
			t.Errorf("these were ended: %v", ended)
		}
	})
}
