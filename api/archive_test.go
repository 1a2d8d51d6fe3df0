package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt/archive"
)

func TestFetchFromAPlainFileServer(t *testing.T) {
	server := httptest.NewServer(http.FileServerFS(fstest.MapFS{
		"logs/ab/index": {Data: []byte("content")},
		"logs/ab/huge":  {Data: make([]byte, 3*archive.MaxFile)},
	}))
	defer server.Close()
	fetch := api.FetchFrom(server.Client(), server.URL+"/logs/")
	if got, err := fetch(t.Context(), "ab/index"); err != nil || string(got) != "content" {
		t.Errorf("got %q, %v", got, err)
	}
	if got, _ := fetch(t.Context(), "ab/huge"); len(got) != archive.MaxFile+1 {
		t.Errorf("read %d bytes of an oversized file", len(got))
	}
	if _, err := fetch(t.Context(), "ab/missing"); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("a missing file: %v", err)
	}
}
