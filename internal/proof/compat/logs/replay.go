package logs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// The names of files in an archive.
const (
	FieldsFile    = "fields"
	AnswersSuffix = ".answers"
)

// Follow applies a log as a follower does, and compares the state's digest after each item with the recorded one.
func Follow(log []byte) (*catalog.Catalog, error) {
	return replay(log, func(c *catalog.Catalog, data []byte) error {
		entry, err := wire.ReadEntry(data)
		if err == nil {
			_, err = c.Replay(&entry)
		}
		return err
	})
}

// Answers is what a leader makes of a log, beyond the digests.
type Answers struct {
	// Snapshot is the hash of the snapshot after the last entry.
	Snapshot uint64
	// Entries has the outcomes of each entry's commands.
	Entries []*wire.Report
}

// Lead applies a log as a leader does, and compares the digests as Follow does. The outcomes keep only the given fields.
func Lead(log []byte, fields Fields) (answers Answers, err error) {
	c, err := replay(log, func(c *catalog.Catalog, data []byte) error {
		entry, err := wire.DecodeEntry(data)
		if err != nil {
			return err
		}
		report := &wire.Report{}
		for _, outcome := range c.Apply(entry) {
			outcome = proto.CloneOf(outcome) // It shares messages with the state.
			fields.prune(outcome.ProtoReflect())
			report.Outcomes = append(report.Outcomes, outcome)
		}
		answers.Entries = append(answers.Entries, report)
		return nil
	})
	if err != nil {
		return answers, err
	}
	hash := xxhash.New()
	_, err = c.Storage().Freeze().WriteTo(hash)
	answers.Snapshot = hash.Sum64()
	return answers, err
}

// Encode returns the hash in 8 bytes, and then each report after its length.
func (a Answers) Encode() ([]byte, error) {
	data := binary.LittleEndian.AppendUint64(nil, a.Snapshot)
	for _, report := range a.Entries {
		encoded, err := report.MarshalVT()
		if err != nil {
			return nil, err
		}
		data = protowire.AppendBytes(data, encoded)
	}
	return data, nil
}

// Compare returns the first difference from the encoded answers that a release gave to the same log.
func (a Answers) Compare(recorded []byte) error {
	rest := recorded[8:]
	for i, got := range a.Entries {
		encoded, n := protowire.ConsumeBytes(rest)
		want := &wire.Report{}
		if err := want.UnmarshalVT(encoded); err != nil {
			return err
		}
		for j, outcome := range want.Outcomes {
			if !proto.Equal(got.Outcomes[j], outcome) {
				return fmt.Errorf("item %d, command %d: the outcome is\n%.2000v\nand the release's was\n%.2000v", i+1, j, got.Outcomes[j], outcome)
			}
		}
		rest = rest[n:]
	}
	if a.Snapshot != binary.LittleEndian.Uint64(recorded) {
		return fmt.Errorf("the snapshot after item %d has other bytes than the release's, though the digests agree", len(a.Entries))
	}
	return nil
}

func replay(log []byte, apply func(c *catalog.Catalog, entry []byte) error) (c *catalog.Catalog, err error) {
	number := 0
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("item %d: %v", number, cause)
		}
	}()
	for ; len(log) > 0; number++ {
		size, n := binary.Uvarint(log)
		item, rest := log[n:][:size], log[n:][size:]
		if log = rest[8:]; number == 0 {
			c, err = catalog.Load(bytes.NewReader(item))
		} else {
			err = apply(c, item)
		}
		if err != nil {
			return nil, fmt.Errorf("item %d: %w", number, err)
		}
		if c.Storage().Digest() != binary.LittleEndian.Uint64(rest) {
			return nil, fmt.Errorf("item %d leads to another state, so a new rule lacks its level: %s", number, describe(item, number == 0))
		}
	}
	return c, nil
}

func describe(item []byte, isSnapshot bool) (commands string) {
	if isSnapshot {
		return "the snapshot"
	}
	for entry, _ := wire.ReadEntry(item); entry.More(); { // It has been read once.
		step, _ := entry.Next(&wire.Grant{})
		commands += fmt.Sprintf("\n%d bytes of result, grant %v, other %.300v", len(step.Result), step.Grant, step.Other)
	}
	return commands
}

// Fields is the fields of outcomes that are compared. A later release may add a field to an outcome, or reword a reason,
// because neither is stored.
type Fields map[protoreflect.FullName]bool

// OutcomeFields returns every field that an outcome of this build can have, except the reasons.
func OutcomeFields() Fields {
	fields := Fields{}
	fields.add((&wire.Outcome{}).ProtoReflect().Descriptor())
	return fields
}

// DecodeFields is the reverse of Encode.
func DecodeFields(data []byte) Fields {
	fields := Fields{}
	for name := range strings.FieldsSeq(string(data)) {
		fields[protoreflect.FullName(name)] = true
	}
	return fields
}

// Encode returns a line for each field.
func (f Fields) Encode() (data []byte) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		data = fmt.Appendln(data, name)
	}
	return data
}

func (f Fields) add(message protoreflect.MessageDescriptor) {
	for i := range message.Fields().Len() {
		if field := message.Fields().Get(i); field.Name() != "reason" && !f[field.FullName()] {
			if f[field.FullName()] = true; field.Message() != nil {
				f.add(field.Message())
			}
		}
	}
}

func (f Fields) prune(m protoreflect.Message) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case !f[field.FullName()]:
			m.Clear(field)
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				f.prune(value.List().Get(i).Message())
			}
		default:
			f.prune(value.Message())
		}
		return true
	})
}
