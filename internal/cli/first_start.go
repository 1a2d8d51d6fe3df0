package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
)

// startNewLogs offers the folder's vouchers to their logs: once before it returns, and then until stop is called.
func (a *app) startNewLogs(ctx context.Context, f *deploy.Folder, logs ...*layout.Log) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var first, all sync.WaitGroup
	first.Add(len(logs))
	for _, log := range logs {
		all.Go(func() { a.keepOffering(ctx, f, log, sync.OnceFunc(first.Done)) })
	}
	first.Wait()
	return func() {
		cancel()
		all.Wait()
	}
}

// keepOffering offers a log its voucher until that is gone or ctx ends. It calls offered after each attempt.
func (a *app) keepOffering(ctx context.Context, f *deploy.Folder, log *layout.Log, offered func()) {
	for {
		err := f.OfferVoucher(ctx, log)
		if err != nil {
			fmt.Fprintf(a.log, "The new log %s was not started: %v\n", log.Name, err)
		}
		offered()
		if err != nil || !f.HasVoucher(log) || host.Sleep(ctx, host.OS{}, deploy.VoucherPoll) != nil {
			return
		}
	}
}

// startLogInPlace offers a sequencer's log its voucher, if the node folder still lies under nodes/ in the operator's folder.
func (a *app) startLogInPlace(ctx context.Context) {
	nodeDir, err := filepath.Abs(a.dir)
	if err != nil {
		return
	}
	f, err := deploy.Open(filepath.Dir(filepath.Dir(nodeDir)))
	if err != nil { // the node folder has been copied to its own machine
		return
	}
	defer f.Close()
	if n := f.Node(filepath.Base(nodeDir)); n != nil && n.Role == layout.Sequencer {
		a.keepOffering(ctx, f, f.Layout().Log(n.Log), func() {})
	}
}
