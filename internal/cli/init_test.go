package cli_test

import (
	"fmt"
	"net"
	"os"

	"github.com/rogpeppe/go-internal/testscript"
)

// addresses is "addresses FILE...": it replaces $ADDRESS1 to $ADDRESS3 in cluster files. Since init tries
// each node's address, they are listeners of the script's own, which hang up at once.
func addresses(ts *testscript.TestScript, _ bool, files []string) {
	for i := range 3 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		ts.Check(err)
		ts.Defer(func() { l.Close() })
		ts.Setenv(fmt.Sprint("ADDRESS", i+1), l.Addr().String())
		go hangUp(l)
	}
	for _, name := range files {
		ts.Check(os.WriteFile(ts.MkAbs(name), []byte(os.Expand(ts.ReadFile(name), ts.Getenv)), 0o600))
	}
}

func hangUp(l net.Listener) {
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		conn.Close()
	}
}
