package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
)

// A role that finds the wrong data takes it for damage, and replaces it from its peers. So a data
// folder names its owner, and no role starts on a folder that names another.
var ownerFile = durable.File{Name: "owner", Magic: "keyferry owner 1\n"}

// owner tells a node from every other, in any deployment.
type owner struct {
	layout.Identity
	// LogID is the ID of the node's log. The registrar has no log, and takes the deployment's first.
	LogID kt.Hash
}

func ownerOf(cluster *layout.Cluster, id layout.Identity) owner {
	return owner{id, cmp.Or(cluster.Log(id.Log), cluster.Logs[0]).ID()}
}

// upgradedLookup is the role in a lookup server's mark, so that release 0.5.0 takes the folder for another node's.
// That release knows nothing of the values in it, and would confirm an erasure while they stayed there.
const upgradedLookup layout.Role = "upgraded lookup"

// Code implements wire.Message.
func (o *owner) Code(c *wire.Codec) {
	wire.String(c, &o.Name)
	wire.String(c, &o.Role)
	wire.String(c, &o.Log)
	c.Fixed(o.LogID[:])
}

// describeTo names an owner so that it cannot be taken for self.
func (o owner) describeTo(self owner) string {
	if o.Log == self.Log && o.LogID != self.LogID {
		return fmt.Sprintf("the %s %s of a deployment with other keys", o.Role, o.Name)
	}
	return fmt.Sprintf("the %s %s", o.Role, o.Name)
}

// Claim marks a locked data folder as a node's own. If it is another's, Claim fails and changes nothing.
func Claim(data string, cluster *layout.Cluster, node *layout.Node) error {
	folder, err := host.Hold(data) // so that the mark goes into the folder that was checked
	if err != nil {
		return err
	}
	defer folder.Close()
	if marked, err := checkOwner(data, cluster, node); marked || err != nil {
		return err
	}
	mark := ownerOf(cluster, node.Identity)
	if mark.Role == layout.Lookup {
		mark.Role = upgradedLookup
	}
	return ownerFile.Save(folder, &mark)
}

// checkOwner fails if a folder is another node's, and otherwise reports whether it has the mark that Claim writes.
func checkOwner(data string, cluster *layout.Cluster, node *layout.Node) (marked bool, _ error) {
	self := ownerOf(cluster, node.Identity)
	var mark owner
	err := ownerFile.Load(host.Dir(data), &mark)
	current := mark.Role != layout.Lookup
	if mark.Role == upgradedLookup {
		mark.Role = layout.Lookup
	}
	switch {
	case err == nil && mark == self:
		return current, nil
	case err == nil:
		return false, errForeign(data, node, "it belongs to "+mark.describeTo(self))
	case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged):
		return false, err
	}
	return false, checkUnmarked(data, cluster, node)
}

func errForeign(data string, node *layout.Node, why string) error {
	return fmt.Errorf("%s is not the data folder of %s: %s. Nothing was changed. Give this node its own folder, or an empty one",
		data, node.Name, why)
}

// checkUnmarked judges a folder by its place and its contents. One that is new, was written by init
// or by 0.2.0, or has a damaged mark gives nothing else to go by.
func checkUnmarked(data string, cluster *layout.Cluster, node *layout.Node) error {
	self := ownerOf(cluster, node.Identity)
	if other, found := folderOwner(data); found && other != self {
		return errForeign(data, node, "it is in the folder of "+other.describeTo(self))
	}
	names, err := host.Dir(data).List()
	if err != nil {
		return err
	}
	if own := roleFiles[node.Role]; own != nil { // a replica and a lookup server have some names in common
		names = slices.DeleteFunc(names, own)
	}
	for _, role := range slices.Backward(slices.Sorted(maps.Keys(roleFiles))) { // so those count as a replica's
		if i := slices.IndexFunc(names, roleFiles[role]); i >= 0 {
			return errForeign(data, node, fmt.Sprintf("it holds a %s's file %q", role, names[i]))
		}
	}
	if node.Role == layout.Replica {
		return checkStore(data, cluster.Log(node.Log), node)
	}
	if holdsAnotherLog(host.Dir(data), cluster, node) {
		return errForeign(data, node, "it holds the data of another log")
	}
	return nil
}

// roleFiles matches the names of the files that each role keeps.
var roleFiles = map[layout.Role]func(name string) bool{
	layout.Sequencer: regexp.MustCompile(`^(snapshot|term|entries-.*)$`).MatchString,
	layout.Replica:   store.IsFile,
	layout.Lookup:    paged.IsFile,
	layout.Witness:   regexp.MustCompile(`^witnessed$`).MatchString,
	layout.Auditor:   regexp.MustCompile(`^audit$`).MatchString,
	layout.Registrar: regexp.MustCompile(`^(manifest|cohort-.*)$`).MatchString,
}

// folderOwner returns the node whose folder has this folder as its data, if there is one.
func folderOwner(data string) (o owner, found bool) {
	resolved, err := filepath.EvalSymlinks(data)
	if err != nil {
		return o, false
	}
	for _, path := range []string{data, resolved} {
		path, _ = filepath.Abs(path)
		nodeDir, err := deploy.Open(filepath.Dir(path))
		if err != nil {
			continue
		}
		nodeDir.Close()
		if id := nodeDir.Credentials().Identity; deploy.Data(nodeDir.Dir) == path && id.Role != layout.Operator {
			o, found = ownerOf(nodeDir.Layout(), id), true
		}
	}
	return o, found
}

func checkStore(data string, log *layout.Log, node *layout.Node) error {
	held, err := store.Identify(host.OS{}, host.Dir(data))
	switch {
	case err != nil:
		return err
	case held.Head != nil && !signedBy(log, held.Head.Signed()):
		return errForeign(data, node, "it holds the data of another log")
	case held.Range != nil && *held.Range != node.Partitions:
		return errForeign(data, node, fmt.Sprintf("it holds partitions %d to %d, which are not this replica's share", held.Range.First, int(held.Range.End)-1))
	}
	return nil
}

// holdsAnotherLog leaves a folder that cannot be read for the role to report or repair.
func holdsAnotherLog(disk host.Disk, cluster *layout.Cluster, node *layout.Node) bool {
	switch log := cluster.Log(node.Log); node.Role {
	case layout.Sequencer:
		id, known := sequencer.Identify(disk)
		return known && id != log.ID()
	case layout.Witness:
		seen, err := witness.Check(disk)
		return err == nil && seen.Head.Size > 0 && !signedBy(log, seen.Head)
	case layout.Registrar:
		return slices.ContainsFunc(retire.Identify(disk), func(id kt.Hash) bool {
			return !slices.ContainsFunc(cluster.Logs, func(l *layout.Log) bool { return l.ID() == id })
		})
	default:
		return false
	}
}

func signedBy(log *layout.Log, head kt.SignedRoot) bool {
	return log.Config().VerifyHead(head) == nil
}
