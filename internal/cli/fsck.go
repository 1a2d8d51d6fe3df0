package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/auditor"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/serve/erasure"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
)

func (a *app) fsckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "fsck --dir D [NODE...]", Short: "Check the data of stopped nodes", Args: cobra.ArbitraryArgs,
		Long: `Read and check all the data of stopped nodes; a mover has none. Nothing is repaired.

With a node's folder as --dir, it checks that node. With the operator's folder, it checks the named
nodes under it, or all of them. To repair a replica, start it as it is: it may hold the last sound
copy of something. To repair a sequencer or the registrar, empty its data folder and start it.
If a replica lacks values, its peers, or after a seal the later logs, are asked whether those were erased.
A witness that holds a fork gets its evidence written to its folder.`,
	}
	data := cmd.Flags().String("data", "", "the data `folder` of one node, if it is not in the node's folder")
	cmd.RunE = a.with(anyFolder, func(ctx context.Context, f *deploy.Folder, names []string) error {
		disks, err := chooseDisks(f, names, *data)
		if err != nil {
			return err
		}
		for _, d := range disks {
			d.unerased = func(hashes []epoch.LabelHash) (int, error) {
				env := &role.Env{Self: f.Layout().Node(d.Name).Identity, Host: host.OS{}, Net: f.Net(), Layout: f.Layout}
				return erasure.Unrecorded(ctx, env, hashes)
			}
			d.unerasedByPeers = func(blanks []store.Blank) (int, error) {
				log := f.Layout().Log(f.Layout().Node(d.Name).Log)
				peers := slices.DeleteFunc(layout.ReplicasOf(log.VotingCells()), func(n *layout.Node) bool { return n.Name == d.Name })
				return store.Unerased(ctx, f.Net(), log.PartitionBits, peers, blanks)
			}
		}
		return a.fsck(disks)
	})
	return a.describedDirFlag(cmd, "a node's folder, or the operator's `folder`")
}

// checkedDisk is one node's data, and what fsck found there.
type checkedDisk struct {
	Name    string `json:"name"`
	Data    string `json:"data"`
	Sound   bool   `json:"sound"`
	Finding string `json:"finding"`

	nodeDir string
	config  *kt.Configuration // of its log; nil for the registrar
	check   func(*checkedDisk) (string, error)
	// unerased counts the labels for which the later logs record no erasure.
	unerased func([]epoch.LabelHash) (int, error)
	// unerasedByPeers counts the versions that no voting replica has erased.
	unerasedByPeers func([]store.Blank) (int, error)
}

var diskChecks = map[layout.Role]func(*checkedDisk) (string, error){
	layout.Sequencer: (*checkedDisk).sequencer, layout.Replica: (*checkedDisk).replica,
	layout.Witness: (*checkedDisk).witness, layout.Registrar: (*checkedDisk).registrar, layout.Auditor: (*checkedDisk).auditor,
}

func chooseDisks(f *deploy.Folder, names []string, data string) (disks []*checkedDisk, err error) {
	self := f.Credentials().Identity
	for _, n := range f.Layout().Nodes() {
		nodeDir := deploy.NodeFolder(f.Dir, n.Name)
		if n.Identity == self {
			nodeDir = f.Dir
		} else if self.Role != layout.Operator {
			continue
		}
		d := &checkedDisk{Name: n.Name, Data: cmp.Or(data, deploy.Data(nodeDir)), nodeDir: nodeDir, check: diskChecks[n.Role]}
		if d.check == nil || len(names) > 0 && !slices.Contains(names, n.Name) {
			continue
		}
		if log := f.Layout().Log(n.Log); log != nil {
			d.config = log.Config()
		}
		disks = append(disks, d)
	}
	if len(disks) < max(len(names), 1) || data != "" && len(disks) > 1 {
		return nil, usagef("name nodes in %s other than movers, which keep no data: each once, and only one with --data", f.Dir)
	}
	return disks, nil
}

func (a *app) fsck(disks []*checkedDisk) error {
	var (
		text     strings.Builder
		failures []error
	)
	for _, d := range disks {
		err := a.during("checking "+d.Name, d.run)
		shown := d.Finding
		if d.Sound = err == nil; !d.Sound {
			shown, d.Finding, failures = "FAILED", err.Error(), append(failures, fmt.Errorf("%s: %w", d.Name, err))
		}
		fmt.Fprintf(&text, "%s: %s\n", d.Name, shown)
	}
	if slices.ContainsFunc(failures, func(err error) bool { return exitCode(err) == exitError }) { // damage outranks a doubt
		for i, err := range failures {
			if exitCode(err) == exitRefused {
				failures[i] = errors.New(err.Error())
			}
		}
	}
	return errors.Join(append(failures, a.print(map[string]any{"sound": failures == nil, "nodes": disks}, "%s", &text))...)
}

func (d *checkedDisk) disk() host.Disk { return store.ReadOnlyFolder(d.Data) }

func (d *checkedDisk) run() error {
	lock, err := node.LockToRead(d.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	if d.Finding, err = d.check(d); err != nil && exitCode(err) != exitRefused { // damage outranks a doubt
		return err
	}
	return cmp.Or(erasures.Check(d.disk()), err)
}

func (d *checkedDisk) sequencer() (string, error) {
	summary, err := sequencer.Check(d.disk())
	return fmt.Sprint(summary), cmp.Or(err, sequencer.CheckClosure(d.disk()))
}

func (d *checkedDisk) registrar() (string, error) {
	summary, err := retire.Check(d.disk())
	return summary.String(), err
}

func (d *checkedDisk) replica() (string, error) {
	r, err := store.Check(host.OS{}, d.disk(), runtime.GOMAXPROCS(0))
	var blank string
	if len(r.Blanks) > 0 && (r.Head == nil || !r.Head.Final) { // or it has no erasure left to reach
		blank, err = d.judgeBlanks(r.Blanks)
	}
	if err == nil {
		err = follow.CheckAudited(d.disk(), d.config, r.Head)
	}
	if err != nil || r.Head == nil {
		return "no head yet" + blank, err
	}
	withheld, err := d.judgeWithheld(r.Withheld)
	return fmt.Sprintf("%d labels and %d versions in %d partitions match the signed head %d%s",
		r.Census.Labels, r.Census.Versions, r.Range.Len(), r.Head.Size(), blank+withheld), cmp.Or(d.config.VerifyHead(r.Head.Signed()), err)
}

// judgeBlanks says what became of the values that a replica lacks, if it stopped before it had caught up. Even if they
// were erased, a recovery could not use the folder, so it does not pass as a copy.
func (d *checkedDisk) judgeBlanks(blanks []store.Blank) (string, error) {
	const advice = "start it as it is, since it is no use as a copy until it has caught up"
	early := fmt.Sprintf("it lacks %d values whose erasure it has yet to reach: %s", len(blanks), advice)
	switch lost, err := d.unerasedByPeers(blanks); {
	case lost == 0 && d.Data == deploy.Data(d.nodeDir):
		return "; " + early, nil
	case lost == 0:
		return "", api.Errorf(api.Unavailable, "%s", early)
	case err != nil:
		return "", api.Errorf(api.Unavailable, "it lacks %d values, and its peers cannot say whether they were erased later (%v): %s", lost, err, advice)
	default:
		return "", fmt.Errorf("it lacks %d values that nobody erased: if another cell's replica passes, empty this one and start it", lost)
	}
}

// judgeWithheld says what became of the values that a sealed log's replica lacks. No head covers that.
func (d *checkedDisk) judgeWithheld(hashes []epoch.LabelHash) (string, error) {
	if len(hashes) == 0 {
		return "", nil
	}
	switch lost, err := d.unerased(hashes); {
	case lost == 0:
		return fmt.Sprintf("; %d labels were erased after the seal", len(hashes)), nil
	case err != nil:
		return fmt.Sprintf("; %d labels lack values, and whether they were erased is NOT CHECKED, since the later logs cannot be read: %v", lost, err), nil
	default:
		return "", fmt.Errorf("%d labels lack values that nobody erased: if another cell's replica passes, empty this one and start it", lost)
	}
}

func (d *checkedDisk) auditor() (string, error) {
	state, err := auditor.Check(d.disk(), d.config)
	return fmt.Sprintf("has audited %d entries", state.Head.Size), err
}

func (d *checkedDisk) witness() (string, error) {
	state, err := witness.Check(d.disk())
	switch {
	case err != nil || state.Head.Size == 0:
		return "no head yet", err
	case len(state.Fork) > 0:
		path := filepath.Join(d.nodeDir, "evidence")
		if err := os.WriteFile(path, client.RefutationEvidence(d.config, state.Head, state.Fork), 0o644); err != nil {
			return "", err
		}
		return "", misbehaviour{fmt.Errorf("it has seen the log fork; anyone can check this with: keyferry evidence %s", path)}
	}
	return fmt.Sprintf("holds the signed head %d", state.Head.Size), d.config.VerifyHead(state.Head)
}
