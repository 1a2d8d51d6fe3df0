// Package bucket keeps a backup in S3, or in any store that has its API and its conditional writes.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/internal/admin/backup"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/retry"
)

// Scheme starts the name of a place in a bucket: s3://BUCKET/PREFIX.
const Scheme = "s3://"

const (
	stallLimit  = 2 * time.Minute
	settleLimit = 15 * time.Second
	attempts    = 5
	// writerKey names the metadata in which each object has the ID of the Place that wrote it.
	writerKey      = "writer"
	removalsAtOnce = 8
)

// Place is a backup.Place under one prefix of a bucket.
type Place struct {
	client         *s3.Client
	bucket, prefix string
	writer         string // random, so that it knows its own write after a lost reply
}

// Open makes no call. The endpoint and the credentials come from the settings alone: the library's search for them, which
// would call a machine's metadata address, is not linked.
func Open(name string, setting func(string) string) (*Place, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(name, Scheme), "/")
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	credentials := aws.Credentials{AccessKeyID: setting("AWS_ACCESS_KEY_ID"), SecretAccessKey: setting("AWS_SECRET_ACCESS_KEY"), SessionToken: setting("AWS_SESSION_TOKEN")}
	switch endpoint, err := url.Parse(setting("AWS_ENDPOINT_URL")); {
	case bucket == "":
		return nil, errors.New("a place in a bucket is s3://BUCKET/PREFIX")
	case err != nil || endpoint.Host == "" || endpoint.Scheme != "https":
		return nil, errors.New("a backup holds every value in the clear, so a bucket needs an AWS_ENDPOINT_URL with TLS, such as https://s3.eu-west-1.amazonaws.com")
	case !credentials.HasKeys():
		return nil, errors.New("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	authorities, err := readAuthorities(setting("AWS_CA_BUNDLE"))
	if err != nil {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	client := s3.New(s3.Options{
		BaseEndpoint: new(setting("AWS_ENDPOINT_URL")), Region: cmp.Or(setting("AWS_REGION"), "us-east-1"), UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		HTTPClient:  newHTTPClient(stallLimit, authorities), RetryMaxAttempts: attempts,
	})
	return &Place{client, bucket, prefix, rand.Text()}, nil
}

// readAuthorities returns nil, which stands for the system's, if no file is named.
func readAuthorities(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	pool := x509.NewCertPool()
	encoded, err := os.ReadFile(path)
	if err == nil && !pool.AppendCertsFromPEM(encoded) {
		err = fmt.Errorf("%s has no certificate in PEM", path)
	}
	return pool, err
}

func statusOf(err error) int {
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}

// Get implements backup.Place.
func (p *Place) Get(ctx context.Context, name string) ([]byte, error) {
	found, err := p.get(ctx, name)
	return found.content, err
}

// stored is one state of an object.
type stored struct {
	content []byte
	tag     *string
	writer  string
}

var errCutShort = errors.New("the download was cut short")

// get repeats a download whose body fails. The library repeats a request only until it has the headers.
func (p *Place) get(ctx context.Context, name string) (stored, error) {
	policy := retry.Policy{Pause: 100 * time.Millisecond, Attempts: attempts, If: func(err error) bool { return errors.Is(err, errCutShort) }}
	return retry.Do(ctx, host.OS{}, policy, func(int) (stored, error) {
		out, err := p.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name)})
		if statusOf(err) == http.StatusNotFound {
			return stored{}, fmt.Errorf("%w: %w", fs.ErrNotExist, err)
		} else if err != nil {
			return stored{}, err
		}
		defer out.Body.Close()
		content, err := io.ReadAll(out.Body)
		if err != nil {
			return stored{}, fmt.Errorf("%w: %w", errCutShort, err)
		}
		return stored{content, out.ETag, out.Metadata[writerKey]}, nil
	})
}

// Put implements backup.Place. An upload that has begun outlasts ctx by up to settleLimit,
// since a store may save an abandoned one after its run has listed what to remove.
func (p *Place) Put(ctx context.Context, name string, content []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	upload, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(settleLimit, abandon) })()
	return p.put(upload, name, content, s3.PutObjectInput{})
}

// ErrVersioned reports a bucket in which a removed object would remain as an earlier version.
var ErrVersioned = errors.New("that bucket keeps versions, so erased values would never leave it. Suspending that is not enough: use a bucket that has never had versioning")

// put fails with backup.ErrBusy if a condition in the request does not hold.
func (p *Place) put(ctx context.Context, name string, content []byte, request s3.PutObjectInput) error {
	request.Bucket, request.Key, request.Body = &p.bucket, new(p.prefix+name), bytes.NewReader(content)
	request.Metadata = map[string]string{writerKey: p.writer}
	switch out, err := p.client.PutObject(ctx, &request); {
	case statusOf(err) == http.StatusPreconditionFailed, statusOf(err) == http.StatusConflict:
		return backup.ErrBusy
	case err == nil && cmp.Or(aws.ToString(out.VersionId), "null") != "null": // some stores number each upload, and keep only the last
		return p.Remove(ctx, probeName)
	default:
		return err
	}
}

// Swap implements backup.Place. It is safe even without the lock.
func (p *Place) Swap(ctx context.Context, name string, old, content []byte) error {
	held, err := p.get(ctx, name)
	condition := s3.PutObjectInput{IfMatch: held.tag}
	if errors.Is(err, fs.ErrNotExist) {
		condition.IfNoneMatch = new("*")
	} else if err != nil {
		return err
	}
	if !bytes.Equal(held.content, old) {
		return backup.ErrBusy
	}
	if err = p.put(ctx, name, content, condition); errors.Is(err, backup.ErrBusy) {
		// After a lost reply the library repeats the write, which then fails because its first attempt succeeded.
		if now, errGet := p.get(ctx, name); errGet != nil || now.writer == p.writer && bytes.Equal(now.content, content) {
			return errGet
		}
	}
	return err
}

// List implements backup.Place. It leaves out what is under longer prefixes.
func (p *Place) List(ctx context.Context) (map[string]int64, error) {
	lengths := map[string]int64{}
	for pages := s3.NewListObjectsV2Paginator(p.client, &s3.ListObjectsV2Input{Bucket: &p.bucket, Prefix: &p.prefix, Delimiter: new("/")}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, o := range page.Contents {
			lengths[strings.TrimPrefix(aws.ToString(o.Key), p.prefix)] = aws.ToInt64(o.Size)
		}
	}
	return lengths, nil
}

// Remove implements backup.Place.
func (p *Place) Remove(ctx context.Context, names ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(removalsAtOnce)
	for _, name := range names {
		group.Go(func() error {
			out, err := p.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name)})
			if err == nil && aws.ToBool(out.DeleteMarker) { // the store has only hidden the object
				return ErrVersioned
			}
			return err
		})
	}
	return group.Wait()
}
