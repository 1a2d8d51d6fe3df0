package deploy

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/platform/durable"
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
			if must(voucherOf(f.Dir, log.Name).spend(log)) {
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
		if err := f.ForgoVoucher(log, false); err != nil || f.HasVoucher(log) {
			t.Fatalf("it gave %v, and the voucher is left: %t", err, f.HasVoucher(log))
		}
	}
}

func TestAFolderWithNoStampAssumesThatTheVoucherIsOut(t *testing.T) {
	f, colleague := open(t, deployed(t)), t.TempDir()
	must(0, os.CopyFS(colleague, os.DirFS(f.Dir)))
	must(0, initText(f.Dir, Options{}, `"b:2"`, `"b:2"`+successor))
	share := func(path string) {
		must(0, durable.Save(filepath.Join(colleague, must(filepath.Rel(f.Dir, path))), must(os.ReadFile(path))))
	}
	share(filepath.Join(f.Dir, manifestFile))
	other := open(t, colleague)
	added := other.Layout().Logs[1]
	if other.ForgoVoucher(added, false) == nil {
		t.Error("a folder that was given only the manifest may vouch while the voucher is valid")
	}
	if must(voucherMayBeOut(colleague, added, time.Now().Add(voucherLife+time.Minute))) {
		t.Error("it may not vouch once the voucher has expired")
	}
	must(0, other.ForgoVoucher(added, true))

	must(0, f.ForgoVoucher(added, false))
	share(voucherOf(f.Dir, added.Name).stampFile)
	must(0, other.ForgoVoucher(added, false))
}

func TestAVoucherIsStillSentIfNothingCanBeSaved(t *testing.T) {
	f := open(t, deployed(t))
	log := f.Layout().Logs[0]
	block(voucherOf(f.Dir, log.Name).stampFile)
	if spent, err := voucherOf(f.Dir, log.Name).spend(log); !spent || err != nil || f.HasVoucher(log) {
		t.Errorf("it gave %t and %v", spent, err)
	}
}
