package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// duringPut returns a cluster with the table "t", and runs some commands while the first sstable is being uploaded.
func duringPut(t *testing.T, commands func(endpoint string) [][]string) importRig {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	store := storetest.Start(t).Store
	target, err := url.Parse(store.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	r, proxy := importRig{T: t}, httputil.NewSingleHostReverseProxy(target)
	started := make(chan struct{})
	interfere := sync.OnceFunc(func() {
		<-started
		for _, args := range commands(store.Endpoint) {
			if _, err := r.run("", args...); err != nil {
				t.Error(err)
			}
		}
	})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Method == http.MethodPut && path.Ext(req.URL.Path) == ".sst" {
			interfere()
		}
		proxy.ServeHTTP(w, req)
	}))
	t.Cleanup(front.Close)
	behind := proto.CloneOf(store)
	behind.Endpoint = front.URL
	r.address = servertest.Start(t, 1, 1, 1, &tampv1.Settings{Store: behind})[0].Address
	close(started)
	r.expect("", "", "table", "create", "t")
	return r
}

const twoRows = `{"key": "b", "value": "2"}` + "\n" + `{"key": "a", "value": "1"}` + "\n"

func TestAPutFollowsAMoveOfTheStore(t *testing.T) {
	r := duringPut(t, func(endpoint string) [][]string { return [][]string{{"config", "set", "--store-endpoint", endpoint}} })
	r.expect("Committed 2 rows", twoRows, "put", "t")
	r.expect(`{"key":"a","value":"1"}`+"\n"+`{"key":"b","value":"2"}`, "", "scan", "t", "--json")
}

func TestALatePutGoesToNoNewTableOfThatName(t *testing.T) {
	r := duringPut(t, func(string) [][]string { return [][]string{{"table", "drop", "t", "--yes"}, {"table", "create", "t"}} })
	r.expect(`nothing was added: table "t" was dropped`, twoRows, "put", "t")
}
