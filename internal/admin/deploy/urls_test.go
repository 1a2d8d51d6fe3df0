package deploy

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/platform/wire/addresses"
)

func withURLs(list string) []string { return []string{`period = "1s"`, "urls = [" + list + "]"} }

func TestPhonesAreGivenTheURLsAndToldOfChanges(t *testing.T) {
	dir := deployed(t)
	key := must(ReadPublic(filepath.Join(dir, PublicFile))).AddressKey
	own := []string{"https://a:2", "https://a:4", "https://b:2"}
	for _, step := range []struct {
		list, host      string
		urls, withdrawn []string
	}{
		{`"https://keys.example/old/"`, "keys.example", []string{"https://keys.example/old"}, own},
		{`"https://[2001:db8::1]:8443"`, "2001:db8::1", []string{"https://[2001:db8::1]:8443"}, append(own, "https://keys.example/old")},
		{"", "a", own, []string{"https://keys.example/old", "https://[2001:db8::1]:8443"}},
	} {
		for range 2 { // a repeat changes nothing
			if err := initText(dir, Options{}, withURLs(step.list)...); err != nil {
				t.Fatal(err)
			}
		}
		node := must(Open(NodeFolder(dir, "a-1")))
		node.Close()
		log, public := node.Layout().Logs[0], must(ReadPublic(filepath.Join(dir, PublicFile)))
		list := must(addresses.Open(must(os.ReadFile(filepath.Join(dir, AddressesFile))), key, nil))
		listed := list.Find(log.ID())
		if !slices.Equal(public.Logs[0].URLs, step.urls) || !slices.Equal(listed.URLs, step.urls) || !slices.Equal(listed.Withdrawn, step.withdrawn) ||
			!slices.Equal(slices.Sorted(slices.Values(log.IntroducedURLs())), step.urls) || list.Revision != public.Revision {
			t.Errorf("with %s, apps get %v, the record has %v, and the list is %+v", step.list, public.Logs[0].URLs, log.IntroducedURLs(), list)
		}
		if !slices.Equal(public.Logs[0].Withdrawn, step.withdrawn) {
			t.Errorf("with %s, apps are told to avoid %v", step.list, public.Logs[0].Withdrawn)
		}
		for _, host := range []string{step.host, "a"} {
			if err := node.WebCertificate().Leaf.VerifyHostname(host); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestMistakenURLsAreNamed(t *testing.T) {
	for list, want := range map[string]string{
		`"keys.example"`:                            "c.toml:3: \"keys.example\" must be an https URL",
		`"http://keys.example"`:                     "must be an https URL",
		`"https://keys.example/?log=old"`:           "must be an https URL",
		`"https://me:secret@keys.example"`:          "must be an https URL",
		`"https://:443"`:                            "must be an https URL",
		`"https://k.example", "https://k.example/"`: "is already used",
	} {
		wantError(t, initText(t.TempDir(), Options{}, withURLs(list)...), want)
	}
	wantError(t, initText(t.TempDir(), Options{}, `public = "a:2"`, `public = "a:2", url = "https://a"`), "only the registrar has a url")
}

func TestTokenKeysMayBeAnHTTPSURL(t *testing.T) {
	tokens := func(keys string) []string {
		return []string{"[[log]]", "[tokens]\nkeys = \"" + keys + "\"\nissuer = \"login\"\n[[log]]"}
	}
	const address = "https://login.example/keys?p=phones"
	node := must(Open(NodeFolder(deployed(t, tokens(address)...), "a-1")))
	defer node.Close()
	if got := node.TokenPolicy().KeysURL; got != address {
		t.Errorf("the node would fetch %q", got)
	}
	wantError(t, initText(t.TempDir(), Options{}, tokens("http://login.example/keys")...), "c.toml:2: keys must be a file or an https URL")
}

func TestTokenKeysNeedAnIssuer(t *testing.T) {
	wantError(t, initText(t.TempDir(), Options{}, "[[log]]", "[tokens]\nkeys = \"https://login.example/keys\"\n[[log]]"), "c.toml:2: [tokens] needs an issuer")
}
