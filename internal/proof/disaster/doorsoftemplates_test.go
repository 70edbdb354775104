package disaster

import "testing"

// The table is made again under a template whose retention the sample has outlived.
func TestEveryDoorJudgesARetentionThatCameFromATemplate(t *testing.T) {
	tryEveryDoor(t, tableState{
		mergeRule: "--append-only", emptied: true,
		closed: map[string]string{"put": "has expired", "import": "has expired", "salvage": "--undo-deletions"},
		reach: func(o operator, table string) {
			o.tamp("table", "template", "set", table, "--retain", "2d", "--window-length", "1h")
			tableStates()["remade"].reach(o, table)
		},
	})
}
