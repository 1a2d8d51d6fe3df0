package deploy

import (
	"cmp"
	"fmt"
	"path/filepath"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// instanceKeys is what a shared lookup server holds for one log.
type instanceKeys struct {
	LogKeys
	Identity string `json:"identity"` // certificate and key, as PEM
}

// InstanceData returns the folder, within a shared lookup server's data folder, of its instance in a log.
func InstanceData(data, log string) string { return filepath.Join(data, "logs", log) }

// addInstances adds the keys of a node's instances, if it has any, to those that are to be written to its folder.
func (d *deployment) addInstances(keys *heldKeys, folder string, n *layout.Node) error {
	if !n.IsShared() {
		return nil
	}
	var held heldKeys
	_ = load(filepath.Join(folder, keysFile), &held) // init is how a damaged one is replaced
	keys.Instances = map[string]instanceKeys{}
	for _, instance := range d.manifest.Layout.Instances(n.Name) {
		pair, err := d.certificate([]byte(held.Instances[instance.Log].Identity), instance.Identity)
		if err != nil {
			return err
		}
		keys.Instances[instance.Log] = instanceKeys{d.secrets.heldBy(instance.Identity).LogKeys, string(pair)}
	}
	return nil
}

// readInstances parses the certificates of the folder's instances, and leaves out any that is not valid.
func (c *config) readInstances() {
	c.instances = map[string]*pki.Credentials{}
	for _, n := range c.Layout.Instances(c.credentials.Identity.Name) {
		if own, err := pki.ParseCredentials([]byte(c.keys.Instances[n.Log].Identity), c.authorities); err == nil && own.Identity == n.Identity {
			c.instances[n.Log] = own
		}
	}
}

// checkInstances keeps a server from taking up a revision before it has the keys of each log. A server that restarts
// on its kept revision is not held to this, so that one log's missing keys do not keep it from serving the others.
func (c *config) checkInstances() error {
	if id := c.credentials.Identity; id.IsShared() && len(c.instances) < len(c.Layout.Instances(id.Name)) {
		return fmt.Errorf("%s is not that of revision %d: copy the whole of config/ again", keysFile, c.Revision)
	}
	return nil
}

// InstanceCredentials returns those of a shared lookup server's instance in a log, or nil.
func (f *Folder) InstanceCredentials(log string) *pki.Credentials {
	return f.config.Load().instances[log]
}

// OpenInstance returns the keys of that instance, and a network that calls in its name. The caller closes the network.
func (f *Folder) OpenInstance(log string) (LogKeys, *rpc.Client, error) {
	c := f.config.Load()
	first := c.instances[log]
	if first == nil {
		return LogKeys{}, nil, fmt.Errorf("%s has no valid keys for log %q: copy the whole of config/ again", keysFile, log)
	}
	// An instance runs for a moment after a revision has taken its keys away.
	credentials := func() *pki.Credentials { return cmp.Or(f.InstanceCredentials(log), first) }
	net := f.newClient(credentials)
	net.Dial = f.net.Dial
	return c.keys.Instances[log].LogKeys, net, nil
}
