package collector_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/s3store"
)

// listsNothing is a store that serves its objects, and leaves them all out of its listings.
type listsNothing struct{ *onebox.Store }

func (listsNothing) List(context.Context, string, string) ([]s3store.Entry, error) { return nil, nil }

func TestAFolderThatIsListedAsEmptyIsNotBelievedIfItServesAFile(t *testing.T) {
	store, sizes := onebox.NewStore(), map[string]uint64{}
	for i := range 500 {
		path := fmt.Sprintf("folder/%03d", i)
		if sizes[path] = 1; i > 0 {
			if err := store.Put(t.Context(), path, strings.NewReader("x"), 1); err != nil {
				t.Fatal(err)
			}
		}
	}
	if missing, err := collector.Missing(t.Context(), chores.Machine{}, listsNothing{store}, sizes); err != nil || len(missing) != 1 {
		t.Errorf("%d files are called missing (%v), want only the first", len(missing), err)
	}
}
