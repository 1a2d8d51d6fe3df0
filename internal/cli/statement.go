package cli

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt/receipt"
)

// deviceKey returns the key that signs a device's statements, which it makes on first use.
func (h handset) deviceKey() (ed25519.PrivateKey, error) {
	path := filepath.Join(h.dir, "key")
	seed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		err = durable.Save(path, seed)
	}
	if err != nil {
		return nil, err
	} else if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is not a device's key", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func (a *app) deviceKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "key --dir D --device NAME", Short: "Print a phone's public key, as a line for a roster", Args: cobra.NoArgs}
	return a.asPhone(cmd, func(_ context.Context, h handset, _ []string) error {
		key, err := h.deviceKey()
		if err != nil {
			return err
		}
		return a.print(map[string]string{"device": h.name, "key": receipt.KeyOf(key).String()}, "%v", receipt.KeyOf(key))
	})
}

// attest sends a device's closing statements, and says what became of them.
func (h handset) attest(ctx context.Context) (text string, err error) {
	if h.folder.Layout().Registrar == nil {
		return "", nil
	}
	key, err := h.deviceKey()
	if err != nil {
		return "", err
	}
	switch counted, err := h.Attest(ctx, key); {
	case err != nil && !api.Is(err, api.Forbidden):
		return "", err
	case counted > 0:
		return "Its closing statement is counted.", nil
	case err != nil:
		return "It is in no cohort, so retirement does not wait for it.", nil
	}
	return "", nil
}

func (a *app) standingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check --dir D --device NAME", Short: "Check, as a phone, how the receipt counted it", Args: cobra.NoArgs}
	return a.asPhone(cmd, func(ctx context.Context, h handset, _ []string) error {
		key, err := h.deviceKey()
		if err != nil {
			return err
		}
		switch standings, err := h.Standing(ctx, receipt.KeyOf(key)); {
		case errors.Is(err, client.ErrNoReceipt):
			return api.Errorf(api.Unfinished, "%v", err)
		case errors.Is(err, receipt.ErrInvalid):
			return misbehaviour{err}
		case err != nil:
			return err
		default:
			return a.printStandings(h, standings)
		}
	})
}

func (a *app) printStandings(h handset, standings []receipt.Standing) error {
	listed, text := []map[string]any{}, new(strings.Builder)
	for _, s := range standings {
		log := h.nameOf(s.Log, fmt.Sprintf("%x", s.Log))
		listed = append(listed, map[string]any{"log": log, "cohort": s.Cohort, "counted": s.Exception == "", "exception": s.Exception})
		fmt.Fprintf(text, "The receipt for the %s log has this device in cohort %q, ", log, s.Cohort)
		if s.Exception == "" {
			fmt.Fprintln(text, "counted by its own statement.")
		} else {
			fmt.Fprintf(text, "which was not waited for: %q.\n", s.Exception)
		}
	}
	if len(standings) == 0 {
		text.WriteString("The registrar shows this device in no cohort.")
	}
	return a.print(map[string]any{"standings": listed}, "%s", text)
}
