package iceberg_test

import (
	"fmt"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAPlanRepeatsNoComparisonWithNull(t *testing.T) {
	t.Parallel()
	const want = `"residual-filter":{"left":{"term":"id","type":"is-null"},"right":{"term":"id","type":"not-null"},"type":"or"}`
	r := newRig(t, &tampv1.Iceberg{})
	for _, filter := range []string{
		`{"term":"id","type":"lt","value":null}`,
		`{"type":"not","child":{"term":"id","type":"in","values":[1,null]}}`,
	} {
		if _, plan := r.ask("/t/plan", fmt.Sprintf(`{"snapshot-id":%d,"filter":%s}`, r.load()["main"], filter)); !strings.Contains(plan, want) {
			t.Error(plan)
		}
	}
}
