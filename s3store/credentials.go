package s3store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// ambientKeys takes keys from the first source that is configured, and reports that source's
// failure. minio's own chain would hide it and go on unsigned.
type ambientKeys struct {
	source credentials.Provider
}

func (a *ambientKeys) IsExpired() bool { return a.source == nil || a.source.IsExpired() }

func (a *ambientKeys) Retrieve() (credentials.Value, error) { return a.RetrieveWithCredContext(nil) }

func (a *ambientKeys) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	a.source = nil
	sources := []credentials.Provider{&credentials.EnvAWS{}}
	role := roleSource()
	if role == nil || os.Getenv("AWS_PROFILE") != "" {
		sources = append(sources, &credentials.FileAWSCredentials{})
	} else {
		sources = append(sources, role)
	}
	for _, source := range sources {
		keys, err := source.RetrieveWithCredContext(cc)
		if err != nil && (source == role || !errors.Is(err, fs.ErrNotExist)) {
			return keys, fmt.Errorf("getting AWS credentials: %w", err)
		}
		if keys.AccessKeyID != "" && keys.SecretAccessKey != "" {
			a.source = source
			return keys, nil
		}
	}
	return credentials.Value{}, errNoKeys
}

var errNoKeys = errors.New("no AWS credentials are configured: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
	"add a profile to ~/.aws/credentials, or set AWS_EC2_METADATA_SERVICE_ENDPOINT to use an instance's role")

// roleSource returns nil unless the environment names a service that hands out a role's keys.
// Left to itself, minio's provider would try the link-local metadata address.
func roleSource() credentials.Provider {
	client := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{}}
	if os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "" {
		client.Transport = http.DefaultTransport // STS is a public service, so a proxy applies.
		return &credentials.IAM{Client: client}
	}
	if cmp.Or(os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != "" {
		return &credentials.IAM{Client: client}
	}
	endpoint := os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")
	if endpoint == "" || strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		return nil
	}
	return &credentials.IAM{Client: client, Endpoint: endpoint}
}
