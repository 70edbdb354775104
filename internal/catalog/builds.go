package catalog

import (
	"cmp"
	"errors"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const maxBlockedBuilds = 64

// Blocked reports whether workers of a build may have no jobs.
func Blocked(settings *tampv1.Settings, build string) bool {
	return slices.Contains(settings.GetBlocked().GetBuilds(), build)
}

func checkBlocked(blocked *tampv1.BuildList) error {
	err := atMost("the number of blocked builds", uint64(len(blocked.GetBuilds())), maxBlockedBuilds)
	for _, build := range blocked.GetBuilds() {
		if build == "" {
			return errors.New("a blocked build has no name")
		}
		err = cmp.Or(err, checkText("a blocked build", build, maxLabelBytes))
	}
	return err
}
