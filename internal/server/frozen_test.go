package server_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/server/servertest"
)

// Five such senders take all the room that their host has for large bodies, so one of them waits for it.
func TestAFrozenSenderOfAnHTTPBodyGivesUpItsRoom(t *testing.T) {
	t.Parallel()
	// net/http lingers for 500 ms over a connection whose body it left unread, which the check for leaks would find.
	t.Cleanup(func() { time.Sleep(time.Second) })
	for _, start := range []string{
		"HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n100000\r\n",
		"HTTP/1.1\r\nContent-Length: 16000000\r\n\r\n",
		"HTTP/1.0\r\nContent-Length: 16000000\r\n\r\n",
	} {
		n := servertest.Start(t, 1, 1, 1, nil)[0]
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		answers := make(chan int, 5)
		for range cap(answers) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Address)
			check(t, err)
			defer conn.Close()
			go func() {
				_, _ = fmt.Fprint(conn, "POST /v1/tables ", strings.Replace(start, "\n", "\nHost: "+n.Address+"\r\nContent-Type: application/json\r\n", 1), strings.Repeat(" ", 300<<10))
				if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
					answers <- resp.StatusCode
					_ = resp.Body.Close()
				}
			}()
		}
		select {
		case code := <-answers:
			if code != http.StatusTooManyRequests {
				t.Errorf("%q got %d, which does not ask for another try", start, code)
			}
		case <-ctx.Done():
			t.Fatalf("after %q, frozen senders keep their room while another body waits for it", start)
		}
		expect(t, n, 200, "", "POST", "/v1/tables", `{"name": "t", "format": "f"}`+strings.Repeat(" ", 1<<20))
	}
}
