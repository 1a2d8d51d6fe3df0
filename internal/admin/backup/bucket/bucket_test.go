package bucket

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// serve runs a store with TLS, and returns the settings that reach it.
func serve(t *testing.T, store http.Handler) map[string]string {
	server, bundle := httptest.NewTLSServer(store), filepath.Join(t.TempDir(), "authority.pem")
	t.Cleanup(server.Close)
	if err := os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_CA_BUNDLE": bundle, "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
}

func TestNothingIsSentWithoutTLS(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request came in the clear") }))
	defer plain.Close()
	settings := serve(t, http.RedirectHandler(plain.URL, http.StatusTemporaryRedirect))
	put := func() error {
		place, err := Open("s3://vault", func(name string) string { return settings[name] })
		if err != nil {
			return err
		}
		place.client = s3.New(place.client.Options(), func(o *s3.Options) { o.RetryMaxAttempts, o.Retryer = 1, aws.NopRetryer{} })
		_, errGet := place.Get(t.Context(), "object")
		return errors.Join(errGet, place.Put(t.Context(), "object", []byte("value")))
	}
	if err := put(); !errors.Is(err, errNoTLS) {
		t.Errorf("a redirect gave %v", err)
	}
	delete(settings, "AWS_CA_BUNDLE")
	if err := put(); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Errorf("a store of an unknown authority gave %v", err)
	}
	settings["AWS_ENDPOINT_URL"] = plain.URL
	if _, err := Open("s3://vault", func(name string) string { return settings[name] }); err == nil || !strings.Contains(err.Error(), "TLS") {
		t.Errorf("an endpoint without TLS gave %v", err)
	}
}

func TestABucketNeedsExplicitSettingsAndConditionalWrites(t *testing.T) {
	settings := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	without := func(missing string) (*Place, error) {
		return Open("s3://vault", func(name string) string {
			if name == missing {
				return ""
			}
			return settings[name]
		})
	}
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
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
