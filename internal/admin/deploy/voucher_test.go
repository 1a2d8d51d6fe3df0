package deploy

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAVoucherIsSpentOnceAndInitGivesNoSecond(t *testing.T) {
	f := open(t, deployed(t))
	log := f.Layout().Logs[0]
	must(0, initText(f.Dir, Options{}))
	if !f.HasVoucher(log) {
		t.Fatal("a new log has no voucher")
	}
	var spenders sync.WaitGroup
	var spent atomic.Int32
	for range 8 {
		spenders.Go(func() {
			if must(voucherOf(f.Dir, log.Name).spend()) {
				spent.Add(1)
			}
		})
	}
	if spenders.Wait(); spent.Load() != 1 {
		t.Errorf("%d callers spent the voucher", spent.Load())
	}
	must(0, initText(f.Dir, Options{}, `"b:2"`, `"b:2"`+successor))
	if added := open(t, f.Dir).Layout().Logs[1]; f.HasVoucher(log) || !f.HasVoucher(added) {
		t.Errorf("the first log has a voucher: %t; the added log has one: %t", f.HasVoucher(log), f.HasVoucher(added))
	}
}

func TestAVoucherIsVoidInACopyForAnotherLogAndOnceExpired(t *testing.T) {
	f, copied, now := open(t, deployed(t, `"b:2"`, `"b:2"`+successor)), t.TempDir(), time.Now()
	must(0, os.CopyFS(copied, os.DirFS(f.Dir)))
	log, other := f.Layout().Logs[0], f.Layout().Logs[1]
	original := voucherOf(f.Dir, log.Name)
	if !original.valid(log, now.Add(voucherLife/2)) {
		t.Error("the original is void")
	}
	for what, valid := range map[string]bool{
		"in a copy":       voucherOf(copied, log.Name).valid(log, now),
		"for another log": original.valid(other, now),
		"once expired":    original.valid(log, now.Add(voucherLife+time.Minute)),
	} {
		if valid {
			t.Errorf("the voucher is valid %s", what)
		}
	}
}

// The word may be given before the log can start, and nobody need run a command afterwards.
func TestVouchingForAFirstStartSpendsTheVoucher(t *testing.T) {
	f := open(t, deployed(t))
	log := f.Layout().Logs[0]
	for range 2 {
		if err := f.ForgoVoucher(log); err != nil || f.HasVoucher(log) {
			t.Fatalf("it gave %v, and the voucher is left: %t", err, f.HasVoucher(log))
		}
	}
}
