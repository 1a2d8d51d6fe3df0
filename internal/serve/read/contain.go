package read

import (
	"fmt"
	"runtime"
	"strings"

	"keyferry.example/keyferry/api"
)

// Panicked is the message that a server logs for a read that met a bug.
const Panicked = "a read has panicked, and was refused"

var errPanicked = api.Errorf(api.Unavailable, "this server failed to answer that request")

// contain, when deferred, makes a panic fail one read and not the server. A phone repeats a request at
// server after server, so one that met a bug would otherwise end them all. Reads change nothing that
// lasts, and release every lock by a deferred call.
func (r *Path) contain(err *error) {
	switch cause := recover(); cause.(type) {
	case nil:
	case error, string:
		r.logger.Error(Panicked, "cause", cause, "at", callers())
		*err = errPanicked
	default: // the simulator is ending the task
		panic(cause)
	}
}

// callers leaves out the arguments that a stack trace shows, which may be parts of labels or keys.
func callers() string {
	var (
		counters [24]uintptr
		lines    []string
	)
	frames := runtime.CallersFrames(counters[:runtime.Callers(4, counters[:])])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		lines = append(lines, fmt.Sprintf("%s:%d", frame.Function, frame.Line))
	}
	return strings.Join(lines, " < ")
}
