//go:build kubernetes

package kube

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// load puts one new row after another. Every put must succeed.
type load struct {
	release
	acknowledged atomic.Int64
	stop         func()
}

func (r release) startLoad() *load {
	r.tamp("table", "create", "events", "--fan-in", "2")
	var stopped atomic.Bool
	var writing sync.WaitGroup
	l := &load{release: r, stop: func() { stopped.Store(true); writing.Wait() }}
	writing.Go(func() {
		for ; !stopped.Load(); l.acknowledged.Add(1) {
			put := r.command(entrypoint, "put", "events")
			put.Stdin = strings.NewReader(fmt.Sprintf(`{"key": "row-%d.", "value": "v"}`, l.acknowledged.Load()))
			if _, err := output(put); err != nil {
				if r.t.Context().Err() == nil {
					r.t.Error(err)
				}
				return
			}
		}
	})
	r.t.Cleanup(l.stop)
	return l
}

func (l *load) awaitProgress() {
	l.t.Helper()
	before := l.acknowledged.Load()
	eventually(l.t, "more commits", func() bool { return l.acknowledged.Load() > before+3 })
}

func (l *load) checkRows() {
	l.t.Helper()
	rows := l.tamp("scan", "events")
	for i := range l.acknowledged.Load() {
		if n := strings.Count(rows, fmt.Sprintf("row-%d.", i)); n != 1 {
			l.t.Fatalf("row %d of %d is there %d times", i, l.acknowledged.Load(), n)
		}
	}
}

func (r release) mustRefuseAnotherCluster(flags ...string) {
	r.t.Helper()
	r.helm("install", append(flags, "--set=workers.replicas=0")...)
	eventually(r.t, "init to be refused", func() bool { return r.logged("tamp-init-*", "the root is in use") > 0 })
	r.signIn("root")
	if _, err := output(r.command(entrypoint, "table", "list")); strings.Count(fmt.Sprint(err), "in no cluster") != 3 {
		r.t.Fatalf("not all of the nodes are empty: %v", err)
	}
}

// forward stands in for "kubectl port-forward", to a machine on which the members' names mean nothing.
func (r release) forward(to pod) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:7400")
	check(r.t, err)
	r.t.Cleanup(func() { _ = listener.Close() })
	pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); _ = to.Close() }
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to.Status.PodIP+":7400"); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return "localhost:7400"
}

// makeOwnKeys runs the manual's commands.
func (r release) makeOwnKeys() {
	manual, err := os.ReadFile("../../../deploy/helm/README.md")
	check(r.t, err)
	commands := regexp.MustCompile(`(?s)tamp secure keys.*?\ndone`).FindString(string(manual))
	commands = strings.NewReplacer("NAMESPACE", r.namespace, "kubectl", "kubectl -n "+r.namespace).Replace(commands)
	check(r.t, shell(`cd "$1"; PATH=$2/tools:$PATH; `+commands, r.t.TempDir(), workDir))
}

// reportWantedSlots stands in for Prometheus and its adapter.
func (r release) reportWantedSlots(slots int) {
	const group = "external.metrics.k8s.io"
	adapter := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch req.URL.Path {
		case "/apis/" + group + "/v1beta1":
			fmt.Fprintf(w, `{"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": "%s/v1beta1", "resources": [{"name": "tamp_wanted_slots", "namespaced": true, "kind": "ExternalMetricValueList", "verbs": ["get"]}]}`, group)
		case "/apis/" + group + "/v1beta1/namespaces/" + r.namespace + "/tamp_wanted_slots":
			fmt.Fprintf(w, `{"kind": "ExternalMetricValueList", "apiVersion": "%s/v1beta1", "items": [{"value": "%d"}]}`, group, slots)
		default:
			http.NotFound(w, req)
		}
	}))
	r.t.Cleanup(adapter.Close)
	r.create("/api/v1/namespaces/default/services", `{metadata: {name: adapter}, spec: {type: ExternalName, externalName: localhost}}`)
	r.create("/apis/apiregistration.k8s.io/v1/apiservices", fmt.Sprintf(`{metadata: {name: v1beta1.%[1]s}, spec: {group: %[1]s, version: v1beta1, insecureSkipTLSVerify: true,
		groupPriorityMinimum: 100, versionPriority: 100, service: {namespace: default, name: adapter, port: %d}}}`, group, adapter.Listener.Addr().(*net.TCPAddr).Port))
}

func TestTheChartThroughAClustersLife(t *testing.T) {
	r := newRelease(startCluster(t), "first")
	r.helm("install", "--wait", "--wait-for-jobs")
	r.signIn("metrics")
	status := r.tamp("status", "--cluster=tamp.first.svc.cluster.local:7400")
	for _, zone := range zones {
		if !strings.Contains(status, "zone-"+zone) {
			t.Fatalf("no member is in zone %s:\n%s", zone, status)
		}
	}
	r.signIn("root")
	check(t, shell(`cd "$1"; export TAMP_CLUSTER=$3 TAMP_CA=ca.crt TAMP_CREDENTIAL=credential; "$2" status; "$2" credential create alice --role admin --out alice`,
		r.operator.dir, filepath.Join(workDir, "tools/tamp"), r.forward(r.pods("coordinator")[0])))
	load := r.startLoad()

	t.Log("An upgrade renews the certificate and the workers' credential, and restarts no coordinator.")
	r.helm("upgrade", "--wait", "--wait-for-jobs", "--set=keys.workerCredential=second,iceberg.replicas=1,iceberg.storeSecret=store")
	eventually(t, "the new certificate", func() bool { return r.logged("tamp-?", "loaded new secrets") == 3 })
	if starts := r.logged("tamp-?", `"listening"`); starts != 3 {
		t.Fatalf("the coordinators have started %d times", starts)
	}

	r.awaitReady("iceberg", 1)

	t.Log("Every pod is recreated.")
	r.recreateAll()
	r.tamp("credential", "revoke", "workers")
	load.awaitProgress()

	t.Log("A zone is lost. The budget protects the other pods, but one is deleted anyway.")
	members := r.pods("coordinator")
	r.dark.Store(members[0].Spec.NodeName)
	r.awaitReady("coordinator", 2)
	load.awaitProgress()
	eventually(t, "an eviction to be refused", func() bool {
		err := r.call(http.MethodPost, members[1].self()+"/eviction?dryRun=All", `{apiVersion: policy/v1, kind: Eviction, metadata: {name: tamp-2}}`, nil)
		return strings.Contains(fmt.Sprint(err), "disruption budget")
	})
	check(t, r.call(http.MethodDelete, members[1].self(), "", nil))
	r.awaitSuccessors(members[1])
	r.awaitReady("coordinator", 2)
	load.awaitProgress()
	r.dark.Store("")
	r.awaitReady("coordinator", 3)

	t.Log("A member loses its disk.")
	r.run("kubectl", "delete", "--wait=false", "pvc/data-tamp-3", "pod/tamp-3")
	r.awaitSuccessors(members[2])
	r.awaitReady("coordinator", 3)
	load.awaitProgress()
	load.stop()
	eventually(t, fmt.Sprint("the workers to merge ", load.acknowledged.Load(), " files"), func() bool { return strings.Count(r.tamp("files", "events"), ".sst") <= 10 })
	load.checkRows()

	t.Log("No install makes a second cluster: not beside it, not on its disks, and not once they are gone.")
	second := newRelease(r.kubelet, "second")
	second.makeOwnKeys()
	second.mustRefuseAnotherCluster("--set=keys.generate=false")
	r.uninstall()
	r.helm("install", "--wait", "--wait-for-jobs", "--set=keys.workerCredential=second,workers.autoscaling.enabled=true")
	load.checkRows()
	r.reportWantedSlots(4 * 6)
	r.awaitReady("worker", 4)
	r.uninstall()
	r.run("kubectl", "delete", "pvc", "--all")
	r.mustRefuseAnotherCluster()

	t.Log("A restore brings it back.")
	r.uninstall()
	r.helm("install", "--wait", "--wait-for-jobs", "--set=keys.workerCredential=second,init.restore=latest,init.args={--accept-data-loss,--old-credentials=keep}")
	load.checkRows()
}
