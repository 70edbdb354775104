package s3store

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func TestAListingOfOldVersionsShowsDeletedObjectsUntilThoseExpire(t *testing.T) {
	t.Parallel()
	s, ctx := open(t, storetest.StartMinIO(t).Store), t.Context()
	var paths []string
	for i := range 30 {
		paths = append(paths, fmt.Sprintf("a/%02d é/x", i))
		roundTrip(t, s, paths[i], []byte("rows"))
	}
	enable := sectionOf([]byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
	if err := s.send(ctx, request{method: http.MethodPut, query: url.Values{"versioning": {""}}, body: enable}, nil); err != nil {
		t.Fatal(err)
	}
	if keeps, err := s.KeepsDeleted(ctx); !KeepsOnlyVersions(keeps) {
		t.Fatalf("the bucket keeps %q: %v", keeps, err)
	}
	if failed := s.Delete(ctx, paths); len(failed) > 0 {
		t.Fatal(failed)
	}
	// An object from before the versioning has this version.
	if err := s.send(ctx, request{method: http.MethodDelete, path: paths[0], query: url.Values{"versionId": {"null"}}}, nil); err != nil {
		t.Fatal(err)
	}
	s.pageSizer.fewer.Store(PageSize - 7)
	var listed, folders []string
	if err := s.Walk(WithOldVersions(ctx), "a/", func(e Entry) { listed = append(listed, e.Path) }); err != nil || !slices.Equal(listed, paths[1:]) {
		t.Errorf("the old versions are %q: %v", listed, err)
	}
	if err := s.WalkChildren(WithOldVersions(ctx), "a/", func(path string) { folders = append(folders, path) }); err != nil || len(folders) < len(paths)-1 {
		t.Errorf("their folders are %q: %v", folders, err)
	}
	if page, err := s.List(WithOldVersions(ctx), "a/", paths[27]); err != nil || len(page) != 2 {
		t.Errorf("those after a path are %v: %v", page, err)
	}
}
