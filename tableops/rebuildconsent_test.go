package tableops

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/ancestry"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Only records from before level 5 lack the order.
func TestConsentTakesNoResultWhoseOrderIsAGuess(t *testing.T) {
	trace := &tampv1.FileTrace{Merges: []*tampv1.PastMerge{{Prefix: "3-", Position: 1, Inputs: []string{"1-a", "2-b"}, OrderGuessed: true}}}
	plan := ancestry.Of("3-x", trace, ancestry.Plain, func(string) bool { return true })
	r := &rebuild{table: &tampv1.Table{Spec: &tampv1.TableSpec{MergeRule: tampv1.MergeRule_MERGE_RULE_NEWEST_WINS}}}
	if refusal := r.refusalOfInexact(trace, plan); !strings.Contains(refusal, "order") {
		t.Errorf("the refusal is %q", refusal)
	}
}
