package catalog

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Level returns what this shard may log and store. It never falls.
func (c *Catalog) Level() uint32 { return c.level }

// RefuseAboveLevel returns the refusal of a command that the shard may not log yet, or nil. A door of a later release
// says which level each of its commands needs, so a leader can refuse one that it does not understand.
func (c *Catalog) RefuseAboveLevel(cmd *wire.Command) *wire.Outcome {
	if cmd.GetLevel() <= c.level {
		return nil
	}
	return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
		`the request needs level %d, and the cluster is at level %d: upgrade every member, and then run "tamp upgrade finish"`, cmd.GetLevel(), c.level)
}

func (c *Catalog) raiseLevel(level uint32) {
	if level > wire.Level {
		// Going on would apply later entries by the wrong rules. Peers refuse such a node, so this is a last defence.
		panic(fmt.Sprintf("the log rises to level %d, and this release knows only level %d: upgrade this node", level, wire.Level))
	}
	c.level = max(c.level, level)
}

// isTrial reports whether a command is the one that stands in for the next release's, in a build that knows it.
func isTrial(cmd *wire.Command) bool {
	return wire.Level > wire.BaseLevel && cmd.GetOp() == nil && wire.TrialField(cmd) != 0
}

// applyTrial keeps its number among the totals, and so in snapshots.
func (c *Catalog) applyTrial(cmd *wire.Command) *wire.Outcome {
	value := max(wire.TrialField(cmd), wire.TrialField(c.totals))
	wire.SetTrialField(c.totals, value)
	outcome := &wire.Outcome{}
	wire.SetTrialField(outcome, value)
	return outcome
}

var errUnknownField = errors.New("the request has a field that this release does not know: upgrade the cluster before its clients")

// checkKnownFields keeps a newer client's fields out of the state, where a later release would find them unchecked.
// It passes the calls on leases, which are frequent, and of which the state keeps no message.
func checkKnownFields(cmd *wire.Command) error {
	switch cmd.GetOp().(type) {
	case *wire.Command_Claim, *wire.Command_Renew, *wire.Command_Release, *wire.Command_Decline,
		*wire.Command_BeginIngest, *wire.Command_TakeBlock, *wire.Command_Pin:
		return nil
	}
	if hasUnknownField(cmd.ProtoReflect()) {
		return errUnknownField
	}
	return nil
}

func hasUnknownField(m protoreflect.Message) bool {
	if len(m.GetUnknown()) > 0 {
		return true
	}
	for field, value := range m.Range {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				if hasUnknownField(value.List().Get(i).Message()) {
					return true
				}
			}
		case hasUnknownField(value.Message()):
			return true
		}
	}
	return false
}
