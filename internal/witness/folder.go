package witness

import (
	"errors"
	"fmt"
	"io/fs"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// FileName is the file in which a witness keeps its state.
const FileName = "witnessed"

// A witness keeps the first format until its log reserves or is closed, so that it can go back to 0.5.0 for as long as its log can.
var (
	file     = durable.File{Name: FileName, Magic: "keyferry witness 2\n"}
	headFile = durable.File{Name: file.Name, Magic: "keyferry witness 1\n"}
)

// headRecord is the content of headFile.
type headRecord protocol.WitnessState

func (r *headRecord) Code(c *wire.Codec) {
	protocol.CodeSignedRoot(&r.Head, c)
	c.Bytes(&r.Fork)
}

// record is the content of file.
type record protocol.WitnessState

func (r *record) Code(c *wire.Codec) {
	(*headRecord)(r).Code(c)
	r.Reserved.Code(c)
	r.Voted.Code(c)
	wire.Uint(c, &r.Closure)
}

func save(disk host.Disk, state *protocol.WitnessState) error {
	if state.Reserved.Size == 0 && state.Closure == protocol.Open {
		return headFile.Save(disk, (*headRecord)(state))
	}
	return file.Save(disk, (*record)(state))
}

// Check returns what a witness's folder holds, which is nothing if the folder is new.
func Check(disk host.Disk) (seen protocol.WitnessState, err error) {
	if headFile.Load(disk, (*headRecord)(&seen)) != nil {
		err = file.Load(disk, (*record)(&seen))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case errors.Is(err, durable.ErrDamaged):
		err = fmt.Errorf("%w: remove it while the log is running, and the witness starts again from the present head", err)
	}
	if len(seen.Fork) == 0 {
		seen.Fork = nil
	}
	return seen, err
}
