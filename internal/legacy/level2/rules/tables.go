package rules

import (
	"cmp"
	"errors"
	"fmt"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// CheckTableName reports why a table cannot have this name.
func CheckTableName(name string) error { return checkName("the table's name", name) }

// CheckSpec reports why no table could have a spec.
func CheckSpec(spec *tampv1.TableSpec) error {
	if _, known := tampv1.MergeRule_name[int32(spec.GetMergeRule())]; !known {
		return fmt.Errorf("merge rule %d is unknown", spec.GetMergeRule())
	}
	return cmp.Or(CheckTableName(spec.GetName()), checkName("the format", spec.GetFormat()),
		checkText("the format's options", spec.GetFormatOptions(), maxOptionsBytes), checkPolicy(spec.GetPolicy()),
		checkText("the restoring producer", spec.GetRestoring(), maxLabelBytes))
}

func checkPolicy(p *tampv1.Policy) error {
	if p.GetFanIn() == 1 {
		return errors.New("the fan-in is 1, and a merge needs at least 2 runs")
	}
	return cmp.Or(atMost("the fan-in", p.GetFanIn(), maxFanIn), atMost("the weight", p.GetWeight(), maxWeight),
		atMost("the quiet time in ms", p.GetQuietMs(), maxDurationMs), atMost("the purge period in ms", p.GetPurgeMs(), maxDurationMs))
}
