package rules

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
)

// CellRead returns the cell that a writer says it has read.
func CellRead(read *tampv1.CellVersion) runstore.Cell {
	return runstore.Cell{Partition: read.GetPartition(), Window: read.GetWindow()}
}

// appendRuns packs runs whose paths all start with prefixLen bytes of prefix. They have no position or origin yet.
func appendRuns(b []byte, runs []*tampv1.Run, prefixLen int) []byte {
	for _, run := range runs {
		b = runstore.AppendRun(b, runstore.Place{Cell: CellOf(run)}, runstore.Origin{}, run.GetFiles(), prefixLen)
	}
	return b
}

// CellOf returns a run's cell.
func CellOf(run *tampv1.Run) runstore.Cell {
	return runstore.Cell{Partition: run.GetPartition(), Window: run.GetWindow()}
}
