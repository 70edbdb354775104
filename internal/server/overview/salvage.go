package overview

import (
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func salvageWarnings(totals *tampv1.ShardStatus) (warnings []string) {
	if n := totals.GetUnsalvagedIngests(); n > 0 {
		warnings = append(warnings, fmt.Sprintf(`A takeover has left out ingests that were acknowledged (%d). Run "tamp salvage" before writers go on.`, n))
	}
	if n := totals.GetUnlistedIngests(); n > 0 {
		warnings = append(warnings, fmt.Sprintf(`A takeover has left out ingests that there was no room to remember (%d). See "Salvage" in docs/recovery.md.`, n))
	}
	return warnings
}
