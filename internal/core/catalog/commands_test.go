package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestEveryKindOfCommandIsRegistered(t *testing.T) {
	ops := (&wire.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		cmd, op := &wire.Command{}, ops.Get(i)
		cmd.ProtoReflect().Set(op, cmd.ProtoReflect().NewField(op))
		k := kindOf(cmd)
		// A claim is never logged, and applyStep takes the two commonest kinds itself.
		if applied := k.apply != nil; k == unknownCommand || applied == (op.Name() == "claim" || op.Name() == "result" || op.Name() == "grant") {
			t.Errorf("%s is not registered, or has the wrong way to be applied", op.Name())
		}
	}
}
