package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestNoPartOfAnHTTPRequestIsIgnored(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	const table = "/v1/tables/t"
	run := func(path string) string {
		return `{"id": 64, "runs": [{"files": [{"path": "` + path + `", "bytes": 1, "rows": 1}]}]}`
	}
	expect(t, n, 200, `"64"`, "POST", "/v1/tables", `{"name": "t", "format": "f"}`)
	expect(t, n, 200, "", "POST", table+"/imports", run("old/a"))
	before, err := n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t"})
	if err != nil {
		t.Fatal(err)
	}
	alter := func(fields string) string {
		return fmt.Sprintf(`{"id": 64, "revision": %d, %s}`, before.Table.Revision, fields)
	}
	for _, r := range []struct{ method, path, body, want string }{
		{"POST", table + "/imports?dry_run=true", run("old/b"), "dry_run"},
		{"POST", table + "/imports", run("old/b") + `, "dry_run": true}`, "one JSON value"},
		{"PATCH", table + "?dry_run=true", alter(`"remove": {"path": "old/a"}`), "dry_run"},
		{"PATCH", table, alter(`"drop": {"max_window": null}`), "all"},
		{"PATCH", table, alter(`"drop": {"max_window": 5, "all": true}`), "all"},
		{"DELETE", table + "?id=64&dry_run=true", "", "dry_run"},
		{"DELETE", table + "?id=64&x;dry_run=true", "", "semicolon"},
		{"DELETE", table + "?id=64&table=other", "", "table"},
		{"DELETE", table + "?id=64", `{"if_empty": true}`, "no body"},
		{"DELETE", table + "?id=64&if_empty=true", "", "no longer empty"},
		{"DELETE", table + "/jobs/1?dry_run=true", "", "dry_run"},
		{"GET", table + "/files", `{"partition": "p"}`, "no body"},
	} {
		expect(t, n, 400, r.want, r.method, r.path, r.body)
		expect(t, n, 200, `"runs":"1"`, "GET", table, "")
	}
	expect(t, n, 503, "OTHER_CLUSTER", "DELETE", table+"?id=64", "", "Tamp-Cluster", "00000000000000ab")
	expect(t, n, 200, `"runs":"0"`, "PATCH", table, alter(`"drop": {"all": true}`))
	expect(t, n, 200, "", "DELETE", table+"?id=64&if_empty=true", "")
}

func TestIdleConnectionsMakeWayForNewOnes(t *testing.T) {
	const limit = 8
	n := servertest.Run(t, server.Config{MaxConnections: limit})
	served := func(conn net.Conn) bool {
		_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		_, err := conn.Read(make([]byte, 4096))
		return err == nil
	}
	var accepted []net.Conn
	for deadline := time.Now().Add(time.Minute); len(accepted) <= limit; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", n.Address)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("after %d connections: %v", len(accepted), err)
		}
		defer conn.Close()
		if served(conn) {
			accepted = append(accepted, conn)
		}
	}
	if served(accepted[0]) {
		t.Error("the node is over its limit, and has kept the connection that was idle longest")
	}
}

func TestANodeThatIsShortOfMemoryRefusesGrowthAndServesTheRest(t *testing.T) {
	n := servertest.Run(t, server.Config{Node: node.Config{MemoryBytes: 2}})
	n.TampClient = servertest.Dial(t, n.Address)
	genesis := &tampv1.Genesis{ClusterId: 1, Shards: 1, Replicas: 1, Members: []*tampv1.Member{{Id: 1, Name: "n1", Address: n.Address}}}
	if _, err := n.Init(t.Context(), &tampv1.InitRequest{Genesis: genesis, Id: 1}); err != nil {
		t.Fatal(err)
	}
	n.Await(t, "throttling", func(s *tampv1.NodeStatus) bool {
		return s.Ready && strings.Contains(s.Shards[0].Throttled, "short of memory")
	})
	expect(t, n, 429, "n1 is short of memory", "POST", "/v1/tables", `{"name": "t", "format": "f"}`)
	expect(t, n, 200, "Memory or disk runs short", "GET", "/v1/overview", "")
	expect(t, n, 200, "lease_ms", "PATCH", "/v1/settings", `{"lease_ms": 5000}`)
}

func TestEveryAnswerOverHTTP10StatesItsLength(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	expect(t, n, 200, "", "POST", "/v1/tables", `{"name": "t", "format": "f"}`)
	expect(t, n, 200, "", "POST", "/v1/tables/t/imports", `{"id": 64, "runs": [{"files": [{"path": "old/a", "bytes": 1, "rows": 1}]}]}`)
	for path, want := range map[string]string{
		"/v1/tables/t/files": "old/a", "/v1/tables": `"name":"t"`, "/v1/unneeded": "", "/v1/overview": "members", "/metrics": "tamp_",
	} {
		conn, err := net.Dial("tcp", n.Address)
		check(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nHost: localhost\r\n\r\n", path)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if err != nil || resp.StatusCode != http.StatusOK || resp.ContentLength != int64(len(body)) || !strings.Contains(string(body), want) {
			t.Errorf("%s: status %d, length %d, %v: %.200s", path, resp.StatusCode, resp.ContentLength, err, body)
		}
	}
}
