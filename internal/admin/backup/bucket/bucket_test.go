package bucket

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
)

func TestABucketNeedsExplicitSettingsAndConditionalWrites(t *testing.T) {
	careless := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer careless.Close()
	settings := map[string]string{"AWS_ENDPOINT_URL": careless.URL, "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
	without := func(missing string) (*Place, error) {
		return Open("s3://vault", func(name string) string {
			if name == missing {
				return ""
			}
			return settings[name]
		})
	}
	for name := range settings {
		if _, err := without(name); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("without %s: %v", name, err)
		}
	}
	place, err := without("")
	if err == nil {
		_, err = place.Lock(t.Context(), func() {})
	}
	if err == nil || !strings.Contains(err.Error(), "If-Match") {
		t.Errorf("a store that accepts every write: %v", err)
	}
}

func TestNoModuleCanAskAMetadataAddressForCredentials(t *testing.T) {
	modules, err := os.ReadFile("../../../../go.mod")
	if err != nil || strings.Contains(string(modules), "ec2/imds") || strings.Contains(string(modules), "aws-sdk-go-v2/credentials") {
		t.Errorf("go.mod has the library's search for credentials, or is unreadable: %v", err)
	}
}

func TestALockLapses(t *testing.T) {
	now := time.Now()
	for left, want := range map[time.Duration]bool{-time.Second: false, time.Second: true, 2 * lockLife: true, time.Hour: false} {
		if isHeld(lapsingAt(now.Add(left)), now) != want {
			t.Errorf("with %v left: want %v", left, want)
		}
	}
}
