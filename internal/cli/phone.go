package cli

import (
	"cmp"
	"context"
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
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

const (
	maxDeviceName = 64
	// lockPatience is how long a command waits for another that is using the same device.
	lockPatience = 20 * time.Second
	// archiveDir is where `retire` puts a log's archive unless told otherwise.
	archiveDir = deploy.ArchiveDir
)

// handset is a device that a command acts as.
type handset struct {
	*client.Client
	folder *deploy.Folder
	name   string
}

// asPhone completes a command that acts as the device named by --device.
func (a *app) asPhone(cmd *cobra.Command, run func(ctx context.Context, h handset, args []string) error) *cobra.Command {
	device := cmd.Flags().String("device", "", "the `name` of a phone, whose state is kept under the folder")
	cobra.CheckErr(cmd.MarkFlagRequired("device"))
	cmd.RunE = a.withFolder(func(ctx context.Context, f *deploy.Folder, args []string) error {
		phone, closePhone, err := a.phone(f, *device)
		if err != nil {
			return err
		}
		defer closePhone()
		return a.keepEvidence(f, *device, run(ctx, handset{phone, f, *device}, args))
	})
	return a.dirFlag(cmd)
}

// deviceDir returns a device's folder, which it makes on first use.
func (*app) deviceDir(f *deploy.Folder, device string) (string, error) {
	if device == "" || device[0] == '.' || len(device) > maxDeviceName {
		return "", usagef("a device's name has 1 to %d bytes, and does not start with a dot", maxDeviceName)
	}
	dir := filepath.Join(f.Dir, "devices", url.PathEscape(device))
	return dir, os.MkdirAll(dir, 0o700)
}

// phone opens a device's state, and keeps other commands from it until the function is called.
func (a *app) phone(f *deploy.Folder, device string) (*client.Client, func(), error) {
	dir, err := a.deviceDir(f, device)
	if err != nil {
		return nil, nil, err
	}
	recovery, err := deploy.ReadRecovery(f.Dir)
	if err != nil {
		return nil, nil, err
	}
	state, err := openState(filepath.Join(dir, "state"))
	if err != nil {
		return nil, nil, err
	}
	o := f.ClientOptions()
	o.Storage, o.Archive = state, archive.FS(os.DirFS(filepath.Join(f.Dir, archiveDir)))
	o.RecoveryKeys, o.Notice = recovery.RecoveryKeys, recovery.Notice
	phone, err := client.New(o)
	if err != nil {
		return nil, nil, errors.Join(err, state.Close())
	}
	return phone, func() { state.Close() }, nil
}

func openState(path string) (*client.File, error) {
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if state, err := client.OpenFile(path); !errors.Is(err, client.ErrLocked) || time.Since(start) > lockPatience {
			return state, err
		}
	}
}

// keepEvidence saves the proof of a fork, if that is what failure is.
func (a *app) keepEvidence(f *deploy.Folder, device string, failure error) error {
	lie, ok := errors.AsType[*client.MisbehaviorError](failure)
	if !ok || lie.Evidence == nil {
		return failure
	}
	dir, err := a.deviceDir(f, device)
	path := filepath.Join(dir, fmt.Sprint("evidence-", time.Now().UnixMilli()))
	if err = cmp.Or(err, os.WriteFile(path, lie.Evidence, 0o600)); err != nil {
		return errors.Join(failure, err)
	}
	return fmt.Errorf("%w\nAnyone can check this with: keyferry evidence %s", failure, path)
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
	Found       bool         `json:"found"`
	Value       []byte       `json:"value"`
	Log         string       `json:"log"`
	Version     *kt.Version  `json:"version"`
	TreeSize    kt.Size      `json:"tree_size"`
	Timestamp   kt.Timestamp `json:"timestamp_ms"`
	Root        string       `json:"root"`
	Erased      bool         `json:"erased,omitempty"`
	Moved       bool         `json:"moved,omitempty"`
	Reverted    bool         `json:"reverted,omitempty"`
	Unconfirmed bool         `json:"unconfirmed,omitempty"`
}

// printAnswer says what was verified, and at which head.
func (a *app) printAnswer(h handset, answer client.Answer, what string) error {
	j := answerJSON{
		Found: answer.Found, Log: h.logName(answer.Log), TreeSize: answer.Size, Timestamp: answer.Timestamp,
		Root: fmt.Sprintf("%x", answer.Root), Erased: answer.Erased, Moved: answer.Moved, Reverted: answer.Reverted,
		Unconfirmed: answer.Unconfirmed,
	}
	if answer.Unconfirmed {
		what += fmt.Sprintf("\nWarning: %s.", client.CaveatSeal)
	}
	if answer.Reverted {
		what += fmt.Sprintf("\nWarning: %s.", client.CaveatReverted)
	}
	if answer.Found {
		j.Value, j.Version = append([]byte{}, answer.Value...), &answer.Version
	}
	return a.print(j, "%s\nVerified in the %s log at head %d, signed %v ago.", what, j.Log, j.TreeSize, age(j.Timestamp))
}
