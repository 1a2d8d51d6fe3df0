package deploy

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

var noticeFile = filepath.Join(ArchiveDir, archive.NoticeName)

// publishers are the commands that say to publish the archive, and need no secrets.
var publishers = map[string]func(*Folder) error{
	"retire": (*Folder).TidyArchive,
	"trust":  func(f *Folder) error { return f.ChangeRecovery(func(r *Recovery) { r.RecoveryKeys = keysOf(2) }) },
}

func TestAColleaguesFolderPublishesNoEarlierAddresses(t *testing.T) {
	for change, c := range map[string]struct {
		apply    func(dir string) error
		outdates bool
	}{
		"an address":   {func(dir string) error { return initText(dir, Options{}, "[[log]]", withArchive, `"b:2"`, `"b:3"`) }, true},
		"an authority": {func(dir string) error { return asking.RotateAuthority(dir, Add) }, true},
		"certificates": {asking.RenewCertificates, false},
	} {
		for command, run := range publishers {
			dir := deployed(t, "[[log]]", withArchive)
			colleague, before := copied(t, dir), files(dir)
			must(0, c.apply(dir))
			deliver(files(dir), colleague)
			for _, folder := range []string{dir, colleague} {
				own := files(folder)[AddressesFile]
				must(0, run(open(t, folder)))
				if left, outdated := files(folder)[AddressesFile], c.outdates && own == before[AddressesFile]; outdated && left != "" || !outdated && left != own {
					t.Errorf("%s after a change of %s: the list was outdated: %v, and is now %q", command, change, outdated, left)
				}
			}
			if command == "trust" && c.outdates && files(colleague)[PublicFile] != files(dir)[PublicFile] {
				t.Errorf("after a change of %s, the colleague would ship:\n%s", change, files(colleague)[PublicFile])
			}
		}
	}
}

// Phones order the lists by revision, so one that says the same as the latest still cannot replace those between.
func TestAColleaguesListIsOutdatedByAChangeThatWasTakenBack(t *testing.T) {
	dir := deployed(t, "[[log]]", withArchive)
	moveTo := func(address string) { must(0, initText(dir, Options{}, "[[log]]", withArchive, `"b:2"`, address)) }
	moveTo(`"b:3"`)
	colleague := copied(t, dir)
	moveTo(`"b:2"`)
	moveTo(`"b:3"`)
	must(0, asking.RenewCertificates(dir))
	must(0, publishers["trust"](open(t, dir)))
	deliver(files(dir), colleague)
	for folder, stays := range map[string]bool{dir: true, colleague: false} {
		if must(0, publishers["retire"](open(t, folder))); (files(folder)[AddressesFile] != "") != stays {
			t.Errorf("the list should stay: %v", stays)
		}
	}
}

func TestAPublicFileIsNotRenewedFromOneThatLacksThisDirectorysAddressKey(t *testing.T) {
	dir, colleague := deployed(t, "[[log]]", withArchive), t.TempDir()
	keyless := must(ReadPublic(filepath.Join(dir, PublicFile)))
	keyless.AddressKey, keyless.Revision = nil, 0 // as release 0.2.0 wrote it
	deliver(files(dir), colleague)
	must(0, durable.Save(filepath.Join(colleague, manifestFile), asLastRelease(files(dir)[manifestFile])))
	for cause, file := range map[string]string{"has no address_key": string(encode(keyless)), "another directory": files(deployed(t))[PublicFile]} {
		must(0, durable.Save(filepath.Join(colleague, PublicFile), []byte(file)))
		if wantError(t, publishers["trust"](open(t, colleague)), cause); files(colleague)[PublicFile] != file {
			t.Errorf("a file of which %q is true was renewed", cause)
		}
	}
}

func TestAFolderWithOnlyConfigIsToldWhatItNeeds(t *testing.T) {
	dir, colleague := deployed(t, "[[log]]", withArchive), t.TempDir()
	firstApp := files(dir)
	must(0, asking.RotateAuthority(dir, Add))
	deliver(files(dir), colleague)
	wantError(t, publishers["trust"](open(t, colleague)), "however old")
	deliver(firstApp, colleague, PublicFile)
	for _, folder := range []string{dir, colleague} {
		must(0, publishers["trust"](open(t, folder)))
	}
	if files(colleague)[PublicFile] != files(dir)[PublicFile] {
		t.Errorf("the colleague would ship:\n%s", files(colleague)[PublicFile])
	}
}

func TestAListOfTheLastReleaseStaysWhileItIsTheLatest(t *testing.T) {
	dir := deployed(t, "[[log]]", withArchive)
	d := &deployment{dir: dir, secrets: must(readSecrets(dir)), manifest: &open(t, dir).config.Load().manifest}
	must(0, d.writeAddresses()) // with no authorities
	must(0, durable.Save(filepath.Join(dir, manifestFile), asLastRelease(files(dir)[manifestFile])))
	list := files(dir)[AddressesFile]
	if must(0, publishers["trust"](open(t, dir))); files(dir)[AddressesFile] != list {
		t.Error("it was removed")
	}
}

func TestAColleaguesFolderPublishesNoEarlierNotice(t *testing.T) {
	for command, run := range map[string]func(*Folder) error{
		"retire": publishers["retire"], "trust": publishers["trust"], "rotate": func(f *Folder) error { return asking.RenewCertificates(f.Dir) },
	} {
		dir := deployed(t, addSuccessor...)
		logs := open(t, dir).Layout().Logs
		signed := func(number uint64, holders byte) []byte {
			notice := chain.Notice{Number: number, Ends: []chain.End{{Log: logs[0].ID()}}, Successor: operator.AsSuccessor(logs[1])}
			for i := range holders {
				must(0, notice.Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{i}, ed25519.SeedSize))))
			}
			return must(notice.Encode())
		}
		latest := signed(2, 2)
		must(0, open(t, dir).ChangeRecovery(func(r *Recovery) { r.RecoveryKeys, r.Notice = keysOf(1), latest }))
		if _, err := os.Stat(filepath.Join(dir, noticeFile)); err == nil {
			t.Error("a notice came before its archives")
		}
		for i, c := range [][2][]byte{{signed(1, 3), latest}, {signed(2, 1), latest}, {signed(2, 3), signed(2, 3)}, {signed(3, 1), signed(3, 1)}} {
			must(0, durable.Save(filepath.Join(dir, noticeFile), c[0]))
			if must(0, run(open(t, dir))); files(dir)[noticeFile] != string(c[1]) {
				t.Errorf("%s left the wrong notice in case %d", command, i)
			}
		}
	}
}
