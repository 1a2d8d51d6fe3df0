package gateway

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
)

// fromPage sends what a browser would for a page of some origin.
func (r *rig) fromPage(origin, method string, op api.Op) (*http.Response, []byte) {
	request := must(http.NewRequestWithContext(r.Context(), method, "https://"+r.address+api.PathPrefix+string(op), nil))
	request.Header.Set("Origin", origin)
	request.Header.Set("Accept-Encoding", "gzip, br")
	request.Header.Set(api.HeaderAcceptEncoding, api.CompactEncoding)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: r.credentials.Roots()}, DisableKeepAlives: true}
	response := must(transport.RoundTrip(request))
	defer response.Body.Close()
	return response, must(io.ReadAll(response.Body))
}

//nolint:bodyclose // fromPage does
func TestOnlyListedOriginsMayReadReplies(t *testing.T) {
	const page = "https://chat.example"
	for _, c := range []struct {
		origins []string
		want    string
	}{
		{nil, ""},
		{[]string{"https://chat.example:8443", "http://chat.example", "https://chat.example.org"}, ""},
		{[]string{"https://other.example", page}, page},
		{[]string{"*"}, page},
	} {
		r := newRig(t, 1<<30, mirror)
		r.config.Origins = func() []string { return c.origins }
		preflight, _ := r.fromPage(page, http.MethodOptions, api.OpSearch)
		answer, _ := r.fromPage(page, http.MethodPost, api.OpHead)
		refusal, _ := r.fromPage(page, http.MethodPost, api.OpSearch)
		for _, response := range []*http.Response{preflight, answer, refusal} {
			if got := response.Header.Get("Access-Control-Allow-Origin"); got != c.want {
				t.Errorf("with %q, a reply of status %d allows %q, want %q", c.origins, response.StatusCode, got, c.want)
			}
		}
		passed := preflight.StatusCode == http.StatusNoContent && strings.Contains(preflight.Header.Get("Access-Control-Allow-Headers"), "Authorization")
		if passed != (c.want != "") || refusal.StatusCode != http.StatusUnauthorized || r.calls.Load() != 1 {
			t.Errorf("with %q: preflight %s, a search with no token %s, %d calls", c.origins, preflight.Status, refusal.Status, r.calls.Load())
		}
	}
}

func TestAPageGetsItsEncodingUnderOurOwnHeader(t *testing.T) {
	response, body := newRig(t, 1<<30, mirror).fromPage("https://chat.example", http.MethodPost, api.OpHead) //nolint:bodyclose // fromPage does
	if response.Header.Get("Content-Encoding") != "" || response.Header.Get(api.HeaderEncoding) != api.CompactEncoding {
		t.Fatalf("the headers are %v", response.Header)
	}
	if got := string(must(api.Expand(body, api.MaxReply))); got != `head 0 "anyone" ` {
		t.Errorf("the body is %q", got)
	}
}
