package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// The exit codes. Outside scripts rely on them.
const (
	exitDone = iota
	exitError
	exitUsage
	exitRefused
	exitMisbehaved
)

type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// misbehaviour is a lie that was found other than by a client's request.
type misbehaviour struct{ error }

func has[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

func exitCode(err error) int {
	refusal, refused := errors.AsType[*api.Error](err)
	switch {
	case has[usageError](err):
		return exitUsage
	case has[*client.MisbehaviorError](err), has[misbehaviour](err):
		return exitMisbehaved
	case has[*client.RefusedError](err), has[*client.ConflictError](err), errors.Is(err, client.ErrOutcomeUnknown),
		errors.Is(err, client.ErrLocked), has[*rpc.UnansweredError](err),
		refused && (refusal.Code.Temporary() || refusal.Code == api.Unfinished):
		return exitRefused
	default:
		return exitError
	}
}

// fail reports an error and returns the exit code for it.
func (a *app) fail(cmd *cobra.Command, err error) int {
	code, message := exitCode(err), strings.Map(harmless, err.Error())
	if errors.Is(err, context.Canceled) && code != exitMisbehaved && !errors.Is(err, client.ErrOutcomeUnknown) {
		code, message = exitError, "interrupted"
	}
	fmt.Fprintf(a.log, "keyferry: %s\n", strings.TrimSpace(message))
	if code == exitUsage {
		fmt.Fprintf(a.log, "Usage: %s\nSee '%s --help'.\n", cmd.UseLine(), cmd.CommandPath())
	}
	if a.json && !a.printed {
		_ = a.print(map[string]any{"error": message, "exit_code": code}, "") // the code tells even if this fails
	}
	return code
}

// harmless keeps a server's or a file's words from steering the terminal.
func harmless(r rune) rune {
	if r == '\n' || r == '\t' || unicode.IsPrint(r) {
		return r
	}
	return unicode.ReplacementChar
}
