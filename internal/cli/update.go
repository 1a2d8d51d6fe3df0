package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

func (a *app) updateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "update --dir D --device NAME LABEL VALUE", Short: "Save a value and verify the head that includes it", Args: cobra.ExactArgs(2),
		Long: `Save a value and verify the head that includes it. The device owns the label from then on.

If another device writes at the same moment and wins, nothing is saved and the exit code is 3.
If the outcome is unknown, run the same command again. It then saves the value once. If another
version has come since the first run, it exits with 1, since running it once more would undo that version.`,
	}
	bytesOf := base64Flag(cmd)
	return a.asPhone(cmd, func(ctx context.Context, h handset, args []string) error {
		label, errLabel := bytesOf(args[0])
		value, errValue := bytesOf(args[1])
		if err := cmp.Or(errLabel, errValue); err != nil {
			return err
		}
		if len(value) > api.MaxValue { // before the device starts to own the label
			return fmt.Errorf("the value has %d bytes, and the limit is %d", len(value), api.MaxValue)
		}
		return a.update(ctx, h, label, value)
	})
}

// update saves a value over the current version, or over the base of an earlier run that had no outcome.
func (a *app) update(ctx context.Context, h handset, label, value []byte) error {
	current, err := h.Own(ctx, label)
	if err != nil {
		return err
	}
	name := baseFile(label, value)
	base, repeat, err := h.keepBase(name, current)
	if err != nil {
		return err
	}
	answer, err := h.Replace(ctx, base, value)
	conflict, lost := errors.AsType[*client.ConflictError](err)
	switch {
	case lost:
		if answer = conflict.Winner; repeat || conflict.Repeat || conflict.MaybeSaved {
			err = errors.New(conflict.Error()) // a script that tries again while it is refused must stop here
		}
	case err != nil:
		return err
	case repeat && replaced(answer, current):
		err = errors.New((&client.ConflictError{Winner: current, MaybeSaved: true}).Error())
	default:
		if err := a.printAnswer(h, answer, fmt.Sprintf("Saved version %d of %s.", answer.Version, printable(label))); err != nil {
			return err
		}
	}
	// The user has had the outcome, so the next command is no repeat of this one.
	if unkept := os.Remove(filepath.Join(h.dir, name)); unkept != nil {
		return errors.Join(err, unkept)
	}
	return errors.Join(err, h.Acknowledge(context.WithoutCancel(ctx), answer))
}

// baseFile names the file in a device's folder that holds the base of an update until it has an outcome.
func baseFile(label, value []byte) string {
	return fmt.Sprintf("base-%x", sha256.Sum256(fmt.Appendf(nil, "%x %x", label, value)))
}

// keepBase returns the base that an earlier run stored under a name. If there is none, it stores and returns current.
func (h handset) keepBase(name string, current client.Answer) (base client.Answer, repeat bool, _ error) {
	path := filepath.Join(h.dir, name)
	stored, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if stored, err = json.Marshal(current); err == nil {
			err = durable.Replace(host.Dir(h.dir), name, stored)
		}
		return current, false, err
	case err != nil:
		return base, true, err
	case json.Unmarshal(stored, &base) != nil || !bytes.Equal(base.Label, current.Label):
		return base, true, fmt.Errorf("%s is damaged; look the label up, and delete that file to save the value over the current version", path)
	}
	return base, true, nil
}

// replaced reports whether a version other than a copy of saved has followed it, up to current.
func replaced(saved, current client.Answer) bool {
	if saved.Log.ID == current.Log.ID {
		return current.Version > saved.Version
	}
	return current.Log.Index > saved.Log.Index && (current.Version > 0 || !current.Found || !bytes.Equal(current.Value, saved.Value))
}
