//go:build interop

package s3store

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/proof/known"
)

func TestAgainstMinIO(t *testing.T) { testServer(t, storetest.StartMinIO(t).Store) }

func TestKnownBugMinIOsRestartHidesAnAbandonedUpload(t *testing.T) {
	first := storetest.StartMinIO(t)
	s := open(t, first.Store)
	if err := s.begin(t.Context(), &upload{Multipart: Multipart{Path: "dead/0.sst"}}); err != nil {
		t.Fatal(err)
	}
	wantUploads(t, s, "dead/", 1)
	first.Kill()
	uploads, err := open(t, storetest.StartMinIOIn(t, first.Dir).Store).ListMultiparts(t.Context(), "dead/")
	if err != nil {
		t.Fatal(err)
	} else if len(uploads) == 0 {
		err = errors.New("the upload is no longer listed")
	}
	known.Bug(t, err)
}
