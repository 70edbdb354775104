package merging

import (
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// BytesOf returns the size of all the files of some runs.
func BytesOf(runs []*tampv1.Run) int64 {
	return bytesWhere(runs, func(*tampv1.File) bool { return true })
}

func bytesWhere(runs []*tampv1.Run, counts func(*tampv1.File) bool) int64 {
	// No disk has this much, and sums of a few such figures cannot overflow.
	const most = math.MaxInt64 >> 10
	var total uint64
	for _, run := range runs {
		for _, file := range run.Files {
			if counts(file) {
				total = min(total+min(file.Bytes, most), most)
			}
		}
	}
	return int64(total)
}

// SpaceFor returns the temporary space that a job is sure to need, and what it may need. One output uploads while the next is
// written. A merger that copies its inputs first needs room for those too, but perhaps only for a part of each shared one.
func SpaceFor(job *tampv1.Job, targetBytes uint64, copiesInputs bool) (least, most int64) {
	all := BytesOf(job.GetInputs())
	outputs := min(all, 2*int64(min(targetBytes, uint64(all))))
	if !copiesInputs {
		return 0, outputs
	}
	return bytesWhere(job.GetInputs(), SliceOf(job).Covers), all + outputs
}
