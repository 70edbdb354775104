package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	"golang.org/x/sync/singleflight"
)

const (
	// Keys that expire are renewed when half of their life is left, or this much if that is less.
	renewAhead = 5 * time.Minute
	// Keys that do not expire are read again this often, in case they were rotated.
	rereadEvery = 5 * time.Minute
	// No source is asked more often than this while its last keys are still valid.
	minRenewalGap = time.Second
	loadTimeout   = 25 * time.Second
)

// A keySource gives the keys to sign with.
type keySource interface {
	get(ctx context.Context) (aws.Credentials, error)
	// replace is told of keys that the server has refused, and reports whether there are now others.
	replace(ctx context.Context, refused aws.Credentials) bool
}

type fixedKeys aws.Credentials

func (k fixedKeys) get(context.Context) (aws.Credentials, error) { return aws.Credentials(k), nil }

func (fixedKeys) replace(context.Context, aws.Credentials) bool { return false }

// ambientKeys caches the keys that the environment and the shared files lead to. It renews them in the
// background, and goes on with the old ones while they are valid, so a failing source stops no request early.
type ambientKeys struct {
	region  string
	cached  atomic.Pointer[cachedKeys]
	loading singleflight.Group
}

type cachedKeys struct {
	aws.Credentials
	askedAt, renewAt time.Time
}

func (a *ambientKeys) get(ctx context.Context) (aws.Credentials, error) {
	cached := a.cached.Load()
	if cached == nil || cached.Expired() {
		return a.await(ctx)
	}
	if time.Now().After(cached.renewAt) {
		a.renew(ctx)
	}
	return cached.Credentials, nil
}

func (a *ambientKeys) replace(ctx context.Context, refused aws.Credentials) bool {
	if time.Since(a.cached.Load().askedAt) >= minRenewalGap {
		// If the source fails, the server's refusal is still the error to report.
		_, _ = a.await(ctx)
	}
	now := a.cached.Load()
	return now.AccessKeyID != refused.AccessKeyID || now.SecretAccessKey != refused.SecretAccessKey || now.SessionToken != refused.SessionToken
}

func (a *ambientKeys) await(ctx context.Context) (aws.Credentials, error) {
	select {
	case result := <-a.renew(ctx):
		keys, _ := result.Val.(aws.Credentials)
		return keys, result.Err
	case <-ctx.Done():
		return aws.Credentials{}, ctx.Err()
	}
}

// renew asks the source, unless that is under way. The work outlasts ctx, since other calls may be waiting for it.
func (a *ambientKeys) renew(ctx context.Context) <-chan singleflight.Result {
	return a.loading.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
		defer cancel()
		keys, err := loadKeys(ctx, a.region)
		now := time.Now()
		if err != nil {
			if old := a.cached.Load(); old != nil {
				a.cached.Store(&cachedKeys{old.Credentials, now, now.Add(5 * minRenewalGap)})
			}
			return nil, err
		}
		rest := rereadEvery
		if life := keys.Expires.Sub(now); keys.CanExpire {
			rest = max(life/2, life-renewAhead, minRenewalGap)
		}
		a.cached.Store(&cachedKeys{keys, now, now.Add(rest)})
		return keys, nil
	})
}

var errNoKeys = errors.New("no AWS credentials are configured: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
	"add a profile with both keys to ~/.aws/credentials, or set AWS_EC2_METADATA_SERVICE_ENDPOINT to use an instance's role")

// loadKeys takes keys from the first source that is configured, and reports that source's failure.
func loadKeys(ctx context.Context, region string) (keys aws.Credentials, err error) {
	keys = aws.Credentials{
		AccessKeyID:     cmp.Or(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_ACCESS_KEY")),
		SecretAccessKey: cmp.Or(os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SECRET_KEY")),
		SessionToken:    os.Getenv("AWS_SESSION_TOKEN"),
	}
	if !keys.HasKeys() {
		if keys, err = loadThroughSDK(ctx, region); err != nil {
			return keys, err
		}
	}
	if !printable(keys.AccessKeyID + keys.SessionToken) {
		return aws.Credentials{}, errors.New("the AWS access key or session token has a space, a line break or a character outside ASCII")
	}
	return keys, nil
}

// namesInstanceMetadata reports whether the environment gives the address of an instance's metadata service.
// Left to itself, the SDK would try the link-local one.
func namesInstanceMetadata() bool {
	return os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT") != "" && !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true")
}

func loadThroughSDK(ctx context.Context, region string) (aws.Credentials, error) {
	options := []func(*config.LoadOptions) error{
		config.WithDefaultRegion(region),
		config.WithLogger(logging.Nop{}),
		config.WithRetryMaxAttempts(1),
		// The SDK would report keys as expired some minutes early.
		config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = 0 }),
	}
	if !namesInstanceMetadata() {
		options = append(options, config.WithEC2IMDSClientEnableState(imds.ClientDisabled))
	}
	// A named profile comes before a role that the environment gives, and the default profile comes after.
	source := "the default profile"
	switch profile := os.Getenv("AWS_PROFILE"); {
	case profile != "":
		source, options = fmt.Sprintf("the profile %q", profile), append(options, config.WithSharedConfigProfile(profile))
	case namesInstanceMetadata() || cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"),
		os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != "":
		source, options = "this machine's role", append(options, config.WithSharedConfigFiles([]string{}), config.WithSharedCredentialsFiles([]string{}))
	}
	loaded, err := config.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("reading the AWS settings of %s: %s", source, safeCause(err))
	}
	if aws.IsCredentialsProvider(loaded.Credentials, &ec2rolecreds.Provider{}) && !namesInstanceMetadata() {
		return aws.Credentials{}, errNoKeys
	}
	keys, err := loaded.Credentials.Retrieve(ctx)
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("getting AWS credentials from %s: %s", source, safeCause(err))
	}
	return keys, nil
}

// safeCause describes a source's failure with none of the SDK's text, which may quote a file's line or a program's output.
func safeCause(err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return fmt.Sprintf("the service refused (%.60s)", refusal.ErrorCode())
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return fmt.Sprintf("its credential_process ended with status %d", exit.ExitCode())
	}
	if _, ok := errors.AsType[*processcreds.ProviderError](err); ok {
		return "its credential_process did not print valid keys as JSON"
	}
	if _, ok := errors.AsType[config.SharedConfigProfileNotExistError](err); ok {
		return "that profile, or its source_profile, is absent from the shared files"
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "a file that it names does not exist"
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "it did not answer in time"
	}
	return `it is incomplete or failed; the cause could quote a secret, so see it with "aws sts get-caller-identity"`
}
