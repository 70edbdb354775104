package level0

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// packRuns packs runs whose paths all start with prefixLen bytes of prefix. They have no position or origin yet.
func packRuns(runs []*tampv1.Run, prefixLen int) string {
	b := make([]byte, 0, 1024)
	for _, run := range runs {
		b = appendRun(b, Place{Cell: cellOf(run)}, origin{}, run.GetFiles(), prefixLen)
	}
	return string(b)
}

func cellOf(run *tampv1.Run) Cell { return Cell{run.GetPartition(), run.GetWindow()} }
