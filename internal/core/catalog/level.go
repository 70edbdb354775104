package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Level returns what this shard may log and store. It never falls.
func (sh *shared) Level() uint32 { return sh.cluster.Level }

// StateLevel has a command say which level it needs, if that is above the lowest.
func StateLevel(cmd *wire.Command) {
	if k := kindOf(cmd); k.level != nil {
		if level := k.level(cmd); level > max(cmd.GetLevel(), wire.BaseLevel) {
			cmd.Level = level
		}
	}
}

// RefuseAboveLevel returns the refusal of a command that the shard may not log yet, or nil. A door of a later release
// says which level each of its commands needs, so a leader can refuse one that it does not understand.
func (rd *Reader) RefuseAboveLevel(cmd *wire.Command) *wire.Outcome {
	if cmd.GetLevel() <= rd.cluster.Level {
		return nil
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
		`the request needs level %d, and the cluster is at level %d: upgrade every member, and then run "tamp upgrade finish"`, cmd.GetLevel(), rd.cluster.Level)
}

// applyTrial keeps its number among the totals, and so in snapshots.
func (ap *applier) applyTrial(cmd *wire.Command) *wire.Outcome {
	value := max(wire.TrialField(cmd), wire.TrialField(ap.totals))
	wire.SetTrialField(ap.totals, value)
	outcome := &wire.Outcome{}
	wire.SetTrialField(outcome, value)
	return outcome
}
