package deploy

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/token"
)

// small is the file that the tests edit. Its lines are numbered from the first [[log]].
const small = `[[log]]
name = "old"
period = "1s"
sequencers = [{ name = "seq", address = "s:1" }]

[[log.cell]]
name = "a"
replicas = [
  { name = "a-1", address = "a:1", public = "a:2" },
  { name = "a-2", address = "a:3", public = "a:4", memory = "1GiB" },
]

[[log.cell]]
name = "b"

[[log.cell.replicas]]
name = "b-1"
address = "b:1"
public = "b:2"
`

const successor = `
[[log]]
name = "new"
sequencers = [{ name = "new-seq", address = "n:1" }]
cell = [{ name = "a", replicas = [{ name = "new-a", address = "n:2", public = "n:3" }] }]
`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// initText runs Init on the small file with each pair of texts replaced.
func initText(dir string, o Options, edits ...string) error {
	spec, err := parseSpec("c.toml", []byte(strings.NewReplacer(edits...).Replace(small)))
	if err != nil {
		return err
	}
	return Init(dir, spec, o)
}

func deployed(t *testing.T, edits ...string) string {
	dir := t.TempDir()
	if err := initText(dir, Options{}, edits...); err != nil {
		t.Fatal(err)
	}
	return dir
}

func open(t *testing.T, dir string) *Folder {
	f := must(Open(dir))
	t.Cleanup(f.Close)
	return f
}

func files(dir string) map[string]string {
	all := map[string]string{}
	fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() {
			all[path] = string(must(os.ReadFile(filepath.Join(dir, path))))
		}
		return nil
	})
	return all
}

func wantError(t *testing.T, err error, want string) {
	if t.Helper(); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestMistakesAreNamedWithTheirLine(t *testing.T) {
	for _, test := range [][3]string{
		{`name = "old"`, `name = old`, "c.toml:2: "},
		{`name = "old"`, `name = "Old/.."`, "c.toml:2: the log name"},
		{`period`, `perido`, `c.toml:3: there is no setting called "perido"`},
		{`period = "1s"`, "period = '1s'\nPeriod = '30s'", `c.toml:4: "Period" is the same setting as "period" on line 3`},
		{`period = "1s"`, "period = '1s'\n'period' = '30s'", `c.toml:4: `},
		{`"s:1"`, `"s:1", ADDRESS = "s:2"`, `c.toml:4: "ADDRESS" is the same setting`},
		{`"b:2"`, "'b:2'\n[[Log]]\nname = 'new'", `c.toml:20: "Log" is the same setting`},
		{`[[log]]`, "\x1f\x8b", `compressed with gzip`},
		{`"1s"`, `"1"`, `c.toml:3: "1" is not a duration`},
		{`"1s"`, `1000000000`, `c.toml:3: a number alone`},
		{`"1s"`, `"1ms"`, `c.toml:3: period must be at least`},
		{`"1s"`, `"10s"`, `c.toml:3: period must be at most 4s`},
		{`period = "1s"`, `suite = "rsa"`, `c.toml:3: kt: unknown suite`},
		{`period = "1s"`, `partition_bits = 13`, `c.toml:3: partition_bits must be`},
		{`period = "1s"`, `partition_bits = 0`, `c.toml:3: partition_bits must be at least 1`},
		{`period = "1s"`, `sealed = true`, `c.toml:3: a log cannot be sealed without`},
		{`"s:1" }`, `"s:1" }, { name = "two", address = "s:2" }`, `c.toml:4: log "old" has 2 sequencers`},
		{`"s:1"`, `"s:1", public = "s:2"`, `c.toml:4: a sequencer serves no phones`},
		{`"s:1"`, `"0.0.0.0:1"`, `c.toml:4: address "0.0.0.0:1" cannot be dialled`},
		{`name = "a"`, "name = \"a\"\nupstream = \"z\"", `c.toml:8: log "old" has no cell "z"`},
		{`name = "a"`, "name = \"a\"\nlookups = true", `c.toml:8: cell "a" cannot both vote and be a lookup cell`},
		{`name = "a"`, "name = \"a\"\nupstream = \"a\"", `c.toml:8: the upstreams of cell "a" form a loop`},
		{`, public = "a:4"`, ``, `c.toml:10: replica "a-2" needs public`},
		{`"1GiB"`, `"1GB"`, `c.toml:10: "1GB" is not an amount of memory`},
		{`memory`, `memroy`, `c.toml:10: there is no setting called "memroy"`},
		{`name = "b"`, `name = "a"`, `c.toml:14: the old log's cell name "a" is already used at c.toml:7`},
		{`name = "b-1"`, ``, `c.toml:16: the node name is missing`},
		{`"b-1"`, `"a-2"`, `c.toml:17: the node name "a-2" is already used at c.toml:10`},
		{`"b:1"`, `"b:99999"`, `c.toml:18: address "b:99999" is not`},
		{`"b:2"`, `"a:1"`, `c.toml:19: the address "a:1" is already used at c.toml:9`},
		{`"b:2"`, "\"b:2\"\n[tokens]\nkeys = \"absent.jwks\"", `c.toml:21: the key set absent.jwks`},
	} {
		dir := t.TempDir()
		if wantError(t, initText(dir, Options{}, test[0], test[1]), test[2]); Exists(dir) {
			t.Errorf("%s: a deployment was written", test[1])
		}
	}
}

func TestUnsafeChangesWriteNothing(t *testing.T) {
	dir := deployed(t)
	before := files(dir)
	for want, edits := range map[string][]string{
		`log "old" must stay`:               {`"old"`, `"renamed"`},
		`c.toml:3: suite cannot change`:     {`period = "1s"`, `suite = "p256"`},
		`idle_lease cannot change`:          {`period = "1s"`, `idle_lease = "10s"`},
		`c.toml:4: sequencers cannot`:       {`"seq"`, `"other"`},
		`changes the voting cells a, b`:     {`"a-2"`, `"a-3"`, `"b-1"`, `"b-2"`},
		`changes the voting cells b, c`:     {`name = "b"`, `name = "c"`},
		`"b-1" is a replica elsewhere`:      {`"b-1"`, `"b-2"`, `period = "1s"`, `movers = [{ name = "b-1", address = "m:1" }]`},
		`phones accept a window of at most`: {`"b:2"`, `"b:2"` + successor + `window = "1440h"`},
		`must stay as log number 1: phones`: {"[[log]]\n", successor + "[[log]]\n"},
	} {
		if wantError(t, initText(dir, Options{}, edits...), want); !maps.Equal(files(dir), before) {
			t.Fatalf("%s: the folder changed", want)
		}
	}
	os.RemoveAll(filepath.Join(dir, "secrets"))
	wantError(t, initText(dir, Options{}), "put them back")
}

func TestAddingALogChangesNoKeyAndCreatesOnlyThatLog(t *testing.T) {
	dir := deployed(t)
	nodeDir := open(t, NodeFolder(dir, "a-1"))
	os.RemoveAll(Data(NodeFolder(dir, "seq")))
	before := files(dir)
	if err := initText(dir, Options{}, `"b:2"`, `"b:2"`+successor); err != nil {
		t.Fatal(err)
	}
	after := files(dir)
	for path, content := range before {
		if name := filepath.Base(path); after[path] != content && !slices.Contains([]string{"cluster.json", "public.json", "secrets.json", "addresses.json"}, name) {
			t.Errorf("%s changed", path)
		}
	}
	if after["nodes/seq/data/snapshot"] != "" || after["nodes/new-seq/data/snapshot"] == "" {
		t.Error("a log must be created with its keys, and only then")
	}
	if !must(nodeDir.Reload()) || nodeDir.Layout().Log("new").Predecessor != "old" || must(nodeDir.Reload()) {
		t.Error("the node folder did not take the change up exactly once")
	}
}

func TestEachKeyIsOnlyWhereItIsNeeded(t *testing.T) {
	dir := t.TempDir()
	if err := Init(dir, must(ReadSpec("../../../deploy/cluster.toml")), Options{}); err != nil {
		t.Fatal(err)
	}
	keys, operator := must(ReadKeys(t.Context(), dir, "old")), open(t, dir)
	for path, content := range files(dir) {
		if info := must(os.Stat(filepath.Join(dir, path))); (info.Mode()&0o077 != 0) != (path == AddressesFile) {
			t.Errorf("%s has the mode %v, and others must be able to read only the archive", path, info.Mode())
		}
		holder := layout.Identity{Name: strings.Split(path+"/", "/")[1]}
		if n := operator.Node(holder.Name); n != nil {
			holder = n.Identity
		}
		for role, secret := range map[layout.Role]Secret{layout.Sequencer: keys.Signing, layout.Replica: keys.VRF} {
			needs := holder.Role == role && holder.Log == "old" || holder.IsShared() && role == layout.Replica
			want := path == secretsFile || needs && strings.HasSuffix(path, keysFile)
			if strings.Contains(content, fmt.Sprintf("%x", secret[:])) != want {
				t.Errorf("%s: holding the %s's key should be %v", path, role, want)
			}
		}
	}
	if mode := must(os.Stat(filepath.Join(dir, ArchiveDir))).Mode().Perm(); mode != 0o755 {
		t.Errorf("a web server cannot read an archive of mode %v", mode)
	}
	if public := must(ReadPublic(filepath.Join(dir, PublicFile))); len(public.Logs[0].URLs) != 2 || strings.Contains(public.Authorities, "PRIVATE") {
		t.Errorf("the public file is %+v", public)
	}
}

func TestReloadKeepsTheLastGoodReading(t *testing.T) {
	dir := deployed(t)
	nodeDir := NodeFolder(dir, "a-1")
	past := files(nodeDir)
	if err := asking.RenewCertificates(dir); err != nil {
		t.Fatal(err)
	}
	f, good := open(t, nodeDir), files(nodeDir)
	for want, wrong := range map[string]map[string]string{
		"is older than":   past,
		"another node":    files(NodeFolder(dir, "b-1")),
		"unknown":         {identityFile: files(NodeFolder(deployed(t), "a-1"))[identityFile]},
		"end of JSON":     {manifestFile: good[manifestFile][:100]},
		"program reads":   {manifestFile: strings.Replace(good[manifestFile], "cluster 1", "cluster 99", 1)},
		"it lists no log": {manifestFile: `{"format": "keyferry cluster 1"}`},
	} {
		for _, path := range []string{identityFile, keysFile, manifestFile} {
			content, replaced := wrong[path]
			if !replaced {
				content = good[path]
			}
			durable.Save(filepath.Join(nodeDir, path), []byte(content))
		}
		f.stamp = "" // the file system's clock is too coarse for changes this quick
		_, err := f.Reload()
		if wantError(t, err, want); f.Revision() != 2 || f.Credentials().Identity.Name != "a-1" {
			t.Errorf("%s: the reading changed", want)
		}
	}
}

func TestANodeRefusesTwoSafeChangesAsOne(t *testing.T) {
	dir := deployed(t)
	node, operator := open(t, NodeFolder(dir, "seq")), open(t, dir)
	if err := errors.Join(initText(dir, Options{}, `"a-2"`, `"a-3"`), initText(dir, Options{}, `"a-2"`, `"a-3"`, `"b-1"`, `"b-2"`)); err != nil {
		t.Fatal(err)
	}
	_, err := node.Reload()
	if wantError(t, err, "voting cells a, b"); !must(operator.Reload()) {
		t.Error("the operator's folder did not follow")
	}
}

func TestARetiredLogNeedsNoNodes(t *testing.T) {
	dir := deployed(t, `"b:2"`, `"b:2"`+successor)
	wantError(t, initText(dir, Options{}, small, "[[log]]\nname = 'old'\n"+successor), "has 0 sequencers")
	if err := initText(dir, Options{}, small, "[[log]]\nname = 'old'\nsealed = true\n"+successor); err != nil {
		t.Fatal(err)
	}
	if l := open(t, dir).Layout(); len(l.Nodes()) != 2 || l.Log("new").Predecessor != "old" {
		t.Errorf("the layout has the nodes %v", layout.Names(l.Nodes()))
	}
}

func TestMachinesWithOneSeedAgree(t *testing.T) {
	var folders []*Folder
	for _, name := range []string{"a-1", "b-1"} {
		dir := t.TempDir()
		if err := initText(dir, Options{Seed: []byte("seed"), Only: func(n string) bool { return n == name }}); err != nil || Exists(NodeFolder(dir, "seq")) {
			t.Fatal(err)
		}
		folders = append(folders, open(t, dir), open(t, NodeFolder(dir, name)))
	}
	operator, far := folders[0], folders[3]
	must(operator.Credentials().Certificate.Leaf.Verify(x509.VerifyOptions{Roots: far.Credentials().Roots()}))
	must(must(token.NewVerifier(far.TokenPolicy())).Verify([]byte(operator.Minter().Lookup(time.Hour, 0)), time.Now()))
	if !bytes.Equal(operator.Layout().Logs[0].Configuration, far.Layout().Logs[0].Configuration) {
		t.Error("the logs' keys differ")
	}
	if one, other := deployed(t), deployed(t); must(ReadKeys(t.Context(), one, "old")) == must(ReadKeys(t.Context(), other, "old")) {
		t.Error("keys repeat without a seed")
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "c.toml")
	durable.Save(path, []byte("\uFEFF"+strings.ReplaceAll(strings.TrimSpace(small), "\n", "\r\n")))
	if spec := must(ReadSpec(path)); spec.Logs[0].Cells[1].Replicas[0].Public != "b:2" {
		t.Errorf("read %+v", spec)
	}
}

func FuzzSpec(f *testing.F) {
	f.Add([]byte(small + successor))
	f.Add([]byte("log = [{}]\nregistrar.name = 'r'"))
	f.Fuzz(func(t *testing.T, text []byte) {
		spec, err := parseSpec("c.toml", text)
		if err != nil {
			return
		}
		r := newReview(spec)
		if r.check(); r.err() == nil && spec.Tokens.Keys == "" {
			s := &secrets{Logs: map[string]logSecrets{}}
			s.addLogs(spec, Options{})
			if n := len(byName(r.manifest(s).Layout)); n != len(spec.Members()) {
				t.Errorf("the layout has %d of %d nodes", n, len(spec.Members()))
			}
		}
	})
}

func TestASealedLogChangesOneCellAtATimeToo(t *testing.T) {
	dir := deployed(t, `"b:2"`, `"b:2"`+successor)
	sealed := []string{`"b:2"`, `"b:2"` + successor, `sequencers = [{ name = "seq", address = "s:1" }]`, "sealed = true"}
	if err := initText(dir, Options{}, sealed...); err != nil {
		t.Fatal(err)
	}
	wantError(t, initText(dir, Options{}, append(sealed, `"a-2"`, `"a-3"`, `"b-1"`, `"b-2"`)...), "voting cells a, b")
	if err := initText(dir, Options{}, append(sealed, `"a-2"`, `"a-3"`)...); err != nil {
		t.Fatal(err)
	}
}

func TestTheOnlyCellLosesNoReplica(t *testing.T) {
	dir := deployed(t)
	without := small[:strings.Index(small, "[[log.cell]]\nname = \"b\"")]
	if err := initText(dir, Options{}, small, without); err != nil {
		t.Fatal(err)
	}
	wantError(t, initText(dir, Options{}, small, strings.Replace(without, `"a-2"`, `"a-3"`, 1)), "the only copies")
}
