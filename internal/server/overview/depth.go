package overview

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	maxListedCells, maxListedHeldBack = 20, 20
	// A warning names this many tables.
	maxNamedTables = 3
)

// joinDepth ranks the leaders' deep cells, and their tables whose writers wait.
func (c *cluster) joinDepth() {
	for _, m := range c.Members {
		c.DeepCells = append(c.DeepCells, m.Status.GetDetail().GetDeepCells()...)
		c.HeldBackTables = append(c.HeldBackTables, m.Status.GetDetail().GetHeldBackTables()...)
	}
	c.DeepCells = ranked(c.DeepCells, (*tampv1.DeepCell).GetRuns, maxListedCells)
	c.HeldBackTables = ranked(c.HeldBackTables, (*tampv1.HeldBackTable).GetWaitingWriters, maxListedHeldBack)
	for _, held := range c.HeldBackTables {
		held.Reason = c.withSoundAdvice(held.Reason, held.Table, "")
	}
}

// ranked returns the largest items first, with one for each table: two members may both have led a shard while they were asked.
func ranked[T interface{ GetTable() string }](items []T, size func(T) uint64, most int) []T {
	slices.SortFunc(items, func(a, b T) int {
		return cmp.Or(cmp.Compare(size(b), size(a)), cmp.Compare(a.GetTable(), b.GetTable()))
	})
	seen := map[string]bool{}
	items = slices.DeleteFunc(items, func(item T) bool {
		repeated := seen[item.GetTable()]
		seen[item.GetTable()] = true
		return repeated
	})
	return items[:min(len(items), most)]
}

func heldBackWarnings(tables []*tampv1.HeldBackTable) []string {
	if len(tables) == 0 {
		return nil
	}
	var names []string
	for _, t := range tables[:min(len(tables), maxNamedTables)] {
		names = append(names, fmt.Sprintf("%q", t.Table))
	}
	if len(tables) > maxNamedTables {
		names = append(names, "others")
	}
	return []string{fmt.Sprintf(`Writers wait for merges: those of %s %s. "tamp status TABLE" says why. See "Writers wait" in the runbook.`,
		english.PluralWord(len(tables), "table", ""), english.WordSeries(names, "and"))}
}
