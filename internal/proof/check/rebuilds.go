package check

import (
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rebuild is a commit that asks to take the place of a lost file. Like any replacement, it is judged as a job whose
// one input is that file, so it must have the same rows.
type rebuild struct {
	stamp
	lost *object
}

func (c *Checker) noteRebuild(at stamp, request *tampv1.CommitRequest) {
	if request.GetRebuild() != tampv1.Rebuild_REBUILD_UNSPECIFIED {
		c.rebuilds = append(c.rebuilds, rebuild{at, c.object(request.GetReplaces())})
	}
}

// endedByRebuildFrom is when the rebuild of a file that is no input may first have ended a part. It ends the merge that holds the file's run.
func (c *Checker) endedByRebuildFrom(l *lease) time.Duration {
	from := never
	for _, r := range c.rebuilds {
		if f := r.lost.file; l.isPart() && f != nil && r.received >= l.lastOpen.sent && f.cellOrDeclared() == l.inputRuns[0].cell && !l.isBelow(f) {
			from = min(from, r.sent)
		}
	}
	return from
}
