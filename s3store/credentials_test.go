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
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// clearKeys leaves no source of keys configured, and returns the path of the shared credentials file.
func clearKeys(t *testing.T) string {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	dir := t.TempDir()
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(dir, "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "credentials"))
	return filepath.Join(dir, "credentials")
}

// signers returns the access key of each of n requests.
func signers(t *testing.T, n int) (string, error) {
	seen := make(chan string, n)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"x"`)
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
	t.Setenv("AWS_EC2_METADATA_DISABLED", "")
	if namesInstanceMetadata() {
		t.Fatal("a service would be asked")
	}
	// This is a second guard, so that no change to the code can make the test dial the link-local address.
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	_, err := signers(t, 1)
	wantOutage(t, err, "set AWS_ACCESS_KEY_ID")
}

func TestInstanceMetadataGivesKeysAndRenewsThem(t *testing.T) {
	var issued atomic.Int64
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut && r.URL.Path == "/latest/api/token":
			w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "300")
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
	t.Setenv("AWS_EC2_METADATA_DISABLED", "")
	wantSigners(t, "role1+t role2+t role2+t")

	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	_, err := signers(t, 1)
	wantOutage(t, err, "no AWS credentials")
	if issued.Load() != 2 {
		t.Error("the service was asked although it is disabled")
	}
}

func writeFile(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestNoErrorQuotesASecret(t *testing.T) {
	const secret = "0123456789abcdef0123456789abcdef"
	for name, profile := range map[string]string{
		"a line lacks its sign":    "aws_access_key_id = a\naws_secret_access_key " + secret,
		"a line is indented":       "aws_access_key_id = a\n  " + secret + "\naws_secret_access_key = s",
		"a key is alone":           "aws_secret_access_key = " + secret,
		"a heading is not closed":  "[other " + secret,
		"a program prints no JSON": "credential_process = echo SecretAccessKey " + secret,
		"a program fails":          "credential_process = false " + secret,
		"a source is absent":       "role_arn = r\nsource_profile = " + secret,
	} {
		writeFile(t, clearKeys(t), "[default]\n"+profile+"\n")
		if _, err := signers(t, 1); err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("%s: %v", name, err)
		}
	}
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprintf(w, "<Error><Code>Echo</Code><Message>%s</Message></Error>", r.Header)
	})
	s.keys = fixedKeys{AccessKeyID: secret, SecretAccessKey: "swapped", SessionToken: "token-" + secret}
	if _, err := s.List(t.Context(), "", ""); err == nil || strings.Contains(err.Error(), secret) || strings.Contains(err.Error(), "token-") {
		t.Errorf("a server that repeats headers: %v", err)
	}
}

func TestACredentialProcessRunsOnce(t *testing.T) {
	path := clearKeys(t)
	writeFile(t, path+".sh", "echo >> "+path+`.runs; echo '{"Version":1,"AccessKeyId":"process","SecretAccessKey":"s"}'`)
	writeFile(t, path, "[default]\ncredential_process = sh "+path+".sh\n")
	wantSigners(t, "process process process")
	if runs, _ := os.ReadFile(path + ".runs"); len(runs) != 1 {
		t.Errorf("it ran %d times", len(runs))
	}
}

func TestAProfileAssumesARole(t *testing.T) {
	sts := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("RoleArn") != "arn:aws:iam::1:role/x" || !strings.Contains(r.Header.Get("Authorization"), "Credential=base/") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		fmt.Fprintf(w, `<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>role</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
			<SessionToken>+t</SessionToken><Expiration>%s</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>`,
			time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	}))
	defer sts.Close()
	writeFile(t, clearKeys(t), "[base]\naws_access_key_id=base\naws_secret_access_key=s\n")
	writeFile(t, os.Getenv("AWS_CONFIG_FILE"), "[profile prod]\nrole_arn=arn:aws:iam::1:role/x\nsource_profile=base\n")
	t.Setenv("AWS_PROFILE", "prod")
	t.Setenv("AWS_ENDPOINT_URL_STS", sts.URL)
	wantSigners(t, "role+t role+t")
}

func TestValidKeysOutlastTheirSourceAndRotatedOnesReplaceThem(t *testing.T) {
	path, source := clearKeys(t), &ambientKeys{}
	writeFile(t, path, "[default]\naws_access_key_id=old\naws_secret_access_key=s\n")
	old, err := source.get(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	age := func() { source.cached.Store(&cachedKeys{Credentials: old}) }

	// A tool that rotates the keys has emptied the file, and not yet written it.
	writeFile(t, path, "")
	age()
	if _, err := source.await(t.Context()); err == nil {
		t.Fatal("an empty file gave keys")
	}
	if keys, err := source.get(t.Context()); err != nil || keys.AccessKeyID != "old" {
		t.Fatalf("got %q, %v", keys.AccessKeyID, err)
	}

	writeFile(t, path, "[default]\naws_access_key_id=new\naws_secret_access_key=s\n")
	age()
	if !source.replace(t.Context(), old) {
		t.Error("refused keys were not read again")
	}
}

func TestAReadGoesOnWithNewKeysOnceTheOldHaveLostTheirRights(t *testing.T) {
	for code, status := range map[string]int{"AccessDenied": http.StatusForbidden, "TokenRefreshRequired": http.StatusBadRequest, "XAdminUserNotFound": http.StatusNotFound, "UnknownUser": http.StatusForbidden} {
		t.Run(code, func(t *testing.T) { wantNewKeysAfter(t, status, code) })
	}
}

func wantNewKeysAfter(t *testing.T, status int, code string) {
	t.Helper()
	path := clearKeys(t)
	writeFile(t, path, "[default]\naws_access_key_id=old\naws_secret_access_key=s\n")
	s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=new/") {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
			return
		}
		fmt.Fprint(w, "x")
	})
	source := &ambientKeys{}
	old, err := source.get(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	source.cached.Store(&cachedKeys{Credentials: old, renewAt: time.Now().Add(time.Hour)})
	s.keys = source
	writeFile(t, path, "[default]\naws_access_key_id=new\naws_secret_access_key=s\n")
	if _, err := get(t.Context(), s, "a", 0, 1); err != nil {
		t.Error(err)
	}
}

func TestANewSecretForTheSameAccessKeyChangesTheSignature(t *testing.T) {
	s, err := Open(&tampv1.Store{Endpoint: "http://store.invalid", Bucket: "bucket"})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) { // The time is signed too.
		sign := func(secret string) string {
			signed, err := s.sign(t.Context(), request{method: http.MethodGet}, aws.Credentials{AccessKeyID: "key", SecretAccessKey: secret})
			if err != nil {
				t.Fatal(err)
			}
			return signed.Header.Get("Authorization")
		}
		if old := sign("old"); sign("new") == old || sign("old") != old {
			t.Error("the signature does not follow the secret")
		}
	})
}
