//go:build iceberg

package engines

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/fakes/proxy"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/servertest"
)

// startProxied returns the address of a catalog that reaches a member with no replica through a proxy.
// There, /fault/N chooses that proxy's fault, and says how many there are. /repeat sends its late copies.
func startProxied(t *testing.T, cluster *local.Cluster) string {
	t.Helper()
	trusting := &tls.Config{RootCAs: must(secret.ReadPool(cluster.Admin.CA))(t)}
	behind := proxy.Start(t, cluster.Nodes[len(cluster.Nodes)-1].Address, trusting, must(secret.Read(cluster.Admin.Credential))(t))
	address, faults, mux := servertest.HoldPort(t), proxy.Faults(), http.NewServeMux()
	must(cluster.Spawn("proxied", "iceberg", "--cluster", behind.Address, "--listen", address))(t)
	mux.Handle("/", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: address})
		r.Out.Header.Del("Authorization")
	}})
	mux.HandleFunc("/fault/{n}", func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.Atoi(r.PathValue("n"))
		behind.Answer(faults[n/2], n%2 == 1)
		behind.LosesVerdict.Store(true)
		fmt.Fprint(w, 2*len(faults))
	})
	mux.HandleFunc("/repeat", func(http.ResponseWriter, *http.Request) {
		behind.Answer(nil, false)
		behind.RepeatAll()
	})
	front := httptest.NewServer(mux)
	t.Cleanup(front.Close)
	return front.URL
}
