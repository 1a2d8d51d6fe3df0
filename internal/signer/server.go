package signer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/gofrs/flock"
)

// Serve answers on a Unix socket until ctx ends. The socket's owner and its group may call.
func Serve(ctx context.Context, socket string, s Service) error {
	lock := flock.New(socket + ".lock")
	if locked, err := lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another signer is serving at %s", socket)
	}
	defer lock.Close()
	listener, err := listen(ctx, socket)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler(s), ReadTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// listen replaces a socket that a killed signer left.
func listen(ctx context.Context, socket string) (net.Listener, error) {
	if info, err := os.Lstat(socket); err == nil && info.Mode().Type() != fs.ModeSocket {
		return nil, fmt.Errorf("%s exists, and is not a socket", socket)
	}
	if err := os.Remove(socket); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", socket)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(socket, 0o660); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func handler(s Service) http.Handler {
	mux := http.NewServeMux()
	handle := func(path string, needsCurve bool, call func(context.Context, request) ([]byte, error)) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			var q request
			switch err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBody)).Decode(&q); {
			case err != nil:
				answer(w, http.StatusBadRequest, reply{Error: fmt.Sprintf("a request is JSON of at most %d bytes", maxBody)})
			case !namePattern.MatchString(q.Name):
				answer(w, http.StatusBadRequest, reply{Error: "a key's name must match " + namePattern.String()})
			case needsCurve && q.Curve != Ed25519 && q.Curve != P256:
				answer(w, http.StatusBadRequest, reply{Error: "the curve must be ed25519 or p256"})
			default:
				if output, err := call(r.Context(), q); err != nil {
					answer(w, http.StatusBadGateway, reply{Error: err.Error()})
				} else {
					answer(w, http.StatusOK, reply{Output: output})
				}
			}
		})
	}
	handle(createPath, true, func(ctx context.Context, q request) ([]byte, error) { return s.Create(ctx, q.Name, q.Curve) })
	handle(signPath, true, func(ctx context.Context, q request) ([]byte, error) { return s.Sign(ctx, q.Name, q.Curve, q.Input) })
	handle(wrapPath, false, func(ctx context.Context, q request) ([]byte, error) { return s.Wrap(ctx, q.Name, q.Input) })
	handle(unwrapPath, false, func(ctx context.Context, q request) ([]byte, error) { return s.Unwrap(ctx, q.Name, q.Input) })
	return mux
}

func answer(w http.ResponseWriter, status int, r reply) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(r) // the caller has gone
}
