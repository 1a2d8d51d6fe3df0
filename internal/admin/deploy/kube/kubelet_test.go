package kube_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/deploy/kube"
	"keyferry.example/keyferry/internal/host"
)

type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName                   string
		InitContainers, Containers []container
		Volumes                    []struct {
			Name                  string
			Secret                *struct{ SecretName string }
			PersistentVolumeClaim *struct{ ClaimName string }
		}
	}
	Status struct {
		Message    string
		Conditions []struct{ Type, Status string }
	}
}

type container struct {
	Image string
	Args  []string
	Env   []struct {
		Name, Value string
		ValueFrom   struct{ ResourceFieldRef struct{ Resource string } }
	}
	Resources struct{ Limits map[string]string }
	Ports     []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                                []struct{ Name, MountPath string }
	StartupProbe, LivenessProbe, ReadinessProbe probe
}

type probe struct{ HTTPGet struct{ Path, Port string } }

func (c *container) passes(p probe) bool {
	for _, port := range c.Ports {
		if port.Name != p.HTTPGet.Port {
			continue
		}
		response, err := http.Get(fmt.Sprintf("http://localhost:%d%s", port.ContainerPort, p.HTTPGet.Path))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	return false
}

// kubelet stands in for the real one. It runs each pod's containers as plain processes, with folders for volumes.
type kubelet struct {
	*plane
	program string
	// gate keeps pods from starting while it is locked.
	gate sync.RWMutex
}

const (
	tick        = 100 * time.Millisecond
	brokenImage = "keyferry:broken"
)

func (k *kubelet) pods() (pods []*pod) {
	var list struct{ Items []*pod }
	if err := k.call(http.MethodGet, podsPath, "", &list); err != nil {
		k.Error(err)
	}
	return list.Items
}

func (k *kubelet) serve(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	ends := map[string]context.CancelFunc{}
	for host.Sleep(ctx, host.OS{}, tick) == nil {
		for _, p := range k.pods() {
			if p.Spec.NodeName != "" && ends[p.Metadata.UID] == nil {
				life, end := context.WithCancel(ctx)
				ends[p.Metadata.UID] = end
				running.Go(func() { k.host(life, p) })
			}
			if end := ends[p.Metadata.UID]; end != nil && p.Metadata.DeletionTimestamp != "" {
				end()
			}
		}
	}
}

func (k *kubelet) host(ctx context.Context, p *pod) {
	k.gate.RLock()
	k.gate.RUnlock() //nolint:staticcheck // passing the gate is the point
	if err := k.runPod(ctx, p); err != nil {
		k.report(p, false, err.Error())
	}
	<-ctx.Done()
	_ = k.call(http.MethodDelete, podsPath+"/"+p.Metadata.Name, fmt.Sprintf(`{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, p.Metadata.UID), nil)
}

func (k *kubelet) runPod(ctx context.Context, p *pod) error {
	if err := k.fillVolumes(p); err != nil {
		return err
	}
	if p.Spec.Containers[0].Image == brokenImage {
		return errors.New("it crashes")
	}
	said, err := k.command(ctx, p, &p.Spec.InitContainers[0], "init").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	c := &p.Spec.Containers[0]
	var log strings.Builder
	cmd := k.command(ctx, p, c, "main")
	cmd.Stderr = &log
	exited := make(chan struct{})
	go func() { _ = cmd.Run(); close(exited) }()
	for was := false; errors.Is(host.OS{}.Wait(context.Background(), exited, tick), host.ErrTimeout); {
		_ = k.fillVolumes(p) // it is tried again
		if ready := c.passes(c.StartupProbe) && c.passes(c.LivenessProbe) && c.passes(c.ReadinessProbe); ready != was {
			k.report(p, ready, string(said))
			was = ready
		}
	}
	if ctx.Err() == nil {
		k.Errorf("%s ended by itself:\n%s", p.Metadata.Name, &log)
	}
	return nil
}

func (k *kubelet) report(p *pod, ready bool, message string) {
	_ = k.call(http.MethodPatch, podsPath+"/"+p.Metadata.Name+"/status", fmt.Sprintf( // the pod may have gone
		`{"metadata": {"uid": %q}, "status": {"phase": "Running", "message": %q, "conditions": [{"type": "Ready", "status": %q}]}}`,
		p.Metadata.UID, message, map[bool]string{true: "True", false: "False"}[ready]), nil)
}

// command gives the container a root folder with only its mounts, and points its arguments there.
func (k *kubelet) command(ctx context.Context, p *pod, c *container, name string) *exec.Cmd {
	root := filepath.Join(k.dir, p.Metadata.UID, name)
	for _, mount := range c.VolumeMounts {
		at := root + mount.MountPath
		if err := errors.Join(os.MkdirAll(filepath.Dir(at), 0o700), os.Symlink(k.volume(p, mount.Name), at)); err != nil {
			k.Error(err)
		}
	}
	replacements := []string{"=/", "=" + root + "/"}
	temporary := "/tmp"
	for _, variable := range c.Env {
		if variable.Name == "TMPDIR" {
			temporary = variable.Value
			continue
		}
		var limit deploy.Bytes
		resource := strings.TrimPrefix(variable.ValueFrom.ResourceFieldRef.Resource, "limits.")
		if err := limit.UnmarshalText([]byte(c.Resources.Limits[resource] + "B")); err != nil {
			k.Error(err)
		}
		replacements = append(replacements, "$("+variable.Name+")", fmt.Sprint(int64(limit)))
	}
	if _, err := os.Lstat(root + temporary); err != nil && c.Args[0] == "node" && p.Metadata.Labels["keyferry/role"] == "replica" {
		k.Errorf("fsck would have no temporary folder in %s: %v", p.Metadata.Name, err)
	}
	cmd := exec.CommandContext(ctx, k.program)
	for _, arg := range c.Args {
		cmd.Args = append(cmd.Args, strings.NewReplacer(replacements...).Replace(arg))
	}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

func (k *kubelet) claimed(claim string) string { return filepath.Join(k.dir, claim) }

func (k *kubelet) volume(p *pod, name string) string {
	for _, v := range p.Spec.Volumes {
		if v.Name == name && v.PersistentVolumeClaim != nil {
			return k.claimed(v.PersistentVolumeClaim.ClaimName)
		}
	}
	return filepath.Join(k.dir, p.Metadata.UID, "volumes", name)
}

func (k *kubelet) fillVolumes(p *pod) (err error) {
	for _, v := range p.Spec.Volumes {
		dir := k.volume(p, v.Name)
		err = errors.Join(err, os.MkdirAll(dir, 0o700))
		var secret kube.Secret
		if v.Secret != nil && k.call(http.MethodGet, "/api/v1/namespaces/"+namespace+"/secrets/"+v.Secret.SecretName, "", &secret) == nil {
			err = errors.Join(err, project(dir, secret.Data))
		}
	}
	return err
}

// project lays a Secret out as the kubelet does: each file is a link through ..data, which is swapped whole.
func project(dir string, files map[string][]byte) (err error) {
	version := fmt.Sprintf("..%x", sha256.Sum256(fmt.Append(nil, files)))
	if os.Mkdir(filepath.Join(dir, version), 0o700) != nil {
		return nil //nolint:nilerr // it has not changed
	}
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, version, name), content, 0o440))
		_ = os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)) // it may be there
	}
	next := filepath.Join(dir, "..data_tmp")
	return errors.Join(err, os.Symlink(version, next), os.Rename(next, filepath.Join(dir, "..data")))
}
