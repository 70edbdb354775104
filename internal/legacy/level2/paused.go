package level2

// PausedByOperator reports which of a table's pauses someone is expected to end. Those of an exported table are meant to last.
func (t *tableState) PausedByOperator() (merging, deleting bool) {
	return t.mergingPaused && !t.exported, t.deletingPaused && !t.exported
}
