package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// A coordinator must be told a profile's length beforehand, so the timed part is covered in pieces this long.
const profileSeconds = 3

// startProfiles profiles the lab and every coordinator, if asked to. Only the first timed part is profiled.
func (b *bench) startProfiles(ctx context.Context) (stop func() error, err error) {
	dir := b.profile
	b.profile = ""
	if dir == "" {
		return func() error { return nil }, nil
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	own, err := os.Create(filepath.Join(dir, "lab.pprof"))
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(own); err != nil {
		return nil, errors.Join(err, own.Close())
	}
	var stopped atomic.Bool
	var nodes errgroup.Group
	for node, address := range b.cluster.addresses {
		nodes.Go(func() error {
			for piece := 0; !stopped.Load(); piece++ {
				profile, err := b.cluster.fetchProfile(ctx, address, fmt.Sprint("profile?seconds=", profileSeconds))
				if err != nil {
					// The node may be down on purpose, and the run's figures are still good.
					b.sayf("n%d is profiled no further: %v", node+1, err)
					return nil
				}
				if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("n%d-%03d.pprof", node+1, piece)), profile, 0o600); err != nil {
					return err
				}
			}
			allocs, err := b.cluster.fetchProfile(ctx, address, "allocs")
			if err != nil {
				b.sayf("n%d gave no profile of its allocations: %v", node+1, err)
				return nil
			}
			return os.WriteFile(filepath.Join(dir, fmt.Sprintf("allocs-n%d.pprof", node+1)), allocs, 0o600)
		})
	}
	return func() error {
		pprof.StopCPUProfile()
		stopped.Store(true)
		return errors.Join(own.Close(), nodes.Wait())
	}, nil
}

func (c *cluster) fetchProfile(ctx context.Context, address, which string) ([]byte, error) {
	// A transport of its own uses no proxy, and leaves no connection behind.
	scheme, transport := "http://", http.RoundTripper(&http.Transport{DisableKeepAlives: true})
	if credential, err := c.login.Load(); err != nil {
		return nil, err
	} else if credential != nil {
		scheme, transport = "https://", credential
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+address+"/debug/pprof/"+which, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}
