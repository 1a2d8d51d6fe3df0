package kube

import (
	"fmt"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
)

// List is what kubectl takes for several objects.
type List struct {
	APIVersion string   `json:"apiVersion"`
	Kind       string   `json:"kind"`
	Items      []Secret `json:"items"`
}

// Secret is a Kubernetes Secret.
type Secret struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
	Metadata   struct {
		Name   string            `json:"name"`
		Labels map[string]string `json:"labels"`
	} `json:"metadata"`
	Data map[string][]byte `json:"data"`
}

func newSecret(name string, files map[string][]byte) Secret {
	s := Secret{APIVersion: "v1", Kind: "Secret", Data: files}
	s.Metadata.Name, s.Metadata.Labels = name, map[string]string{"app.kubernetes.io/name": "keyferry"}
	return s
}

// Secrets returns a Secret for each node, with the files of its config/ and nothing of its data/.
// Each pod mounts only its own, so a replica never sees the signing key.
func Secrets(f *deploy.Folder, nodes []*layout.Node) (*List, error) {
	list := &List{APIVersion: "v1", Kind: "List"}
	for _, n := range nodes {
		if err := deploy.CheckWebFile(deploy.NodeFolder(f.Dir, n.Name)); err != nil {
			return nil, fmt.Errorf("%w: renew or delete that file", err)
		}
		files, err := configFiles(f, n)
		if err != nil {
			return nil, fmt.Errorf("%w: run `keyferry init` to write the node folders again", err)
		}
		list.Items = append(list.Items, newSecret("config."+n.Name, files))
	}
	return list, nil
}

func configFiles(f *deploy.Folder, n *layout.Node) (map[string][]byte, error) {
	nodeDir, err := deploy.Open(deploy.NodeFolder(f.Dir, n.Name))
	if err != nil {
		return nil, err
	}
	defer nodeDir.Close()
	if nodeDir.Revision() != f.Revision() || nodeDir.Credentials().Identity != n.Identity {
		return nil, fmt.Errorf("%s is not the folder of %s at revision %d", nodeDir.Dir, n.Name, f.Revision())
	}
	dir, files := filepath.Join(nodeDir.Dir, "config"), map[string][]byte{}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if err == nil && !entry.IsDir() {
			files[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
		}
	}
	return files, err
}
