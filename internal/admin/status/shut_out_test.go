package status

import (
	"net"
	"os"
	"syscall"
	"testing"
)

func TestAResetBesideRefusedCertificatesIsARefusalToo(t *testing.T) {
	failing := func(cause syscall.Errno) *Node {
		return &Node{State: "down", hungUp: isHangUp(&net.OpError{Op: "write", Err: os.NewSyscallError("write", cause)})}
	}
	reset, dead := failing(syscall.ECONNRESET), failing(syscall.ECONNREFUSED)
	if (&Report{Nodes: []*Node{reset, dead}}).noteShutOut(); reset.State != "down" {
		t.Errorf("with no refusal, a node that reset its connection is %s", reset.State)
	}
	if (&Report{Nodes: []*Node{{refuses: true}, reset, dead}}).noteShutOut(); reset.State != "refuses-certificate" || dead.State != "down" {
		t.Errorf("a node that reset its connection is %s, and a dead one %s", reset.State, dead.State)
	}
}
