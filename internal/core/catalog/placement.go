package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Only shard 0 has one, once members have changed.
var placement = registerRecord[tampv1.Placement]("placement", nil)

func init() {
	register[*wire.Command_Place]((*wire.Command).GetPlace, command[*tampv1.Placement]{
		check: unchecked[*tampv1.Placement], apply: (*applier).place,
	})
}

// Placement returns the latest placement that shard 0 has decided, or nil if it has decided none. It must not be changed.
func (sh *shared) Placement() *tampv1.Placement { return placement.get(sh.parts) }

// place takes the first placement that is proposed for each version. Its proposer made it from the version before, which
// members keep on their own disks, so versions do not go back even if an override makes this shard forget some.
func (ap *applier) place(proposed *tampv1.Placement) *wire.Outcome {
	if proposed.GetVersion() > ap.Placement().GetVersion() {
		placement.set(ap.parts, proposed)
	}
	return &wire.Outcome{Placement: ap.Placement()}
}
