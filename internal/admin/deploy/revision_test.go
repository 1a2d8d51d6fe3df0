package deploy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// start opens a node folder as its node does.
func start(t *testing.T, nodeDir string) *Folder {
	t.Helper()
	f, err := OpenNodeFolder(nodeDir, Data(nodeDir))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	if err := os.MkdirAll(Data(nodeDir), 0o700); err != nil {
		t.Fatal(err)
	}
	data, err := host.Hold(Data(nodeDir))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { data.Close() })
	_ = f.KeepIn(data) // as Trouble shows
	return f
}

// deliver puts some files of one node folder's config/ in another, or all of them.
func deliver(from map[string]string, to string, paths ...string) {
	for path, content := range from {
		if slices.Contains(paths, path) || paths == nil && filepath.Dir(path) == configDir {
			durable.Save(filepath.Join(to, path), []byte(content))
		}
	}
}

func rotated(t *testing.T, dir string, rotate func(string, Step) error, steps ...Step) {
	t.Helper()
	for _, step := range steps {
		if err := rotate(dir, step); err != nil {
			t.Fatal(err)
		}
	}
}

func TestNoFlippedBitChangesWhatANodeRunsOn(t *testing.T) {
	held := files(NodeFolder(deployed(t), "a-1"))
	for path, fresh := range map[string]func() document{manifestFile: func() document { return new(manifest) }, keysFile: func() document { return new(heldKeys) }} {
		sound := fresh()
		if err := decode([]byte(held[path]), sound); err != nil {
			t.Fatal(err)
		}
		for i := range len(held[path]) {
			flipped, got := []byte(held[path]), fresh()
			flipped[i] ^= 1 << (i % 3)
			if decode(flipped, got) == nil && !bytes.Equal(encode(got), encode(sound)) {
				t.Fatalf("%s was read with byte %d changed to %q", path, i, flipped[i])
			}
		}
	}
}

// asLastRelease takes from a manifest what release 0.4.0 did not write.
func asLastRelease(text string) []byte {
	var fields map[string]json.RawMessage
	json.Unmarshal([]byte(text), &fields)
	keepOnly(fields, "format", "revision", "layout", "resources", "archive", "origins", "withdrawn_urls", "accounts", "operator_keys", "recovery")
	var recovery map[string]json.RawMessage
	if json.Unmarshal(fields["recovery"], &recovery) == nil {
		keepOnly(recovery, "keys", "threshold", "notice", "revision")
		fields["recovery"] = must(json.Marshal(recovery))
	}
	return must(json.Marshal(fields))
}

func keepOnly(fields map[string]json.RawMessage, keys ...string) {
	maps.DeleteFunc(fields, func(key string, _ json.RawMessage) bool { return !slices.Contains(keys, key) })
}

func TestANodeFolderWithNoDigestOpensAndIsFollowed(t *testing.T) {
	dir := deployed(t)
	nodeDir := NodeFolder(dir, "a-1")
	earlier := asLastRelease(files(dir)[manifestFile])
	durable.Save(filepath.Join(dir, manifestFile), earlier)
	durable.Save(filepath.Join(nodeDir, manifestFile), bytes.Replace(earlier, []byte(`"end":256`), []byte(`"end":254`), 1))
	_, err := Open(nodeDir)
	wantError(t, err, "not its share")

	durable.Save(filepath.Join(nodeDir, manifestFile), earlier)
	f := start(t, nodeDir)
	durable.Save(filepath.Join(nodeDir, manifestFile), bytes.Replace(earlier, []byte(`"period":1`), []byte(`"period":31`), 1))
	_, err = f.Reload()
	wantError(t, err, "another revision 1")
	if err := initText(dir, Options{}); err != nil || !must(f.Reload()) || f.Revision() != 2 {
		t.Errorf("the next init gave %v, and the node is at revision %d", err, f.Revision())
	}
}

func TestAnInitOfTheLastReleaseThatChangesNothingIsNoFork(t *testing.T) {
	dir := deployed(t)
	must(0, initText(dir, Options{}, `"b:2"`, `"b:3"`)) // so that the manifest has each of this release's fields
	rotated(t, dir, asking.RotateTokenKey, Add)
	nodeDir, away := copied(t, NodeFolder(dir, "a-1")), copied(t, NodeFolder(dir, "seq"))
	node := start(t, nodeDir)
	start(t, away)
	running := &Usage{Revision: node.Revision(), Digest: node.Digest(), Bare: node.BareDigest()}
	rewritten := asLastRelease(files(dir)[manifestFile])
	durable.Save(filepath.Join(dir, manifestFile), rewritten)
	durable.Save(filepath.Join(nodeDir, manifestFile), rewritten)
	if err := open(t, dir).CheckNode("a-1", running); err != nil || start(t, nodeDir).Trouble() != "" {
		t.Errorf("the folder gave %v, and the node %q", err, start(t, nodeDir).Trouble())
	}
	rotated(t, dir, asking.RotateTokenKey, Switch, Drop)
	deliver(files(NodeFolder(dir, "seq")), away)
	if err, f := open(t, dir).CheckNode("a-1", running), start(t, away); err != nil || f.Revision() != 5 {
		t.Errorf("after a change the folder gave %v, and a node that saw only that is at revision %d: %s", err, f.Revision(), f.Trouble())
	}
}

func TestNodesThatWereGivenTheLastReleasesCopyFollowTheFolderThatWasNot(t *testing.T) {
	dir := deployed(t)
	err := open(t, dir).ChangeRecovery(func(r *Recovery) { r.Notice, r.Earlier = []byte("second"), [][]byte{[]byte("first")} })
	if err != nil {
		t.Fatal(err)
	}
	nodeDir := copied(t, NodeFolder(dir, "a-1"))
	start(t, nodeDir)
	durable.Save(filepath.Join(nodeDir, manifestFile), asLastRelease(files(dir)[manifestFile]))
	node := start(t, nodeDir)
	running := &Usage{Revision: node.Revision(), Digest: node.Digest(), Bare: node.BareDigest()}
	if err := open(t, dir).CheckNode("a-1", running); err != nil || node.Trouble() != "" {
		t.Errorf("the folder gave %v, and the node %q", err, node.Trouble())
	}
	rotated(t, dir, asking.RotateTokenKey, Add)
	deliver(files(NodeFolder(dir, "a-1")), nodeDir)
	if err, f := open(t, dir).CheckNode("a-1", running), start(t, nodeDir); err != nil || f.Revision() != 3 {
		t.Errorf("after a change the folder gave %v, and the node is at revision %d: %s", err, f.Revision(), f.Trouble())
	}
}

func TestTwoFoldersThatEachAddAnAuthorityAreToldApart(t *testing.T) {
	dir := deployed(t)
	colleague := copied(t, dir)
	rotated(t, dir, asking.RotateAuthority, Add)
	node := start(t, NodeFolder(dir, "a-1"))
	running := &Usage{Revision: node.Revision(), Digest: node.Digest(), Bare: node.BareDigest()}
	for _, step := range []Step{Add, Switch} {
		rotated(t, colleague, onWord.RotateAuthority, step)
		wantError(t, open(t, colleague).CheckNode("a-1", running), "two folders have changed the cluster")
	}
}

func TestALogKeepsALongPeriodThatAnEarlierReleaseGaveIt(t *testing.T) {
	dir := deployed(t)
	durable.Save(filepath.Join(dir, manifestFile), bytes.Replace(asLastRelease(files(dir)[manifestFile]), []byte(`"period":1`), []byte(`"period":5`), 1))
	if err := initText(dir, Options{}, `"1s"`, `"5s"`); err != nil {
		t.Error(err)
	}
	wantError(t, initText(dir, Options{}, `"1s"`, `"6s"`), "period must be at most")
}

func TestALogGainsNoMoreMoversThanPartitions(t *testing.T) {
	with := func(movers int) []string {
		text := "partition_bits = 1\nmovers = ["
		for i := range movers {
			text += fmt.Sprintf(`{ name = "mover-%d", address = "m:%[1]d" },`, i+1)
		}
		return []string{`period = "1s"`, text + "]"}
	}
	wantError(t, initText(t.TempDir(), Options{}, with(3)...), "at most 2, the number of partitions")
	dir := deployed(t, with(2)...)
	wantError(t, initText(dir, Options{}, with(3)...), "at most 2, the number of partitions")

	must(0, edit(dir, Options{}, func(d *deployment) error { // as an earlier release could
		old := d.manifest.Layout.Logs[0]
		third := *old.Movers[1]
		third.Name, third.Address = "mover-3", "m:3"
		old.Movers = append(old.Movers, &third)
		return nil
	}))
	must(0, initText(dir, Options{}, with(3)...))
	wantError(t, initText(dir, Options{}, with(4)...), "at most 2, the number of partitions")
}

func TestANodeNeverStartsFromAnEarlierRevision(t *testing.T) {
	dir := deployed(t)
	nodeDir := NodeFolder(dir, "a-1")
	first, f := files(nodeDir), start(t, nodeDir)
	rotated(t, dir, asking.RotateTokenKey, Add, Switch, Drop)
	must(f.Reload())
	good, trusted := files(nodeDir), f.TokenPolicy().Keys.Keys[0].ID
	for want, wrong := range map[string]map[string]string{
		"is older than": first,
		"end of JSON":   {manifestFile: good[manifestFile][:500]},
		"its digest":    {manifestFile: strings.Replace(good[manifestFile], `"revision": 4`, `"revision": 5`, 1)},
	} {
		deliver(wrong, nodeDir)
		f := start(t, nodeDir)
		if keys := f.TokenPolicy().Keys.Keys; f.Revision() != 4 || len(keys) != 1 || keys[0].ID != trusted || !strings.Contains(f.Trouble(), want) {
			t.Errorf("%s: it started at revision %d, with the trouble %q", want, f.Revision(), f.Trouble())
		}
		deliver(good, nodeDir)
		if must(f.Reload()); f.Trouble() != "" {
			t.Errorf("%s: with sound files it still says %q", want, f.Trouble())
		}
	}

	rotated(t, dir, asking.RotateAuthority, Add, Switch, Drop)
	start(t, nodeDir)
	deliver(first, nodeDir)
	_, err := OpenNodeFolder(nodeDir, Data(nodeDir))
	wantError(t, err, "revision 1 is older than 7")
}

func TestANodeStartsAfterMissingRevisionsAndOnAnothersData(t *testing.T) {
	dir := deployed(t)
	nodeDir, behind := NodeFolder(dir, "seq"), copied(t, NodeFolder(dir, "b-1"))
	start(t, nodeDir)
	if err := errors.Join(initText(dir, Options{}, `"a-2"`, `"a-3"`), initText(dir, Options{}, `"a-2"`, `"a-3"`, `"b-1"`, `"b-2"`)); err != nil {
		t.Fatal(err)
	}
	if f := start(t, nodeDir); f.Revision() != 3 || f.Trouble() != "" {
		t.Errorf("it started at revision %d, with the trouble %q", f.Revision(), f.Trouble())
	}
	record := files(Data(nodeDir))[keptFile]
	if regexp.MustCompile(`PRIVATE|signing`).MatchString(record) {
		t.Errorf("a secret is in the data folder:\n%s", record)
	}
	durable.Save(filepath.Join(Data(behind), keptFile), []byte(record))
	if f := start(t, behind); f.Revision() != 1 || f.Trouble() != "" {
		t.Errorf("on another's data it started at revision %d, with the trouble %q", f.Revision(), f.Trouble())
	}
}

func TestANodeTakesUpAStepOfARotationOnlyWhole(t *testing.T) {
	dir := deployed(t)
	machine := copied(t, NodeFolder(dir, "a-1"))
	f := start(t, machine)
	for _, step := range []Step{Add, Switch, Drop} {
		before := f.Revision()
		rotated(t, dir, asking.RotateAuthority, step)
		next, first := files(NodeFolder(dir, "a-1")), []string{manifestFile, identityFile}
		if step == Switch {
			first = []string{manifestFile, authoritiesFile}
		}
		deliver(next, machine, first...)
		if _, err := f.Reload(); err == nil || f.Revision() != before {
			t.Errorf("%s: it took up %v alone", step, first)
		}
		if deliver(next, machine); !must(f.Reload()) || f.Revision() != before+1 {
			t.Errorf("%s: it did not take up the whole", step)
		}
	}
}

func TestAFailedReloadIsTriedAgain(t *testing.T) {
	dir := deployed(t)
	path := filepath.Join(NodeFolder(dir, "a-1"), manifestFile)
	f := start(t, NodeFolder(dir, "a-1"))
	rotated(t, dir, asking.RotateTokenKey, Add)
	good, at := must(os.ReadFile(path)), must(os.Stat(path)).ModTime()
	put := func(content []byte) { os.WriteFile(path, content, 0); os.Chtimes(path, at, at) } // as chown does, it keeps the size and the time
	put(make([]byte, len(good)))
	_, first := f.Reload()
	if _, again := f.Reload(); first == nil || again != nil {
		t.Errorf("the error must be given once, and was %v and then %v", first, again)
	}
	if put(good); !must(f.Reload()) || f.Revision() != 2 {
		t.Error("the mended file was not read")
	}
}

func TestTwoFoldersThatMakeOneRevisionAreToldApart(t *testing.T) {
	dir := deployed(t)
	colleague := copied(t, dir)
	rotated(t, dir, asking.RotateTokenKey, Add)
	nodeDir := copied(t, NodeFolder(dir, "a-1"))
	node := start(t, nodeDir)
	running := &Usage{Revision: node.Revision(), Digest: node.Digest()}
	for range 2 { // at the same number, and then past it
		if err := onWord.RenewCertificates(colleague); err != nil {
			t.Fatal(err)
		}
		wantError(t, open(t, colleague).CheckNode("a-1", running), "two folders have changed the cluster")
		deliver(files(NodeFolder(colleague, "a-1")), nodeDir)
		if f := start(t, nodeDir); f.Digest() != running.Digest || !strings.Contains(f.Trouble(), "another revision 2") {
			t.Errorf("the node took up the other folder's change, with the trouble %q", f.Trouble())
		}
	}
	rotated(t, dir, asking.RotateTokenKey, Switch)
	if err := open(t, dir).CheckNode("a-1", running); err != nil {
		t.Errorf("a node that is only behind gave %v", err)
	}
}

func TestKeysFromAnOldBackupAreRefusedAtAStartToo(t *testing.T) {
	dir := deployed(t)
	backup, nodeDir := copied(t, dir), NodeFolder(dir, "a-1")
	if err := errors.Join(initText(dir, Options{}, addSuccessor...), initText(backup, Options{}, addSuccessor...)); err != nil {
		t.Fatal(err)
	}
	running := start(t, nodeDir).Layout().Log("new").ID()
	deliver(files(NodeFolder(backup, "a-1")), nodeDir)
	if f := start(t, nodeDir); f.Layout().Log("new").ID() != running || !strings.Contains(f.Trouble(), "other keys") {
		t.Errorf("the node started with other keys for the log, and the trouble %q", f.Trouble())
	}
}

func TestSecretsFromBeforeARotationDoNotUndoIt(t *testing.T) {
	for _, rotate := range []func(string, Step) error{asking.RotateTokenKey, asking.RotateAuthority} {
		dir := deployed(t)
		offline := files(dir)
		rotated(t, dir, rotate, Add, Switch, Drop)
		deliver(offline, dir, secretsFile)
		before := files(dir)
		if wantError(t, initText(dir, Options{}), "from before a rotation"); !maps.Equal(files(dir), before) {
			t.Error("the folder changed")
		}
		durable.Save(filepath.Join(dir, manifestFile), asLastRelease(before[manifestFile]))
		wantError(t, asking.RenewCertificates(dir), "from before a rotation")
	}
}

func TestAnInterruptedRotationIsFinishedByItsRepeat(t *testing.T) {
	for name, rotateWith := range map[string]func(Options, string, Step) error{"authority": Options.RotateAuthority, "token-key": Options.RotateTokenKey} {
		rotate := func(dir string, step Step) error { return rotateWith(onWord, dir, step) }
		start := deployed(t, small, tiny)
		for step, next := Add, map[Step]Step{Add: Switch, Switch: Drop}; step != ""; step = next[step] {
			run, other, trusted := func(dir string) error { return rotate(dir, step) }, cmp.Or(next[step], Add), map[Step]int{Add: 3, Switch: 3, Drop: 2}[step]
			interrupt(t, name+" "+string(step), start, run, func(t *testing.T, dir, path string) {
				rotate := rotate
				if path != secretsFile {
					rotate = func(dir string, step Step) error { return rotateWith(asking, dir, step) }
					wantError(t, rotate(dir, other), "was cut short")
					wantError(t, open(t, dir).CheckCurrent(t.Context(), AnyNodes), "was cut short")
				}
				rotated(t, dir, rotate, step)
				for _, node := range must(NodeFolders(dir)) {
					if c := open(t, NodeFolder(dir, node)).config.Load(); c.digest != open(t, dir).Digest() || len(c.Authorities)+len(c.OperatorKeys) != trusted {
						t.Errorf("%s is at revision %d, and trusts %v and %d token keys", node, c.Revision, c.Authorities, len(c.OperatorKeys))
					}
				}
			})
			rotated(t, start, rotate, step)
		}
	}
}

func TestAnotherChangeAfterAnInterruptedOneHasItsOwnNumber(t *testing.T) {
	dir := deployed(t)
	f, unblock := start(t, NodeFolder(dir, "seq")), block(filepath.Join(dir, manifestFile))
	wantError(t, initText(dir, Options{}, `"1s"`, `"3s"`), "cluster.json.new")
	unblock()
	must(f.Reload())
	if err := initText(dir, Options{}, `"1s"`, `"1500ms"`); err != nil || !must(f.Reload()) || f.Revision() != 3 {
		t.Errorf("init gave %v, and the node is at revision %d", err, f.Revision())
	}
}

func TestALeapThatNoNodeHasTakenUpCanBeUndone(t *testing.T) {
	dir := deployed(t)
	f, one := start(t, NodeFolder(dir, "seq")), []string{`"a-2"`, `"a-3"`}
	must(0, errors.Join(initText(dir, Options{}, one...), initText(dir, Options{}, append(one, `"b-1"`, `"b-2"`)...)))
	_, err := f.Reload()
	wantError(t, err, "undo the changes with init")
	if must(0, initText(dir, Options{}, one...)); !must(f.Reload()) || f.Node("a-3") == nil || f.Node("b-1") == nil {
		t.Errorf("the node is at revision %d", f.Revision())
	}
}
