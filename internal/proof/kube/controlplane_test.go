//go:build kubernetes

package kube

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/access"
)

const apiServer = "https://127.0.0.1:6443"

var zones = []string{"a", "b", "c"}

// controlPlane is etcd, the API server, the controllers and the scheduler, with one node in each zone.
type controlPlane struct {
	t          *testing.T
	dir, token string
	keys       access.Folder
	http       *http.Client
}

func startControlPlane(t *testing.T) *controlPlane {
	c := &controlPlane{t: t, dir: t.TempDir(), token: rand.Text(), keys: access.Folder(t.TempDir())}
	check(t, c.keys.Generate([]string{"127.0.0.1"}, nil))
	roots, err := secret.ReadPool(c.keys.CA())
	check(t, err)
	c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}, Timeout: time.Minute}
	tokens, config := filepath.Join(c.dir, "tokens"), filepath.Join(c.dir, "kubeconfig")
	check(t, os.WriteFile(tokens, []byte(c.token+",admin,admin,system:masters\n"), 0o600))
	check(t, os.WriteFile(config, fmt.Appendf(nil, `{apiVersion: v1, kind: Config, current-context: c,
		contexts: [{name: c, context: {cluster: c, user: c}}], users: [{name: c, user: {token: %q}}],
		clusters: [{name: c, cluster: {server: %q, certificate-authority: %q}}]}`, c.token, apiServer, c.keys.CA()), 0o600))
	t.Setenv("KUBECONFIG", config)
	t.Setenv("HOME", c.dir)
	t.Cleanup(c.showLogs)

	cert, key := filepath.Join(c.keys.Node(), access.CertFile), filepath.Join(c.keys.Node(), access.KeyFile)
	c.daemon("etcd", "--data-dir", filepath.Join(c.dir, "etcd"), "--unsafe-no-fsync")
	c.daemon("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address=127.0.0.1", "--advertise-address="+hostIP,
		"--tls-cert-file="+cert, "--tls-private-key-file="+key, "--token-auth-file="+tokens, "--service-cluster-ip-range=10.78.0.0/24",
		"--service-account-issuer=test", "--service-account-key-file="+cert, "--service-account-signing-key-file="+key,
		"--disable-admission-plugins=TaintNodesByCondition", "--feature-gates=PodTopologyLabelsAdmission=true")
	eventually(t, "the API server", func() bool { return c.call(http.MethodGet, "/readyz", "", nil) == nil })
	alone := []string{"--kubeconfig=" + config, "--leader-elect=false", "--secure-port=0"}
	c.daemon("kube-scheduler", alone...)
	c.daemon("kube-controller-manager", append(alone, "--controllers=*,-node-lifecycle-controller", "--horizontal-pod-autoscaler-sync-period=1s")...)

	c.create("/apis/storage.k8s.io/v1/storageclasses", `{metadata: {name: local, annotations: {storageclass.kubernetes.io/is-default-class: "true"}},
		provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer}`)
	for _, zone := range zones {
		c.create("/api/v1/nodes", fmt.Sprintf(`{metadata: {name: %[1]s, labels: {kubernetes.io/hostname: %[1]s, topology.kubernetes.io/zone: zone-%[1]s}},
			status: {capacity: {cpu: 64, memory: 256Gi, pods: 100}, conditions: [{type: Ready, status: "True"}]}}`, zone))
		for range 4 {
			c.create("/api/v1/persistentvolumes", fmt.Sprintf(`{metadata: {generateName: %[1]s-}, spec: {storageClassName: local, capacity: {storage: 1Ti},
				accessModes: [ReadWriteOnce], local: {path: /unused},
				nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [%[1]s]}]}]}}}}`, zone))
		}
	}
	return c
}

func (c *controlPlane) log(name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(c.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func (c *controlPlane) showLogs() {
	paths, _ := filepath.Glob(filepath.Join(c.dir, "*.log"))
	for _, path := range paths {
		if text, _ := os.ReadFile(path); c.t.Failed() {
			c.t.Logf("the end of %s:\n%s", filepath.Base(path), text[max(0, len(text)-1500):])
		}
	}
}

func (c *controlPlane) daemon(program string, args ...string) {
	log, err := c.log(filepath.Base(program))
	check(c.t, err)
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	check(c.t, cmd.Start())
	c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

// call takes YAML for a POST, and JSON for a PATCH.
func (c *controlPlane) call(method, path, body string, answer any) error {
	req, err := http.NewRequestWithContext(c.t.Context(), method, apiServer+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	req.Header.Set("Content-Type", map[string]string{http.MethodPost: "application/yaml", http.MethodPatch: "application/merge-patch+json"}[method])
	resp, err := c.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if resp.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s", method, path, text)
	}
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

func (c *controlPlane) create(path, object string) {
	c.t.Helper()
	check(c.t, c.call(http.MethodPost, path, object, nil))
}
