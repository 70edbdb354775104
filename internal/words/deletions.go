package words

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// DescribeDeletion returns the description that the catalog records for a deletion, whose keys must be sorted and joined.
// A text that leaves anything out ends with a hash of it all, since a salvage and a rebuild know a repeat by its description.
func DescribeDeletion(where *tampv1.Predicate, keys []*tampv1.KeyRange) string {
	const shownKeyBytes = 64
	var parts, ranges []string
	if where != nil {
		parts = append(parts, predicate.Format(where))
	}
	for _, r := range keys[:min(len(keys), rules.MaxDescriptionBytes)] {
		switch {
		case r.MaxKey == nil:
			ranges = append(ranges, fmt.Sprintf("from %.64q", r.MinKey))
		case string(r.MinKey) == string(r.MaxKey):
			ranges = append(ranges, fmt.Sprintf("%.200q", r.MinKey))
		default:
			ranges = append(ranges, fmt.Sprintf("%.64q to %.64q", r.MinKey, r.MaxKey))
		}
	}
	if len(ranges) > 0 {
		parts = append(parts, "keys "+strings.Join(ranges, ", "))
	}
	text := strings.Join(parts, "; ")
	whole, isCut := xxhash.New(), len(text) > rules.MaxDescriptionBytes || !utf8.ValidString(text)
	_, _ = whole.WriteString(text)
	for _, r := range keys {
		fmt.Fprintf(whole, " %x %x %t", r.MinKey, r.MaxKey, r.MaxKey == nil)
		isCut = isCut || max(len(r.MinKey), len(r.MaxKey)) > shownKeyBytes && string(r.MinKey) != string(r.MaxKey)
	}
	if isCut {
		end := fmt.Sprintf("... #%016x", whole.Sum64())
		text = text[:min(len(text), rules.MaxDescriptionBytes-len(end))] + end
	}
	return strings.ToValidUTF8(text, "")
}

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
