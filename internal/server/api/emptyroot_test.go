package api_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The store passes the check that every init makes, and then refuses to list the root.
func TestNoClusterIsMadeInAStoreThatCannotShowThatItsRootIsEmpty(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	store := storetest.Start(t).Store
	toStore := httputil.NewSingleHostReverseProxy(must(url.Parse(store.Endpoint))(t))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("prefix") == "tamp/" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		toStore.ServeHTTP(w, r)
	}))
	defer front.Close()
	n := servertest.StartNode(t)
	genesis := &tampv1.Genesis{
		ClusterId: 1, Incarnation: 1, Shards: 1, Replicas: 1, Level: wire.ReleaseLevel,
		Members:  []*tampv1.Member{{Id: 1, Name: "n1", Address: n.Address}},
		Settings: &tampv1.Settings{Store: &tampv1.Store{Endpoint: front.URL, Region: store.Region, Bucket: store.Bucket}},
	}
	_, err := n.Init(t.Context(), &tampv1.InitRequest{Genesis: genesis, Id: 1, EmptyRoot: true})
	if err == nil || !strings.Contains(err.Error(), "cannot show that the root is empty") {
		t.Errorf("Init gives %v", err)
	}
	if made := must(n.Status(t.Context(), &tampv1.StatusRequest{}))(t).GetGenesis(); made != nil {
		t.Errorf("the node is in the cluster %v", made)
	}
}
