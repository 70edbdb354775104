package s3store

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// clearKeys leaves no source of keys configured, and returns the path of the shared credentials file.
func clearKeys(t *testing.T) string {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	dir := t.TempDir()
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(dir, "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "credentials"))
	return filepath.Join(dir, "credentials")
}

// signers returns the access key of each of n requests.
func signers(t *testing.T, n int) (string, error) {
	seen := make(chan string, n)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, scope, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		key, _, _ := strings.Cut(scope, "/")
		seen <- key + r.Header.Get("X-Amz-Security-Token")
	}))
	defer server.Close()
	s, err := Open(&tampv1.Store{Endpoint: server.URL, Bucket: "bucket"})
	if err != nil {
		t.Fatal(err)
	}
	s.firstPause = time.Millisecond
	var keys []string
	for range n {
		if err := put(t.Context(), s, "a", nil); err != nil {
			return "", err
		}
		keys = append(keys, <-seen)
	}
	return strings.Join(keys, " "), nil
}

func wantSigners(t *testing.T, want string) {
	t.Helper()
	if got, err := signers(t, len(strings.Fields(want))); err != nil || got != want {
		t.Errorf("signed by %q, %v; want %q", got, err, want)
	}
}

func TestKeysComeFromTheEnvironmentAndThenTheSharedFile(t *testing.T) {
	profiles := "[default]\naws_access_key_id=file\naws_secret_access_key=s\n[other]\naws_access_key_id=other\naws_secret_access_key=s\n"
	if err := os.WriteFile(clearKeys(t), []byte(profiles), 0o600); err != nil {
		t.Fatal(err)
	}
	wantSigners(t, "file")
	t.Setenv("AWS_PROFILE", "other")
	wantSigners(t, "other")
	t.Setenv("AWS_PROFILE", "absent")
	_, err := signers(t, 1)
	wantOutage(t, err, "absent")
	t.Setenv("AWS_ACCESS_KEY_ID", "env")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "s")
	t.Setenv("AWS_SESSION_TOKEN", "+token")
	wantSigners(t, "env+token")
}

func TestNoServiceIsAskedForKeysUnlessOneIsNamed(t *testing.T) {
	clearKeys(t)
	if roleSource() != nil {
		t.Fatal("a service would be asked")
	}
	_, err := signers(t, 1)
	wantOutage(t, err, "set AWS_ACCESS_KEY_ID")
}

func TestInstanceMetadataGivesKeysAndRenewsThem(t *testing.T) {
	var issued atomic.Int64
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut && r.URL.Path == "/latest/api/token":
			fmt.Fprint(w, "session")
		case r.Header.Get("X-Aws-Ec2-Metadata-Token") != "session":
			w.WriteHeader(http.StatusUnauthorized)
		case strings.HasSuffix(r.URL.Path, "/role"):
			// The first keys have expired by their second use.
			n := issued.Add(1)
			expiry := time.Now().Add(time.Duration(n-1)*time.Hour - time.Second)
			fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":"role%d","SecretAccessKey":"s","Token":"+t","Expiration":%q}`, n, expiry.Format(time.RFC3339))
		default:
			fmt.Fprint(w, "role")
		}
	}))
	defer mock.Close()
	clearKeys(t)
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", mock.URL)
	wantSigners(t, "role1+t role2+t role2+t")

	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	_, err := signers(t, 1)
	wantOutage(t, err, "no AWS credentials")
	if issued.Load() != 2 {
		t.Error("the service was asked although it is disabled")
	}
}
