package catalog

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnAlterationOfADroppedTableIsNotAnsweredByItsSuccessor(t *testing.T) {
	got := applyLines(t, New(0, 1, nil), `create_table {spec {name: "t" format: "f" restoring: "r"}}`, `drop_table {table: "t" id: 64}`,
		`create_table {spec {name: "t" format: "f"}}`, `alter_table {table: "t" id: 64 restored: true}`)
	if got.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_CONFLICT {
		t.Errorf("it gets %v", got)
	}
}
