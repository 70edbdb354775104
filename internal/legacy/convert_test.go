package legacy

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/legacy/api"
	old "github.com/quarrystone/tamp/internal/legacy/level2/wire"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The old fields that no live message has. Whatever level 3 needs of them, convert takes by hand.
var leftBehind = []string{
	"CatalogHeader.placement", "CatalogHeader.promise",
	// It ordered reports that came through doors.
	"Divergence.checkpoint",
	// The inheritance has these.
	"CatalogHeader.stamps", "Starts.skipped", "Starts.paused_until_ms", "Starts.store_accepted",
	"Settings.store_accepted", "Settings.store_fence", "Settings.store_move",
}

// A live field may be deleted or renamed only together with a decision on the old data that it held.
func TestEveryOldFieldIsCarriedOrLeftOnPurpose(t *testing.T) {
	for _, pair := range [][2]proto.Message{
		{&old.CatalogHeader{}, &wire.CatalogHeader{}}, {&old.TableHeader{}, &wire.TableHeader{}}, {&old.KeptRuns{}, &wire.KeptRuns{}},
		{&old.SavedJob{}, &wire.SavedJob{}}, {&old.SavedLease{}, &wire.SavedLease{}}, {&old.SavedVerdicts{}, &wire.SavedVerdicts{}},
		{&old.DelayPromise{}, &wire.DelayPromise{}}, {&api.Placement{}, &tampv1.Placement{}}, {&api.Genesis{}, &tampv1.Genesis{}},
	} {
		compareFields(t, pair[0].ProtoReflect().Descriptor(), pair[1].ProtoReflect().Descriptor())
	}
}

func compareFields(t *testing.T, from, to protoreflect.MessageDescriptor) {
	for i := range from.Fields().Len() {
		was := from.Fields().Get(i)
		is, name := to.Fields().ByNumber(was.Number()), string(from.Name()+"."+was.Name())
		switch {
		case slices.Contains(leftBehind, name):
			if !to.ReservedRanges().Has(was.Number()) {
				t.Errorf("%s is left behind, so %s must reserve number %d", name, to.FullName(), was.Number())
			}
		case is == nil:
			t.Errorf("%s is lost: carry it over in convert.go, or list it in leftBehind", name)
		case is.Name() != was.Name() || is.Kind() != was.Kind() || is.Cardinality() != was.Cardinality():
			t.Errorf("%s would be read as %s", name, is.FullName())
		case was.Message() != nil:
			compareFields(t, was.Message(), is.Message())
		}
	}
}
