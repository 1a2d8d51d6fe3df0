package local

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"keyferry.example/keyferry/internal/node"
)

const nodeFolderVariable = "KEYFERRY_LOCAL_BUNDLE"

// RunIfNode lets a program other than keyferry start a Cluster. Call it first in main or TestMain:
// in a process that Start made, it runs the node and exits. Only such nodes obey Cut.
func RunIfNode() {
	nodeDir := os.Getenv(nodeFolderVariable)
	if nodeDir == "" {
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	w := newWiring(nodeDir)
	err := node.Run(ctx, nodeDir, node.Options{Dial: w.dial, Wrap: w.wrap})
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}
