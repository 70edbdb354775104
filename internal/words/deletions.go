package words

import (
	"fmt"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Deleted says which rows a deletion takes.
func Deleted(d *tampv1.Deletion) string {
	parts, cells := []string{d.Description}, d.GetCells()
	if cells != nil && cells.Partition != nil {
		parts = append(parts, fmt.Sprintf("partition %q", cells.GetPartition()))
	}
	if cells != nil && cells.MinWindow != nil {
		parts = append(parts, fmt.Sprint("windows from ", cells.GetMinWindow()))
	}
	if cells != nil && cells.MaxWindow != nil {
		parts = append(parts, fmt.Sprint("windows up to ", cells.GetMaxWindow()))
	}
	return strings.Join(parts, "; ")
}

// Undone names some of a table's deletions, a line for each.
func Undone(undone *tampv1.UndoneDeletions) string {
	var text strings.Builder
	for _, d := range undone.Deletions {
		fmt.Fprintf(&text, "  table %s, deletion %d of %s: %s\n",
			Printable(undone.Table), d.Number, time.UnixMilli(d.RequestedUnixMs).UTC().Format(time.RFC3339), Printable(Deleted(d)))
	}
	if undone.Unlisted > 0 {
		fmt.Fprintf(&text, "  table %s: %s, which the coordinators' logs name\n", Printable(undone.Table), Plural(undone.Unlisted, "other deletion"))
	}
	return text.String()
}
