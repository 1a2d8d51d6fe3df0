package site

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"log"
	"os"
	"os/exec"
	"syscall"
)

// Child is a second process of this program, with which values are exchanged.
type Child struct {
	Talk
	process *exec.Cmd
	in      io.Closer
}

// Talk is one side's end of that exchange.
type Talk struct {
	*gob.Encoder
	*gob.Decoder
}

func newTalk(in io.Reader, out io.Writer) Talk {
	return Talk{gob.NewEncoder(out), gob.NewDecoder(bufio.NewReaderSize(in, 1<<16))}
}

// Ask sends a value, and reads the one that comes back.
func (t Talk) Ask(question, answer any) error {
	if err := t.Encode(question); err != nil {
		return err
	}
	return t.Decode(answer)
}

const childVariable = "KEYFERRY_FLEET_CHILD"

// StartChild starts the process for a role, by way of start.
func StartChild(ctx context.Context, role string, start func(*exec.Cmd) error) (*Child, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := exec.CommandContext(ctx, program, role)
	process.Env, process.Stderr = append(os.Environ(), childVariable+"="+role), os.Stderr
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that an interrupt reaches only the parent
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return &Child{newTalk(out, in), process, in}, start(process)
}

// HangUp has the process end, as the end of the parent would.
func (c *Child) HangUp() { c.in.Close() }

// Stop hangs up, and waits for the process to end.
func (c *Child) Stop() error {
	c.HangUp()
	return c.process.Wait()
}

// RunIfChild, in the process for a role, calls run and exits. Run is to return once the parent has hung up.
func RunIfChild(role string, run func(Talk) error) {
	if os.Getenv(childVariable) != role {
		return
	}
	if err := run(newTalk(os.Stdin, os.Stdout)); !errors.Is(err, io.EOF) {
		log.Fatalf("the process of the %s: %v", role, err)
	}
	os.Exit(0)
}
