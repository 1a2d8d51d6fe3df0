package deploy

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestAFolderReadsTheLogsFilesThatItLacksFromThePublishedArchive(t *testing.T) {
	published := &fstest.MapFile{Data: []byte("published")}
	server := httptest.NewServer(http.FileServerFS(fstest.MapFS{"01/index": published, "02/index": published}))
	defer server.Close()
	f := open(t, deployed(t))
	f.config.Load().Archive = server.URL
	must(0, os.CopyFS(filepath.Join(f.Dir, ArchiveDir), fstest.MapFS{"01/index": {Data: []byte("own")}}))
	for name, want := range map[string]string{"01/index": "own", "02/index": "published", "03/index": ""} {
		if got, err := f.Archive()(t.Context(), name); string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%s is %q, with the error %v", name, got, err)
		}
	}
}
