//go:build kubernetes

package kube

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	entrypoint = "/usr/bin/tamp"
	storeKey   = "kube-test"
)

// startCluster starts Kubernetes, and a store beside it.
func startCluster(t *testing.T) *kubelet {
	api := startControlPlane(t)
	t.Setenv("AWS_ACCESS_KEY_ID", storeKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storeKey)
	api.daemon(filepath.Join(workDir, "tools/tamp"), "store", "--data", filepath.Join(api.dir, "store"), "--listen", hostIP+":7403", "--insecure", "--no-sync")
	return startKubelet(api)
}

// A release is the chart in a namespace of its own, and an operator's pod.
type release struct {
	*kubelet
	namespace string
	operator  *sandbox
}

func newRelease(k *kubelet, namespace string) release {
	k.create("/api/v1/namespaces", fmt.Sprintf(`{metadata: {name: %s, labels: {pod-security.kubernetes.io/enforce: restricted}}}`, namespace))
	k.create("/api/v1/namespaces/"+namespace+"/secrets",
		fmt.Sprintf(`{metadata: {name: store}, stringData: {credentials: "[default]\naws_access_key_id = %[1]s\naws_secret_access_key = %[1]s\n"}}`, storeKey))
	operator, err := newSandbox()
	k.t.Cleanup(operator.close)
	check(k.t, err)
	return release{k, namespace, operator}
}

func (r release) run(program string, args ...string) {
	r.t.Helper()
	_, err := output(exec.CommandContext(r.t.Context(), program, append(args, "--namespace", r.namespace)...))
	check(r.t, err)
}

func (r release) helm(verb string, args ...string) {
	r.t.Helper()
	r.run("helm", append([]string{verb, "tamp", "../../../deploy/helm/tamp",
		"--set=image=tamp,store.endpoint=http://" + hostIP + ":7403,coordinators.storeSecret=store,workers.storeSecret=store,coordinators.minReadySeconds=5"}, args...)...)
}

func (r release) pods(component string) []pod {
	var pods struct{ Items []pod }
	check(r.t, r.call(http.MethodGet, "/api/v1/namespaces/"+r.namespace+"/pods?labelSelector=app.kubernetes.io/component="+component, "", &pods))
	return pods.Items
}

func (r release) awaitReady(component string, count int) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint(count, " ready ", component, "s"), func() bool {
		return len(slices.DeleteFunc(r.pods(component), func(p pod) bool { return !p.isReady() })) == count
	})
}

// logged counts a text in the logs of the pods whose names match.
func (r release) logged(pattern, text string) (count int) {
	paths, _ := filepath.Glob(filepath.Join(r.dir, r.namespace+"."+pattern+".log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		count += strings.Count(string(log), text)
	}
	return count
}

// signIn gives the operator one of the chart's credentials.
func (r release) signIn(use string) {
	var secret struct{ Data map[string][]byte }
	check(r.t, r.call(http.MethodGet, "/api/v1/namespaces/"+r.namespace+"/secrets/tamp-"+use, "", &secret))
	for name, data := range secret.Data {
		check(r.t, os.WriteFile(filepath.Join(r.operator.dir, name), data, 0o600))
	}
}

func (r release) addresses() string {
	return fmt.Sprintf("tamp-1.%[1]s,tamp-2.%[1]s,tamp-3.%[1]s", "tamp-members."+r.namespace+".svc.cluster.local:7400")
}

func (r release) command(args ...string) *exec.Cmd {
	mounts := []mount{{r.operator.dir, "/tmp", false}, {filepath.Join(workDir, "tools"), "/tools", true}}
	return r.operator.command(r.t.Context(), "0:0", mounts, []string{
		"TAMP_CLUSTER=" + r.addresses(), "TAMP_CREDENTIAL=/tmp/credential", "TAMP_CA=/tmp/ca.crt", "TAMP_TIMEOUT=" + patience.String(),
		"AWS_ACCESS_KEY_ID=" + storeKey, "AWS_SECRET_ACCESS_KEY=" + storeKey,
	}, args)
}

func (r release) tamp(args ...string) string {
	r.t.Helper()
	out, err := output(r.command(append([]string{entrypoint}, args...)...))
	check(r.t, err)
	return out
}

// recreateAll has the controllers replace every pod in turn.
func (r release) recreateAll() {
	r.t.Helper()
	old := slices.Concat(r.pods("coordinator"), r.pods("worker"))
	r.run("kubectl", "rollout", "restart", "statefulset/tamp", "deployment/tamp-worker")
	r.awaitSuccessors(old...)
	r.awaitReady("coordinator", 3)
	r.awaitReady("worker", 2)
}

func (r release) awaitSuccessors(old ...pod) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint(len(old), " pods to be replaced"), func() bool {
		return !slices.ContainsFunc(slices.Concat(r.pods("coordinator"), r.pods("worker")), func(p pod) bool {
			return slices.ContainsFunc(old, func(o pod) bool { return o.Metadata.UID == p.Metadata.UID })
		})
	})
}

func (r release) uninstall() {
	r.t.Helper()
	r.run("helm", "uninstall", "tamp")
	eventually(r.t, "the pods to go", func() bool { return len(r.pods("coordinator"))+len(r.pods("worker"))+len(r.pods("init")) == 0 })
}
