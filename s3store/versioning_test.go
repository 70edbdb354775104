package s3store

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOnlyABucketThatNeverHadVersioningKeepsNothing(t *testing.T) {
	t.Parallel()
	const unknown, down = "will not say", "an error"
	refusal := func(code string) string { return "<Error><Code>" + code + "</Code><Message>no</Message></Error>" }
	for _, c := range []struct {
		status     int
		body, want string
	}{
		{http.StatusOK, `<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"/>`, ""},
		{http.StatusOK, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", "versioning or object lock"},
		{http.StatusOK, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>", "only suspended"},
		{http.StatusOK, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>", unknown},
		{http.StatusOK, "", down},
		{http.StatusForbidden, refusal("AccessDenied"), unknown},
		{http.StatusNotImplemented, refusal("NotImplemented"), unknown},
		{http.StatusMethodNotAllowed, "", unknown},
		{http.StatusForbidden, refusal("InvalidAccessKeyId"), down},
		{http.StatusNotFound, refusal("NoSuchBucket"), down},
		{http.StatusInternalServerError, refusal("InternalError"), down},
	} {
		s := openInProcess(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		})
		s.firstPause = time.Millisecond
		got, err := s.KeepsDeleted(t.Context())
		if err != nil {
			got = down
		}
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("an answer of %d %s gives %q and %v, want %q", c.status, c.body, got, err, c.want)
		}
	}
}
