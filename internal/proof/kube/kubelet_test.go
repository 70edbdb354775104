//go:build kubernetes

package kube

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// kubelet stands in for the kubelets of all nodes, and for the cluster's names. It restarts no container: a server that ends by itself fails the test.
type kubelet struct {
	*controlPlane
	// dark names the node that has no power, if any.
	dark  atomic.Value
	lives sync.WaitGroup
}

func startKubelet(api *controlPlane) *kubelet {
	k := &kubelet{controlPlane: api}
	check(k.t, os.WriteFile(hostsFile(), nil, 0o644))
	k.lives.Go(func() {
		begun := map[string]context.CancelCauseFunc{}
		for pause(k.t.Context(), 250*time.Millisecond) {
			k.syncPods(begun)
			k.publishNames()
		}
	})
	k.t.Cleanup(k.lives.Wait)
	return k
}

func (k *kubelet) syncPods(begun map[string]context.CancelCauseFunc) {
	var pods struct{ Items []pod }
	_ = k.call(http.MethodGet, "/api/v1/pods", "", &pods) // The next turn tries again.
	for _, p := range pods.Items {
		switch end, over := begun[p.Metadata.UID], p.Status.Phase == "Succeeded" || p.Status.Phase == "Failed"; {
		case p.Spec.NodeName == "":
		case k.dark.Load() == p.Spec.NodeName:
			if end != nil {
				end(errPowerLoss)
				delete(begun, p.Metadata.UID)
			}
		case p.Metadata.DeletionTimestamp != "" && (end == nil || over):
			_ = k.call(http.MethodDelete, p.self(), fmt.Sprintf(`{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, p.Metadata.UID), nil)
		case p.Metadata.DeletionTimestamp != "":
			end(errDeleted)
		case end == nil && !over:
			ctx, end := context.WithCancelCause(k.t.Context())
			begun[p.Metadata.UID] = end
			k.lives.Go(func() { k.live(ctx, p) })
		}
	}
}

func (k *kubelet) live(ctx context.Context, p pod) {
	box, err := newSandbox()
	defer box.close()
	if err != nil {
		k.t.Error(err)
		return
	}
	r := runningPod{p, k.controlPlane, box}
	err = r.run(ctx)
	// A signal may come before the program can catch it.
	unclean := err != nil && errors.Is(context.Cause(ctx), errDeleted) && !errors.Is(err, context.Canceled) && err.Error() != "signal: terminated"
	if p.Spec.RestartPolicy == "Always" && (ctx.Err() == nil || unclean) {
		k.t.Errorf("%s ended by itself, or did not stop cleanly: %v", p.Metadata.Name, err)
	}
	switch {
	case errors.Is(context.Cause(ctx), errPowerLoss):
		r.report("Running", false)
	case err != nil:
		r.report("Failed", false)
	default:
		r.report("Succeeded", false)
	}
}

// publishNames gives a name to each endpoint that the real controller calls ready. Go's resolver sees a change up to 5 s late, as with a name server's cache.
func (k *kubelet) publishNames() {
	var all struct {
		Items []struct {
			Metadata struct {
				Namespace string
				Labels    map[string]string
			}
			Endpoints []struct {
				Addresses  []string
				Hostname   string
				Conditions struct{ Ready bool }
			}
		}
	}
	if k.call(http.MethodGet, "/apis/discovery.k8s.io/v1/endpointslices", "", &all) != nil {
		return
	}
	var hosts strings.Builder
	for _, slice := range all.Items {
		service := slice.Metadata.Labels["kubernetes.io/service-name"] + "." + slice.Metadata.Namespace + ".svc.cluster.local"
		for _, e := range slice.Endpoints {
			if e.Conditions.Ready {
				fmt.Fprintln(&hosts, e.Addresses[0], strings.TrimPrefix(e.Hostname+"."+service, "."))
			}
		}
	}
	// The file is mounted, so it is written in place, and padded so that it is never empty.
	if file, err := os.OpenFile(hostsFile(), os.O_WRONLY, 0); err == nil {
		fmt.Fprintf(file, "%-4095s\n", &hosts)
		_ = file.Close()
	}
}
