package cli

import (
	"strings"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func printDeepCells(g *grid, cells []*tampv1.DeepCell) {
	if len(cells) == 0 {
		return
	}
	g.row()
	g.row("DEEPEST CELL OF", "PARTITION", "WINDOW", "RUNS", "WAITING", "TARGET", "WRITERS MAY ADD")
	for _, c := range cells[:min(len(cells), shownTables)] {
		allowed := "any number"
		if c.AllowedRunsPerSecond > 0 {
			allowed = rate(c.AllowedRunsPerSecond) + " a second"
		}
		g.row(c.Table, c.Partition, c.Window, words.Count(c.Runs), words.Count(c.WaitingRuns), words.Count(uint64(c.TargetRuns)), allowed)
	}
}

func printHeldBackTables(g *grid, tables []*tampv1.HeldBackTable) {
	if len(tables) == 0 {
		return
	}
	g.row()
	g.row("HELD BACK", "WRITERS", "PRODUCERS", "WHY")
	for _, t := range tables[:min(len(tables), shownTables)] {
		g.row(t.Table, words.Count(t.WaitingWriters), strings.Join(t.Producers, ","), t.Reason)
	}
}
