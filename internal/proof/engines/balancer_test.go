//go:build iceberg

package engines

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/secret"
)

// A balancer repeats each request, on two catalogs in turn, until one answers. It meets every commit with a fault.
type balancer struct {
	t        *testing.T
	cluster  *local.Cluster
	catalogs [2]*local.Process
	web      http.Client

	mu      sync.Mutex
	random  *rand.Rand
	commits int
}

func startBalancer(t *testing.T, cluster *local.Cluster) (url string) {
	t.Helper()
	b := &balancer{t: t, cluster: cluster, random: rand.New(rand.NewPCG(1, 1))}
	b.web.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(secret.ReadPool(cluster.Admin.CA))(t)}}
	for i := range b.catalogs {
		b.catalogs[i] = must(cluster.AddIceberg(t.Context()))(t)
	}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	return server.URL
}

func (b *balancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	send := func(to int) (status int, answer []byte) {
		request, _ := http.NewRequestWithContext(r.Context(), r.Method, "https://"+b.catalogs[to%2].Address+r.RequestURI, bytes.NewReader(body))
		request.Header = r.Header.Clone()
		response, err := b.web.Do(request)
		if err != nil {
			return http.StatusBadGateway, nil
		}
		defer response.Body.Close()
		if answer, err = io.ReadAll(response.Body); err != nil {
			return http.StatusBadGateway, nil
		}
		return response.StatusCode, answer
	}
	if bytes.Contains(body, []byte("add-snapshot")) {
		var faults sync.WaitGroup
		b.mu.Lock()
		defer b.mu.Unlock()
		defer faults.Wait()
		// The answer to this copy is lost, whenever it comes.
		faults.Go(func() { send(0) })
		time.Sleep(time.Duration(b.random.IntN(1<<b.random.IntN(8))) * time.Millisecond)
		b.strike(&faults)
	}
	for try := 1; r.Context().Err() == nil; try++ {
		if status, answer := send(try); status < http.StatusInternalServerError {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(status)
			_, _ = w.Write(answer)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (b *balancer) strike(faults *sync.WaitGroup) {
	var err error
	victim := b.catalogs[0]
	switch b.commits++; b.commits % 5 {
	case 0:
		faults.Wait()
		return
	case 1:
		return // The two copies race.
	case 2:
		if victim, err = b.cluster.Leader(b.t.Context(), 0); err != nil {
			b.t.Error(err)
			return
		}
	}
	victim.Kill()
	faults.Go(func() {
		if err := victim.Start(b.t.Context()); err != nil {
			b.t.Error(err)
		} else if err := b.cluster.WaitReady(b.t.Context()); err != nil {
			b.t.Error(err)
		}
	})
}
