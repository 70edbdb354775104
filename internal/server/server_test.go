package server_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// curl returns the status and the body. Headers come in pairs, and a body is JSON unless they say otherwise.
func curl(t *testing.T, n *servertest.Node, method, path, body string, headers ...string) (int, string) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, "http://"+n.Address+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	if req.Close = true; body != "" {
		req.Header.Set("Content-Type", "application/json")
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := (&http.Transport{}).RoundTrip(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return resp.StatusCode, string(text)
}

func expect(t *testing.T, n *servertest.Node, wantStatus int, wantText, method, path, body string, headers ...string) string {
	t.Helper()
	code, text := curl(t, n, method, path, body, headers...)
	if code != wantStatus || !strings.Contains(text, wantText) {
		t.Fatalf("%s %s %v: got %d %s, want %d with %q", method, path, headers, code, text, wantStatus, wantText)
	}
	return text
}

func TestOnlyLoopbackIsServedWithoutInsecure(t *testing.T) {
	for _, listen := range []string{"0.0.0.0:0", "[::]:0"} {
		err := server.Run(t.Context(), server.Config{Listen: listen, Node: node.Config{DataDir: t.TempDir()}})
		if err == nil || !strings.Contains(err.Error(), "--insecure") {
			t.Errorf("%s: %v", listen, err)
		}
	}
}

func TestReadinessFollowsTheCluster(t *testing.T) {
	empty := servertest.StartNode(t)
	expect(t, empty, 200, "ok", "GET", "/healthz", "")
	expect(t, empty, 503, "tamp init", "GET", "/readyz", "")
	expect(t, empty, 200, "goroutine", "GET", "/debug/pprof/goroutine?debug=1", "")

	nodes := servertest.Start(t, 3, 1, 3, nil)
	expect(t, nodes[0], 200, "ok", "GET", "/readyz", "")
	nodes[1].Stop()
	nodes[2].Stop()
	nodes[0].Await(t, "the loss of its leader", func(s *tampv1.NodeStatus) bool { return !s.Ready })
	expect(t, nodes[0], 503, "leader", "GET", "/readyz", "")
}

func TestASilentConnectionBlocksNoOther(t *testing.T) {
	n := servertest.StartNode(t)
	silent, err := net.Dial("tcp", n.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	expect(t, n, 200, "ok", "GET", "/healthz", "")
	n.Await(t, "gRPC", func(*tampv1.NodeStatus) bool { return true })
}

func TestAFileIsIngestedListedAndCollectedOverHTTP(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, &tampv1.Settings{DeleteDelayMs: 1})[0]
	const name = "a/b c%2F?é:x"
	table := "/v1/tables/" + url.PathEscape(name)
	expect(t, n, 200, name, "POST", "/v1/tables", fmt.Sprintf(`{"name": %q, "format": "f"}`, name))
	var lease struct {
		Token  json.RawMessage
		Prefix string
	}
	if err := json.Unmarshal([]byte(expect(t, n, 200, "prefix", "POST", table+"/ingests", "")), &lease); err != nil {
		t.Fatal(err)
	}
	commit := fmt.Sprintf(`{"token": %s, "runs": [{"window": 7, "files": [{"path": "%sx", "bytes": 1, "rows": 1}]}]}`, lease.Token, lease.Prefix)
	expect(t, n, 200, "VERDICT_KIND_COMMITTED", "POST", "/v1/commit", commit)
	expect(t, n, 200, lease.Prefix+"x", "GET", table+"/files?min_window=7", "")
	if text := expect(t, n, 200, name, "GET", table+"/files?min_window=8", ""); strings.Contains(text, lease.Prefix) {
		t.Fatal(text)
	}

	expect(t, n, 400, "min_windw", "GET", table+"/files?min_windw=8", "")
	expect(t, n, 400, "deleting_pause", "PATCH", table, `{"deleting_pause": true}`)
	expect(t, n, 400, "the body names", "PATCH", table, `{"table": "other", "merging_paused": true}`)
	expect(t, n, 200, name, "PATCH", table, fmt.Sprintf(`{"table": %q, "merging_paused": true}`, name))
	expect(t, n, 404, "REFUSAL_CODE_NOT_FOUND", "GET", "/v1/tables/absent/files", "")
	expect(t, n, 404, "no table", "DELETE", table, "")

	expect(t, n, 200, name, "DELETE", table+"?id="+strings.Split(lease.Prefix, "/")[2], "")
	n.Await(t, "the collector", func(s *tampv1.NodeStatus) bool { return s.Shards[0].Files+s.Shards[0].GarbageFiles == 0 })
}

func TestAPageOfAnotherOriginCanDoNothing(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	const spec = `{"name": "t", "format": "f"}`
	for _, headers := range [][]string{
		{"Origin", "https://page.example"},
		{"Origin", "null"},
		{"Origin", "http://127.0.0.1:1"},
		{"Sec-Fetch-Site", "cross-site"},
		{"Sec-Fetch-Site", "same-site"},
		// A name that was pointed at loopback.
		{"Host", "page.example", "Origin", "http://page.example", "Sec-Fetch-Site", "same-origin"},
		{"Host", "localhost.page.example"},
	} {
		expect(t, n, 403, "", "POST", "/v1/tables", spec, headers...)
		expect(t, n, 403, "", "OPTIONS", "/v1/tables", "", headers...)
		expect(t, n, 403, "", "GET", "/debug/pprof/heap", "", headers...)
		expect(t, n, 403, "", "GET", "/v1/tables", "", append(headers, "Sec-Fetch-Mode", "navigate", "Sec-Fetch-Dest", "document")...)
		expect(t, n, 403, "", "GET", "/", "", append(headers, "Sec-Fetch-Mode", "navigate", "Sec-Fetch-Dest", "iframe")...)
	}
	for _, form := range []string{"text/plain", "application/x-www-form-urlencoded", "text/plain; application/json", ""} {
		expect(t, n, 415, "application/json", "POST", "/v1/tables", spec, "Content-Type", form)
	}
	expect(t, n, 404, "", "GET", "/v1/tables/t", "", "Host", "localhost:1")
	expect(t, n, 200, "", "POST", "/v1/tables", spec, "Origin", "http://"+n.Address, "Sec-Fetch-Site", "same-origin")
}

func TestEveryPlainCallHasARoute(t *testing.T) {
	openAPI, err := os.ReadFile("../../docs/api.swagger.json")
	if err != nil {
		t.Fatal(err)
	}
	methods := tampv1.File_proto_tamp_v1_tamp_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		if m := methods.Get(i); !m.IsStreamingClient() && !strings.Contains(string(openAPI), fmt.Sprintf(`"operationId": %q`, m.Name())) {
			t.Errorf("%s has no HTTP route: add one to internal/server/gateway/routes.yaml and run go generate", m.Name())
		}
	}
}
