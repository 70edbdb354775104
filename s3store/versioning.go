package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"strings"
)

const (
	keptAsVersions = "old versions, since "
	untilExpired   = ", until a lifecycle rule has expired them; the coordinators need s3:ListBucketVersions to see that"
)

// KeepsOnlyVersions reports whether an answer of KeepsDeleted is about versions, which a listing under [WithOldVersions] shows.
func KeepsOnlyVersions(answer string) bool { return strings.HasPrefix(answer, keptAsVersions) }

// KeepsDeleted returns what may keep an object's bytes in the bucket after the object is deleted, in words that can
// follow "kept by". It returns "" only if the bucket says that it has never had versioning. Object lock needs
// versioning, so that answer covers it too.
//
// A server that refuses the question has answered: it may keep anything. An error means that the store did not serve.
func (s *Store) KeepsDeleted(ctx context.Context) (string, error) {
	type configuration struct {
		XMLName xml.Name
		Status  string
	}
	answer, err := getDocument[configuration](ctx, s, call{verb: "asking about versioning", path: "of the bucket"}, url.Values{"versioning": {""}})
	failure, _ := errors.AsType[*callError](err)
	switch {
	case failure != nil && failure.refusesQuestion():
		return "perhaps old versions, since the bucket will not say whether it has versioning: " + failure.refusal.Error() +
			"; the coordinators need s3:GetBucketVersioning", nil
	case err != nil:
		return "", err
	case answer.XMLName.Local != "VersioningConfiguration":
		// A server that does not know the question takes it for a listing.
		return "perhaps old versions, since the bucket will not say whether it has versioning", nil
	case answer.Status == "Suspended":
		return keptAsVersions + "the bucket's versioning is only suspended" + untilExpired, nil
	case answer.Status != "":
		return keptAsVersions + "the bucket has versioning or object lock" + untilExpired, nil
	case strings.HasSuffix(s.host, "storage.googleapis.com"):
		return "perhaps Google Cloud Storage's soft delete, which is on by default and does not show through S3", nil
	}
	return "", nil
}

// refusesQuestion reports whether the server would give the same refusal again, with these keys.
func (e *callError) refusesQuestion() bool {
	status := e.refusal.status
	isFinal := status == http.StatusNotImplemented || http.StatusBadRequest <= status && status < http.StatusInternalServerError
	return isFinal && !throttled(e.refusal) && (e.refusal.Code == "" || !e.SparesObject())
}
