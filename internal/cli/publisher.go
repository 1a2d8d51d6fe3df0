package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/importer"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/publish"
)

// shortestToken is in characters.
const shortestToken = 16

func (a *app) publisherCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "publisher --dir D", Short: "Serve publish as a JSON API, until interrupted", Args: cobra.NoArgs,
		Long: `Serve POST /v1/publish, which takes {"rows": [...]} and does what "keyferry publish" does.

Run it beside the account service. It keeps no state, so any number may run at once. Callers send
"Authorization: Bearer" and the text of the token file, which is created if there is none.
To listen on anything but a loopback address, give it a certificate.`,
	}
	address := cmd.Flags().String("listen", "127.0.0.1:8470", "the `address` to listen on")
	tokenFile := cmd.Flags().String("token-file", "", "the `file` with the callers' token (default D/publish.token)")
	cert := cmd.Flags().String("tls-cert", "", "serve HTTPS with the certificate chain in this PEM `file`")
	key := cmd.Flags().String("tls-key", "", "the PEM `file` with that certificate's key (default the same file)")
	metricsAddress := cmd.Flags().String("metrics", "", "serve /metrics, /healthz and /readyz at this `address`")
	cmd.RunE = a.with(publishersFolder, func(ctx context.Context, f *deploy.Folder, _ []string) error {
		listener, url, err := listenPrivately(*address, *cert, cmp.Or(*key, *cert))
		if err != nil {
			return err
		}
		defer listener.Close()
		path := cmp.Or(*tokenFile, filepath.Join(f.Dir, "publish.token"))
		token, err := readOrCreateToken(path)
		if err != nil {
			return err
		}
		p := newPublisher(ctx, f)
		meters, shown := importer.NewMeters(p.Ready), map[string]string{"url": url, "token_file": path}
		handler := meters.Requests(importer.Handler(token, meters.Rows("publish", a.loggingLies(p.Publish)), meters.Rows("compare", a.loggingLies(p.Compare))))
		tasks := []func(context.Context) error{p.Watch, serve(listener, handler), func(ctx context.Context) error { return a.followChanges(ctx, f) }}
		if *metricsAddress != "" {
			side, err := net.Listen("tcp", *metricsAddress)
			if err != nil {
				return err
			}
			defer side.Close()
			tasks, shown["metrics"] = append(tasks, serve(side, node.Observatory(meters, p.Ready))), side.Addr().String()
		}
		if err := a.print(shown, "Publish at %s/v1/publish, with the token in %s.", url, path); err != nil {
			return err
		}
		err = host.All(ctx, host.OS{}, tasks...)
		if ctx.Err() != nil {
			return nil
		}
		return err
	})
	return a.describedDirFlag(cmd, publishersDir)
}

// listenPrivately refuses to take a token and labels over a network in the clear.
func listenPrivately(address, certFile, keyFile string) (_ net.Listener, url string, _ error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	switch {
	case err != nil:
		return nil, "", usagef("--listen: %v", err)
	case certFile == "" && (keyFile != "" || !resolved.IP.IsLoopback()):
		return nil, "", usagef("give --tls-cert and --tls-key, or else neither and a loopback address such as 127.0.0.1:8470")
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, "", err
	} else if certFile == "" {
		return listener, "http://" + listener.Addr().String(), nil
	}
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, "", errors.Join(err, listener.Close())
	}
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{pair}}), "https://" + listener.Addr().String(), nil
}

func readOrCreateToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createToken(path); err == nil || errors.Is(err, fs.ErrExist) {
			text, err = os.ReadFile(path)
		}
	}
	token := strings.TrimSpace(string(text))
	if err == nil && (len(token) < shortestToken || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' })) {
		err = fmt.Errorf("%s must hold one token of at least %d ASCII characters, with no space: remove it to have one made", path, shortestToken)
	}
	return token, err
}

// createToken links a whole file into place, so that publishers which start together agree on one token.
func createToken(path string) error {
	draft, err := os.CreateTemp(filepath.Dir(path), ".token")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = fmt.Fprintln(draft, rand.Text())
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Link(draft.Name(), path)
}

// loggingLies logs a wrong proof, whose rows the caller is told to send again.
func (a *app) loggingLies(send func(context.Context, []publish.Row) ([]publish.Result, error)) importer.Sender {
	return func(ctx context.Context, rows []publish.Row) []publish.Result {
		results, lie := send(ctx, rows)
		if lie != nil {
			fmt.Fprintln(a.log, "keyferry:", lie)
		}
		return results
	}
}
