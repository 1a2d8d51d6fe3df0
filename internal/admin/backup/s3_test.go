package backup_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyferry.example/keyferry/internal/admin/backup"
	"keyferry.example/keyferry/internal/admin/backup/bucket"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/retry"
)

var weed = flag.String("weed", "", "SeaweedFS's program, with which to run TestS3")

// startS3 runs SeaweedFS on this machine, and returns the settings that reach it.
func startS3(t *testing.T) map[string]string {
	dir, settings := t.TempDir(), map[string]string{"AWS_ACCESS_KEY_ID": "keyferry", "AWS_SECRET_ACCESS_KEY": "only-for-this-test"}
	identities := fmt.Appendf(nil, `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`,
		settings["AWS_ACCESS_KEY_ID"], settings["AWS_SECRET_ACCESS_KEY"])
	server := exec.CommandContext(t.Context(), *weed, "server", "-ip=127.0.0.1", "-dir=.", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=64",
		"-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
		"-s3.cert.file=s3.pem", "-s3.key.file=s3.key")
	flags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	// The ports are reserved for a cluster that never starts. Any other test could take one that the system chose.
	draft, err := local.Prepare(t.TempDir(), local.Shape{Logs: 1, Replicas: len(flags)})
	if err != nil {
		t.Fatal(err)
	}
	defer draft.Close()
	reserved := draft.Layout().Nodes()
	for i, name := range flags {
		server.Args = append(server.Args, fmt.Sprintf("-%s=%d", name, netip.MustParseAddrPort(reserved[i].Address).Port()))
	}
	log := new(bytes.Buffer)
	server.Dir, server.Env, server.Stdout, server.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log, log
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "s3.json"), identities, 0o600), writeCertificate(dir), server.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if server.Wait(); t.Failed() {
			t.Log(log)
		}
	})
	settings["AWS_ENDPOINT_URL"], settings["AWS_CA_BUNDLE"] = "https://"+reserved[0].Address, filepath.Join(dir, "s3.pem")
	return settings
}

// writeCertificate borrows that of package httptest, which signs itself and names the loopback address.
func writeCertificate(dir string) error {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	return errors.Join(err,
		os.WriteFile(filepath.Join(dir, "s3.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600),
		os.WriteFile(filepath.Join(dir, "s3.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}), 0o600))
}

// makeBuckets waits for the server, and makes the buckets "plain", "versioned" and "suspended".
func makeBuckets(ctx context.Context, settings map[string]string) error {
	authorities := x509.NewCertPool()
	encoded, err := os.ReadFile(settings["AWS_CA_BUNDLE"])
	if err != nil {
		return err
	}
	authorities.AppendCertsFromPEM(encoded)
	client := s3.New(s3.Options{
		HTTPClient:   &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}},
		BaseEndpoint: new(settings["AWS_ENDPOINT_URL"]), Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: settings["AWS_ACCESS_KEY_ID"], SecretAccessKey: settings["AWS_SECRET_ACCESS_KEY"]}, nil
		}),
	})
	for _, name := range []string{"plain", "versioned", "suspended"} {
		err := retry.Run(ctx, host.OS{}, retry.Policy{Pause: 200 * time.Millisecond, Patience: 2 * time.Minute}, func(int) error {
			_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name})
			return err
		})
		if err != nil {
			return err
		}
	}
	set := func(name string, status types.BucketVersioningStatus) error {
		_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &name, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
		return err
	}
	return errors.Join(set("versioned", types.BucketVersioningStatusEnabled), set("suspended", types.BucketVersioningStatusEnabled), set("suspended", types.BucketVersioningStatusSuspended))
}

func TestS3(t *testing.T) {
	if *weed == "" {
		t.Skip("run `make test-s3`")
	}
	settings := startS3(t)
	if err := makeBuckets(t.Context(), settings); err != nil {
		t.Fatal(err)
	}
	run := func(name string, story func(*testing.T, backup.Place)) {
		place, err := bucket.Open(bucket.Scheme+name, func(name string) string { return settings[name] })
		if err != nil {
			t.Fatal(err)
		}
		t.Run(name, func(t *testing.T) { story(t, place) })
	}
	for name, story := range backup.Stories {
		run("plain/"+name, story)
	}
	run("plain/race", swapAtOnce)
	run("plain", listManyObjects) // and none of those under the prefixes above
	for _, name := range []string{"versioned", "suspended"} {
		run(name, func(t *testing.T, place backup.Place) {
			if _, err := place.Lock(t.Context(), func() {}); !errors.Is(err, bucket.ErrVersioned) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func swapAtOnce(t *testing.T, place backup.Place) {
	for round := range 2 { // SeaweedFS takes seconds for each write that meets another
		var winners atomic.Int64
		old, _ := place.Get(t.Context(), "root")
		err := host.Each(host.OS{}, 3, 3, func(i int) error {
			err := place.Swap(t.Context(), "root", old, fmt.Append(nil, round, i))
			if err == nil {
				winners.Add(1)
			}
			return err
		})
		if !errors.Is(err, backup.ErrBusy) || winners.Load() != 1 {
			t.Errorf("round %d: %d swaps succeeded, and another got %v", round, winners.Load(), err)
		}
	}
}

func listManyObjects(t *testing.T, place backup.Place) {
	const moreThanAPage = 1001
	errPut := host.Each(host.OS{}, moreThanAPage, 8, func(i int) error { return place.Put(t.Context(), fmt.Sprint(i), []byte("x")) })
	if listed, err := place.List(t.Context()); errPut != nil || err != nil || len(listed) != moreThanAPage || listed["7"] != 1 {
		t.Errorf("%d objects are listed: %v, %v", len(listed), errPut, err)
	}
}
