package store_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/quarrystone/tamp/internal/dev/store"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

// signed returns a request as curl makes it, with no checksum and an unsigned body.
func signed(t *testing.T, server *storetest.Server, method, target string, body []byte, header ...string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, server.Store.Endpoint+"/"+storetest.Bucket+target, bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	return signer.SignV4(*request, storetest.AccessKey, storetest.SecretKey, "", store.Region)
}

type answer struct {
	status int
	header http.Header
	text   string
}

func readAnswer(t *testing.T, response *http.Response, err error) answer {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return answer{response.StatusCode, response.Header, string(text)}
}

func ask(t *testing.T, request *http.Request) answer {
	t.Helper()
	response, err := (&http.Client{Timeout: 30 * time.Second}).Do(request)
	return readAnswer(t, response, err)
}

// A halfSent is a PUT whose sender has stopped before the end of its body.
type halfSent struct {
	conn *net.TCPConn
	rest []byte
}

// sendHalf returns once the store has taken more than the sockets hold, and so is reading the body.
func sendHalf(t *testing.T, server *storetest.Server, target string) halfSent {
	t.Helper()
	var whole bytes.Buffer
	if err := signed(t, server, http.MethodPut, target, make([]byte, 1<<20)).Write(&whole); err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(server.Store.Endpoint, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	h := halfSent{conn.(*net.TCPConn), whole.Bytes()[whole.Len()-100:]}
	_ = h.conn.SetWriteBuffer(128 << 10)
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := conn.Write(whole.Bytes()[:whole.Len()-100]); err != nil {
		t.Fatal(err)
	}
	return h
}

func (h halfSent) end(t *testing.T, more []byte) answer {
	t.Helper()
	if _, err := h.conn.Write(more); err != nil || h.conn.CloseWrite() != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(h.conn), nil)
	return readAnswer(t, response, err)
}

func TestACutBodyReplacesNothing(t *testing.T) {
	server := storetest.Start(t)
	c := connect(t, server, storetest.SecretKey)
	u := beginUpload(t, c, "parts", []byte("the whole part"))
	cut := []halfSent{sendHalf(t, server, "/a"), sendHalf(t, server, "/parts?partNumber=1&uploadId="+u.id)}
	if err := put(t.Context(), c, "a", []byte("committed")); err != nil {
		t.Fatal(err)
	}
	for _, h := range cut {
		if got := h.end(t, nil); !strings.Contains(got.text, "IncompleteBody") {
			t.Errorf("a cut body got %d %s", got.status, got.text)
		}
	}
	if err := expect(t.Context(), c, "a", []byte("committed")); err != nil {
		t.Errorf("%.100v", err)
	}
	if err := u.complete(t, c); err != nil {
		t.Error(err)
	}
}

func TestAPartThatIsCutInsideItsChunksIsRefused(t *testing.T) {
	server := storetest.Start(t)
	u := beginUpload(t, connect(t, server, storetest.SecretKey), "parts", []byte("the whole part"))
	const size = 300_000
	chunks := fmt.Appendf(nil, "%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", size, make([]byte, size))
	request := signed(t, server, http.MethodPut, "/parts?partNumber=1&uploadId="+u.id, chunks, "Content-Encoding", "aws-chunked",
		"X-Amz-Decoded-Content-Length", fmt.Sprint(size), "X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
	request.ContentLength = -1
	var whole bytes.Buffer
	if err := request.Write(&whole); err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(server.Store.Endpoint, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got := (halfSent{conn: conn.(*net.TCPConn)}).end(t, whole.Bytes()[:size/3]); !strings.Contains(got.text, "IncompleteBody") {
		t.Errorf("a cut part got %d %s", got.status, got.text)
	}
}

func TestFrozenSendersHoldUpNobody(t *testing.T) {
	server := storetest.Start(t)
	var frozen []halfSent
	for i := range 140 {
		frozen = append(frozen, sendHalf(t, server, fmt.Sprint("/frozen/", i)))
	}
	for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodDelete} {
		if got := ask(t, signed(t, server, method, "/other", nil)); got.status >= 300 {
			t.Errorf("%s got %d %s", method, got.status, got.text)
		}
	}
	last := frozen[len(frozen)-1]
	if got := last.end(t, last.rest); got.status != http.StatusOK {
		t.Errorf("a sender that went on got %d %s", got.status, got.text)
	}
}
