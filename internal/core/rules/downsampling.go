package rules

import (
	"cmp"
	"errors"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const maxDownsamplingBytes = 256 << 10

// CheckDownsampling reports why no table could be downsampled so.
func CheckDownsampling(d *tampv1.Downsampling) error {
	if d.GetAgeSeconds() < 0 || d.GetStepSeconds() < 0 {
		return errors.New("the age and the step of downsampling cannot be negative")
	}
	return cmp.Or(atMost("the age of downsampling in seconds", uint64(d.GetAgeSeconds()), maxRetentionSeconds),
		atMost("the size of the downsampling", d.SizeVT(), maxDownsamplingBytes), checkText("the transform", d.GetTransform(), maxBlobBytes))
}
