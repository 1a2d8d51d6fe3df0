package cli

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/peer/dial"
	"keyferry.example/keyferry/kt"
)

const (
	maxDeviceName = 64
	// lockPatience is how long a command waits for another that is using the same device.
	lockPatience = 20 * time.Second
)

// handset is a device that a command acts as.
type handset struct {
	*client.Client
	folder    *deploy.Folder
	name, dir string
}

// asPhone completes a command that acts as the device named by --device.
func (a *app) asPhone(cmd *cobra.Command, run func(ctx context.Context, h handset, args []string) error) *cobra.Command {
	device := cmd.Flags().String("device", "", "the `name` of a phone, whose state is kept under the folder")
	cobra.CheckErr(cmd.MarkFlagRequired("device"))
	direct := cmd.Flags().Bool("direct", false, "call the servers' own addresses, in place of the URLs that phones are given")
	cmd.RunE = a.with(operatorsFolder, func(ctx context.Context, f *deploy.Folder, args []string) error {
		if name := *device; name == "" || name[0] == '.' || len(name) > maxDeviceName {
			return usagef("a device's name has 1 to %d bytes, and does not start with a dot", maxDeviceName)
		}
		h := handset{folder: f, name: *device, dir: filepath.Join(f.Dir, "devices", url.PathEscape(*device))}
		state, err := h.openState()
		if err != nil {
			return err
		}
		defer state.Close()
		if err := h.start(ctx, state, *direct); err != nil {
			return err
		}
		return h.keepEvidence(run(ctx, h, args))
	})
	return a.dirFlag(cmd)
}

func (h *handset) start(ctx context.Context, state client.Storage, direct bool) error {
	recovery, err := deploy.ReadRecovery(h.folder.Dir)
	if err != nil {
		return err
	}
	o := h.folder.ClientOptions()
	if !direct {
		if o, err = h.folder.PhoneOptions(); err != nil {
			return err
		}
	}
	o.Storage, o.Archive = state, h.folder.Archive()
	o.RecoveryKeys, o.Notice = recovery.RecoveryKeys, recovery.Notice
	dial.Prepare(ctx, h.hosts(o)...) // an app's next call would find them known, but a command makes only one
	h.Client, err = client.New(o)
	return err
}

// hosts returns those of the servers that a phone may call.
func (h *handset) hosts(o client.Options) (hosts []string) {
	servers := []string{o.Registrar}
	for _, log := range h.folder.Layout().Logs {
		servers = append(servers, o.Locate(client.Log{ID: log.ID()})...)
	}
	for _, server := range servers {
		if u, err := url.Parse(server); err == nil && u.Host != "" {
			hosts = append(hosts, u.Host)
		}
	}
	return hosts
}

// openState makes the device's folder on first use, and keeps other commands from it until the state is closed.
func (h handset) openState() (*client.File, error) {
	if err := os.MkdirAll(h.dir, 0o700); err != nil {
		return nil, err
	}
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if state, err := client.OpenFile(filepath.Join(h.dir, "state")); !errors.Is(err, client.ErrLocked) || time.Since(start) > lockPatience {
			return state, err
		}
	}
}

// keepEvidence saves the proof of a fork, if that is what failure is.
func (h handset) keepEvidence(failure error) error {
	lie, ok := errors.AsType[*client.MisbehaviorError](failure)
	if !ok || lie.Evidence == nil {
		return failure
	}
	path, err := h.saveEvidence(lie.Evidence)
	if err != nil {
		return errors.Join(failure, err)
	}
	return fmt.Errorf("%w\n%s%s", failure, checkHint, path)
}

const checkHint = "Anyone can check this with: keyferry evidence "

// saveEvidence returns the path of a file that holds some evidence, or "" if there is none. The name comes
// from the content, so an alarm that is repeated keeps its one file. That is synced, since it outlasts the alarm.
func (h handset) saveEvidence(evidence []byte) (string, error) {
	if len(evidence) == 0 {
		return "", nil
	}
	digest := sha256.Sum256(evidence)
	name := fmt.Sprintf("evidence-%x", digest[:8])
	return filepath.Join(h.dir, name), durable.Replace(host.Dir(h.dir), name, evidence)
}

func (h handset) logName(log client.Log) string { return h.nameOf(log.ID, log.String()) }

// nameOf returns a log's name in the cluster file, if it is there.
func (h handset) nameOf(log kt.Hash, otherwise string) string {
	if known := h.folder.Layout().LogWithID(log); known != nil {
		return known.Name
	}
	return otherwise
}

// base64Flag adds --base64, and returns a function that gives an argument's bytes.
func base64Flag(cmd *cobra.Command) func(string) ([]byte, error) {
	encoded := cmd.Flags().Bool("base64", false, "the arguments are in base64, so they can hold any bytes")
	return func(arg string) ([]byte, error) {
		if !*encoded {
			return []byte(arg), nil
		}
		decoded, err := base64.StdEncoding.DecodeString(arg)
		if err != nil {
			return nil, usageError{err}
		}
		return decoded, nil
	}
}

// answerJSON is the result of lookup and update. Value and Version are null unless Found.
type answerJSON struct {
	Found     bool         `json:"found"`
	Value     []byte       `json:"value"`
	Log       string       `json:"log"`
	Version   *kt.Version  `json:"version"`
	TreeSize  kt.Size      `json:"tree_size"`
	Timestamp kt.Timestamp `json:"timestamp_ms"`
	Root      string       `json:"root"`
	Erased    bool         `json:"erased,omitempty"`
	Moved     bool         `json:"moved,omitempty"`
	Reverted  bool         `json:"reverted,omitempty"`
}

// printAnswer says what was verified, and at which head.
func (a *app) printAnswer(h handset, answer client.Answer, what string) error {
	j := answerJSON{
		Found: answer.Found, Log: h.logName(answer.Log), TreeSize: answer.Size, Timestamp: answer.Timestamp,
		Root: fmt.Sprintf("%x", answer.Root), Erased: answer.Erased, Moved: answer.Moved, Reverted: answer.Reverted,
	}
	if answer.Reverted {
		what += fmt.Sprintf("\nWarning: %s.", client.CaveatReverted)
	}
	if answer.Found {
		j.Value, j.Version = append([]byte{}, answer.Value...), &answer.Version
	}
	return a.print(j, "%s\nVerified in the %s log at head %d, signed %v ago.", what, j.Log, j.TreeSize, age(j.Timestamp))
}
