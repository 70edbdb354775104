package iceberg

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestATableFromBeforeTheSafeDefaultsTakesBlindAppendsOnlyBelowLevel6(t *testing.T) {
	stale := &change{appends: []snapshot{{ID: 1}}, requirements: []requirement{{Type: assertRef, Ref: mainBranch}, {Type: "assert-current-schema-id", SchemaID: new(int64(-1))}}}
	for _, test := range []struct{ level6, safe, blind, conflicts bool }{
		{}, {safe: true, blind: true}, {safe: true, conflicts: true}, {level6: true, conflicts: true}, {level6: true, blind: true},
	} {
		table := &tampv1.Table{SafeRefusals: test.level6, Spec: &tampv1.TableSpec{
			FormatOptions: `{"sort_by":["id"],"columns":{"id":"INT64"}}`, SafeDefaults: test.safe, Iceberg: &tampv1.Iceberg{BlindAppends: test.blind},
		}}
		if _, err := new(Server).judge(t.Context(), nil, table, stale); isConflict(err) != test.conflicts || err != nil && !test.conflicts {
			t.Errorf("%+v: a stale append got %v", test, err)
		}
	}
}

// An append may read its table before the change, and begin its ingest after it.
func TestAnAppendThatWasJudgedBlindConflictsOnceAppendsAreStrict(t *testing.T) {
	blind, strict := &tampv1.TableSpec{Iceberg: &tampv1.Iceberg{}}, &tampv1.TableSpec{Iceberg: &tampv1.Iceberg{}, SafeDefaults: true}
	for _, test := range []struct {
		judged, later *tampv1.TableSpec
		conflicts     bool
	}{{blind, blind, false}, {blind, strict, true}, {strict, blind, false}, {strict, strict, false}} {
		if err := checkStillBlind(&tampv1.Table{Spec: test.judged}, &tampv1.Table{Spec: test.later}); isConflict(err) != test.conflicts {
			t.Errorf("%+v got %v", test, err)
		}
	}
}
