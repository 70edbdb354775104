// Package s3store keeps Tamp's files in a bucket of any S3 server.
//
// Every call retries what may pass, such as throttling, and gives up on a request that hangs. Its
// error matches fs.ErrNotExist only if the server said that the object is not there. Any other
// means that the store did not serve, refused credentials included.
package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/quarrystone/tamp/internal/socket"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Store is one bucket. It is safe for concurrent use.
type Store struct {
	core      *minio.Core
	bucket    string
	transport *http.Transport
	keys      *credentials.Credentials
	// timeout is for one request with a small body.
	timeout time.Duration
	// firstPause doubles with each retry.
	firstPause time.Duration
}

const (
	maxTries = 8
	// A request with a body gets more time, enough to send it at this rate.
	minBytesPerSecond = 256 << 10
)

// An Option changes how Open connects.
type Option func(*Store)

// WithKeys signs with these keys, in place of those of the environment and the shared files.
func WithKeys(accessKey, secretKey string) Option {
	return func(s *Store) { s.keys = credentials.NewStaticV4(accessKey, secretKey, "") }
}

// Open returns the store that a cluster's settings name. It sends no request.
func Open(config *tampv1.Store, options ...Option) (*Store, error) {
	endpoint, err := url.Parse(config.GetEndpoint())
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" ||
		endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the store's endpoint must be http://HOST[:PORT] or https://HOST[:PORT], with no path and no keys")
	}
	if err := s3utils.CheckValidBucketName(config.GetBucket()); err != nil {
		return nil, fmt.Errorf("the store's bucket cannot be %q: %w", config.GetBucket(), err)
	}
	s := &Store{
		bucket: config.GetBucket(),
		transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         dial,
			TLSHandshakeTimeout: 10 * time.Second,
			MaxIdleConnsPerHost: 1024,
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
		},
		keys:       credentials.New(&ambientKeys{}),
		timeout:    30 * time.Second,
		firstPause: 40 * time.Millisecond,
	}
	for _, option := range options {
		option(s)
	}
	s.core, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      s.keys,
		Secure:     endpoint.Scheme == "https",
		Region:     cmp.Or(config.GetRegion(), s3utils.GetRegionFromURL(*endpoint), "us-east-1"),
		Transport:  s.transport,
		MaxRetries: 1, // minio's retries would not cover reading a response's body.
	})
	if err != nil {
		return nil, fmt.Errorf("opening the store at %s: %w", endpoint, err)
	}
	// For AWS, minio would otherwise go to a dual-stack host, past the private DNS or the firewall rule of the one that was given.
	s.core.SetS3EnableDualstack(strings.Contains(endpoint.Hostname(), ".dualstack."))
	return s, nil
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, network, address)
	return socket.Direct(conn), err
}

// Close ends idle connections. The store can still be used.
func (s *Store) Close() { s.transport.CloseIdleConnections() }

// do tries a request until it works, fails for good or has had its tries. The cause of a
// failure is kept as text, so that it cannot pass for a missing object or for the end of one.
func (s *Store) do(ctx context.Context, verb, path string, bodyBytes int, request func(context.Context) error) error {
	timeout := s.timeout + time.Duration(bodyBytes/minBytesPerSecond)*time.Second
	hung := 0
	for try := 1; ; try++ {
		tryCtx, cancel := context.WithTimeout(ctx, timeout)
		err := request(tryCtx)
		if err != nil && tryCtx.Err() != nil {
			hung++
			err = fmt.Errorf("no whole answer in %v", timeout)
		}
		cancel()
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("%s %s: %w", verb, path, ctx.Err())
		case err == fs.ErrNotExist: //nolint:errorlint // One that is wrapped is a local file's, such as a token's.
			return fmt.Errorf("%s %s: %w", verb, path, err)
		case try == maxTries || hung == 2 || !passing(err):
			if answer, ok := errors.AsType[minio.ErrorResponse](err); ok {
				err = fmt.Errorf("%w (%s)", err, answer.Code)
			}
			return fmt.Errorf("%s %s in bucket %s at %s: %s", verb, path, s.bucket, s.core.EndpointURL(), err.Error())
		}
		pause := s.firstPause << (try - 1)
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
		}
	}
}

// passing reports whether the same request might work a moment later.
func passing(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	switch answer.Code {
	case "":
		return !errors.Is(err, errNoKeys)
	case "SlowDown", "InternalError", "ServiceUnavailable", "RequestTimeout", "OperationAborted", "IncompleteBody", "BadDigest":
		return true
	case "ExistingObjectIsDirectory":
		// Stock versitygw says this to a PUT whose folder a DELETE has just removed.
		return true
	case minio.AccessDenied:
		// MinIO says this in the same race.
		return errors.Is(err, errWrite)
	}
	return answer.StatusCode == http.StatusTooManyRequests || answer.StatusCode == http.StatusRequestTimeout ||
		answer.StatusCode >= http.StatusInternalServerError && answer.StatusCode != http.StatusNotImplemented
}
