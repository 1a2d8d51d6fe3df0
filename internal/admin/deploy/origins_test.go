package deploy

import (
	"slices"
	"testing"
)

func TestOriginsAreKeptAsBrowsersWriteThem(t *testing.T) {
	dir := deployed(t, "[[log]]", `origins = ["HTTPS://Chat.Example:443/", "http://localhost:8080", "capacitor://localhost", "*"]`+"\n[[log]]")
	folder := must(Open(dir))
	defer folder.Close()
	want := []string{"https://chat.example", "http://localhost:8080", "capacitor://localhost", "*"}
	if got := folder.Origins(); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	for _, bad := range []string{"", "null", "chat.example", "https://chat.example/app", "https://*.example", "https://me@chat.example", "https://bücher.example"} {
		err := initText(t.TempDir(), Options{}, "[[log]]", `origins = ["`+bad+`"]`+"\n[[log]]")
		wantError(t, err, "is not an origin")
	}
}
