package overview

import (
	"fmt"

	"github.com/dustin/go-humanize"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// With so many files, of under this size on average, opening them takes most of a read's time.
const manyFiles, smallFileBytes = 100, 1 << 20

// explainSmallFiles says why a table is slow to read though merging has done all, or nearly all, that it can.
func explainSmallFiles(d *tampv1.Diagnosis) {
	t := d.Table
	if t.Files < manyFiles || t.Bytes/t.Files >= smallFileBytes || t.BacklogRuns > t.Runs/10 || t.GetSpec().GetPolicy().GetOwnPlanner() {
		return
	}
	cause := `They are spread over many cells, and no merge crosses cells, so more workers would not help. ` +
		`Write fewer partitions or longer windows, or join old windows with "tamp table alter --join-windows".`
	if target := t.GetSpec().GetPolicy().GetTargetFileBytes(); t.Files >= 2*t.Runs && target < smallFileBytes {
		cause = fmt.Sprintf(`Merges start a new file at %s. Raise that with "tamp table alter --target-file-size".`, humanize.IBytes(target))
	} else if t.Files >= 2*t.Runs {
		cause = `Most are in runs of several files. "tamp files" shows which cells have them.`
	}
	d.Findings = append(d.Findings, &tampv1.Finding{
		Kind: tampv1.FindingKind_FINDING_KIND_SMALL_FILES,
		Text: fmt.Sprintf("Reads may be slow: the table has %s files, of %s on average, and each takes a request to read. %s",
			humanize.Comma(int64(t.Files)), humanize.IBytes(t.Bytes/t.Files), cause),
	})
}
