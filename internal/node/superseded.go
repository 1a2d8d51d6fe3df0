package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// The last process to start under a name is the one that counts. A supervisor restarts a process that has
// stopped for that reason, and the two would supersede each other for ever. So that process marks its folder.
var supersededFile = durable.File{Name: "superseded", Magic: "keyferry superseded 1\n"}

// markIfSuperseded marks the data folder if that is why the role has ended, and returns the error to report.
func markIfSuperseded(data *host.Held, ending error) error {
	if !errors.Is(ending, incarnation.ErrSuperseded) {
		return ending
	}
	return errors.Join(errSuperseded(data.Path), supersededFile.Save(data, &rpc.None{}))
}

// refuseSuperseded fails if the data folder has that mark.
func refuseSuperseded(data string) error {
	_, err := os.Stat(filepath.Join(data, supersededFile.Name))
	switch {
	case err == nil:
		return errSuperseded(data)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

func errSuperseded(data string) error {
	return fmt.Errorf("%w: its machine was cloned or replaced. To run the node here again, stop the other process and remove %s",
		incarnation.ErrSuperseded, filepath.Join(data, supersededFile.Name))
}
