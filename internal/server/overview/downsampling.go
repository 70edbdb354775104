package overview

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/rewrites"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func explainDownsampling(d *tampv1.Diagnosis) {
	rule, found := d.Table.GetSpec().GetDownsampling(), &tampv1.Finding{Kind: tampv1.FindingKind_FINDING_KIND_DOWNSAMPLING}
	switch files := d.Table.GetDownsamplingLeft().GetFiles(); {
	case rewrites.DownsamplingStalled(rule, time.Now()):
		found.Kind = tampv1.FindingKind_FINDING_KIND_PAUSED
		found.Text = "Nothing more is downsampled, because of a restore, an override, a long outage or a clock that has jumped. " +
			`If the rule and the clock are right, give its age again with "tamp table downsample --after".`
	case files > 0:
		found.Text = fmt.Sprintf("Cells before %s are being downsampled. Files left: %d.", time.Unix(rewrites.DueBefore(rule, time.Now()), 0).UTC().Format(time.RFC3339), files)
	default:
		return
	}
	d.Findings = append(slices.DeleteFunc(d.Findings, func(f *tampv1.Finding) bool { return f.Kind == tampv1.FindingKind_FINDING_KIND_NOTHING_TO_MERGE }), found)
}
