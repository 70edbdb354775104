//go:build kubernetes

package kube

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	errDeleted   = errors.New("the pod was deleted")
	errPowerLoss = errors.New("the pod's machine lost power")
)

// pod has the fields of a Pod that the stand-in for the kubelet heeds.
type pod struct {
	Metadata struct {
		Name, Namespace, UID, DeletionTimestamp string
		Labels                                  map[string]string
	}
	Spec struct {
		NodeName, RestartPolicy       string
		TerminationGracePeriodSeconds int
		SecurityContext               struct{ RunAsUser, FSGroup int }
		InitContainers, Containers    []container
		Volumes                       []volume
	}
	Status struct {
		Phase, PodIP string
		Conditions   []struct{ Type, Status string }
	}
}

type container struct {
	Name string
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	VolumeMounts []struct {
		Name, MountPath string
		ReadOnly        bool
	}
	StartupProbe, LivenessProbe, ReadinessProbe *probe
}

type volume struct {
	Name                  string
	EmptyDir              struct{ Medium string }
	PersistentVolumeClaim *struct{ ClaimName string }
	Secret                *struct {
		SecretName  string
		DefaultMode os.FileMode
	}
}

type probe struct {
	HTTPGet struct {
		Scheme, Path string
		Port         int
	}
}

// A kubelet checks no certificate either.
var prober = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}

func (p *probe) passes(ctx context.Context, ip string) bool {
	if p == nil {
		return true
	}
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(p.HTTPGet.Scheme, "://", ip, ":", p.HTTPGet.Port, p.HTTPGet.Path), nil)
	resp, err := prober.Do(req)
	return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
}

func (p pod) path(kind, name string) string {
	return "/api/v1/namespaces/" + p.Metadata.Namespace + "/" + kind + "/" + name
}

func (p pod) self() string { return p.path("pods", p.Metadata.Name) }

func (p pod) isReady() bool {
	for _, c := range p.Status.Conditions {
		if c.Type == "Ready" {
			return c.Status == "True" && p.Metadata.DeletionTimestamp == ""
		}
	}
	return false
}

// runningPod is one life of a pod.
type runningPod struct {
	pod
	api *controlPlane
	box *sandbox
}

// report keeps trying, since the API server may be starved.
func (r runningPod) report(phase string, ready bool) {
	status := fmt.Sprintf(`{"metadata": {"uid": %q}, "status": {"phase": %q, "podIP": %[3]q, "podIPs": [{"ip": %[3]q}], "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`,
		r.Metadata.UID, phase, r.box.ip, map[bool]string{true: "True", false: "False"}[ready], time.Now().Format(time.RFC3339))
	for range 10 {
		if r.api.call(http.MethodPatch, r.self()+"/status", status, nil) == nil || !pause(r.api.t.Context(), 200*time.Millisecond) {
			return
		}
	}
}

func (r runningPod) run(ctx context.Context) error {
	r.report("Running", false)
	for _, c := range r.Spec.InitContainers {
		if err := r.runContainer(ctx, c); err != nil {
			return err
		}
	}
	var containers errgroup.Group
	for _, c := range r.Spec.Containers {
		containers.Go(func() error { return r.runContainer(ctx, c) })
	}
	return containers.Wait()
}

func (r runningPod) runContainer(ctx context.Context, c container) error {
	mounts, err := r.mounts(c)
	if err != nil {
		return err
	}
	log, err := r.api.log(r.Metadata.Namespace + "." + r.Metadata.Name)
	if err != nil {
		return err
	}
	defer log.Close()
	env, args := r.commandLine(c)
	cmd := r.box.command(ctx, fmt.Sprint(r.Spec.SecurityContext.RunAsUser, ":", r.Spec.SecurityContext.FSGroup), mounts, env, args)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = log, log, time.Duration(r.Spec.TerminationGracePeriodSeconds)*time.Second
	cmd.Cancel = func() error {
		if errors.Is(context.Cause(ctx), errDeleted) {
			return cmd.Process.Signal(syscall.SIGTERM)
		}
		r.box.unplug()
		return cmd.Process.Kill()
	}
	if r.Spec.RestartPolicy == "Always" {
		tending, stop := context.WithCancel(ctx)
		tended := make(chan struct{})
		go func() { r.tend(tending, c); close(tended) }()
		defer func() { stop(); <-tended }()
	}
	if err := cmd.Run(); cmd.ProcessState == nil || !cmd.ProcessState.Success() {
		return err
	}
	return nil
}

// tend probes a container, and keeps its Secrets current.
func (r runningPod) tend(ctx context.Context, c container) {
	for was := false; pause(ctx, time.Second); {
		_, _ = r.mounts(c) // The next turn tries again.
		if ready := c.StartupProbe.passes(ctx, r.box.ip) && c.LivenessProbe.passes(ctx, r.box.ip) && c.ReadinessProbe.passes(ctx, r.box.ip); ready != was {
			r.report("Running", ready)
			was = ready
		}
	}
}

func (r runningPod) commandLine(c container) (env, args []string) {
	fields := map[string]string{"metadata.name": r.Metadata.Name}
	for label, value := range r.Metadata.Labels {
		fields["metadata.labels['"+label+"']"] = value
	}
	references := []string{"$$", "$"}
	for _, v := range c.Env {
		value := cmp.Or(v.Value, fields[v.ValueFrom.FieldRef.FieldPath])
		env, references = append(env, v.Name+"="+value), append(references, "$("+v.Name+")", value)
	}
	args = []string{entrypoint}
	for _, arg := range c.Args {
		args = append(args, strings.NewReplacer(references...).Replace(arg))
	}
	return env, args
}

func (r runningPod) mounts(c container) (mounts []mount, _ error) {
	for _, m := range c.VolumeMounts {
		for _, v := range r.Spec.Volumes {
			if v.Name == m.Name {
				dir, err := r.fill(filepath.Join(r.box.dir, c.Name+"."+v.Name), v)
				if err != nil {
					return nil, err
				}
				mounts = append(mounts, mount{dir, m.MountPath, m.ReadOnly})
			}
		}
	}
	return mounts, nil
}

// fill returns a volume's folder, which is dir unless it outlasts the pod. Root owns it, and the pod's group may use it.
func (r runningPod) fill(dir string, v volume) (_ string, err error) {
	if v.EmptyDir.Medium == "Memory" {
		return inMemory, nil
	}
	var source struct {
		Metadata struct{ UID string }
		Data     map[string][]byte
	}
	if v.PersistentVolumeClaim != nil {
		err = r.api.call(http.MethodGet, r.path("persistentvolumeclaims", v.PersistentVolumeClaim.ClaimName), "", &source)
		dir = filepath.Join(r.api.dir, source.Metadata.UID)
	} else if v.Secret != nil {
		err = r.api.call(http.MethodGet, r.path("secrets", v.Secret.SecretName), "", &source)
	}
	if err != nil {
		return "", err
	}
	group := r.Spec.SecurityContext.FSGroup
	err = errors.Join(os.MkdirAll(dir, 0o700), os.Chown(dir, 0, group), os.Chmod(dir, 0o770))
	for name, data := range source.Data {
		fresh := filepath.Join(dir, ".new")
		err = errors.Join(err, os.WriteFile(fresh, data, v.Secret.DefaultMode), os.Chown(fresh, 0, group), os.Rename(fresh, filepath.Join(dir, name)))
	}
	return dir, err
}
