package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A level says what a shard may log and store. Package upgrade explains how it rises, and what a new one must obey.

const (
	// BaseLevel is the lowest at which a cluster serves. One of an earlier release rises to it by itself: see package legacy.
	BaseLevel = 3
	// Level4 is the first to which a cluster rolls. The catalog keeps the rules that it replaces, for earlier logs and chains.
	Level4 = 4
	// Level5 follows level 4 in the same way: a rule that it changes keeps its old form while a shard is below it.
	Level5 = 5
	// Level6 follows level 5 in the same way. It is the only level that is not yet released, so every new rule goes here.
	Level6 = 6
	// ReleaseLevel is the highest level of this release, at which it starts a cluster.
	ReleaseLevel = Level6
)

// A build with the tag nextlevel stands in for the next release, in tests of upgrades. It knows one more level, which has
// one more command and one more stored field. Both are a number, under a field number that no .proto file has, so
// every other build meets them as it would meet a real addition.
const trialField protowire.Number = 9001

// SetTrialField gives a message the field that only a build with the tag nextlevel knows.
func SetTrialField(m proto.Message, value uint64) {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, trialField, protowire.VarintType), value))
}

// TrialField returns what SetTrialField gave a message, or 0.
func TrialField(m proto.Message) uint64 {
	unknown := m.ProtoReflect().GetUnknown()
	number, _, tagBytes := protowire.ConsumeTag(unknown)
	if number != trialField {
		return 0
	}
	value, _ := protowire.ConsumeVarint(unknown[tagBytes:])
	return value
}

// TrialCommand returns the command that only a build with the tag nextlevel knows. It raises a shard's number to
// this one, and its outcome has the number that the shard then holds.
func TrialCommand(value uint64) *Command {
	cmd := &Command{Level: ReleaseLevel + 1}
	SetTrialField(cmd, value)
	return cmd
}
