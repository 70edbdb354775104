package compat

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level0"
	old "github.com/quarrystone/tamp/internal/legacy/level0/wire"
	second "github.com/quarrystone/tamp/internal/legacy/level2/wire"
	"github.com/quarrystone/tamp/internal/node/logstore"
)

var leftOut = []protoreflect.FullName{
	// This never reaches a disk.
	"tamp.legacy.level2.Command.claim",
	// A member in these states serves nothing until it has recovered.
	"tamp.wire.ORIGIN_INIT", "tamp.wire.ORIGIN_OLD", "tamp.wire.Identity.founding",
	// A replica in the middle of a move serves nothing either. records_test.go freezes these, and the next two.
	"tamp.wire.DiskState.tenure", "tamp.wire.DiskState.handover",
	// Only a table that has lived through an upgrade has this. records_test.go freezes it.
	"tamp.legacy.level2.TableHeader.level1_version",
	// Level 3 added this, and has no fixture until it is released.
	"tamp.wire.Snapshot.copied", "tamp.wire.Snapshot.segment_bytes",
	// So it is with these.
	"tamp.wire.DiskState.voucher", "tamp.wire.DiskState.kept_vouchers", "tamp.wire.DiskState.growth",
	"tamp.wire.DiskState.never_ran", "tamp.wire.DiskState.unclaimed",
	"runstore.Facts.Stacked", "runstore.Facts.Probed", "runstore.Optional.Bounds", "runstore.Optional.Cleared", "runstore.Optional.Folded",
	// Level 5 added these.
	"runstore.Successor.Also", "runstore.Successor.Rank", "runstore.Successor.Making", "runstore.Successor.Marks", "runstore.Optional.Offsets",
	// Only a member that is recovering has this, and the fifth release does not write it.
	"tamp.wire.DiskState.trusted",
	// Only a witness of a move that a second failure has cut short has this, and the sixth release does not write it.
	"tamp.wire.DiskState.predecessors",
	// It is 0 for the first 512 tokens.
	"tamp.level0.SavedVerdicts.number",
}

// A field or enum value of a stored message of our own fails here, until a fixture has it. Entries and snapshots
// are judged by the frozen messages of the released levels. Add those of level 3 with its fixture, when it is released.
func TestOldFixturesHaveEveryStoredField(t *testing.T) {
	fixtures, err := filepath.Glob("testdata/*")
	must(t, err)
	c := coverage{}
	for _, fixture := range fixtures {
		folder, err := logstore.Open(vfs.Default, copyOfData(t, fixture))
		must(t, err)
		identity, err := folder.Identity()
		must(t, err)
		c.add(identity.ProtoReflect())
		for shard := range identity.Genesis.Shards {
			boot := bootOf(t, folder, shard)
			c.add(boot.State.ProtoReflect())
			for _, e := range boot.Entries {
				if len(e.Data) > 0 {
					c.addEntry(t, e.Data[1:])
				}
			}
			snapshot, err := folder.Snapshots(shard).Load(boot.State.Snapshot.File, func(r io.Reader) (any, error) { return io.ReadAll(r) })
			must(t, err)
			data, _ := snapshot.([]byte)
			if packed := c.addSnapshot(t, data); packed != "" {
				expect(t, fixture, fmt.Sprint("packed-", shard), packed)
			}
		}
		must(t, folder.Close())
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		if !c[name] && !strings.HasPrefix(string(name), "tamp.v1.") && !strings.HasPrefix(string(name), "tamp.legacy.api.") {
			t.Errorf("no fixture has %s: add it to the script and write a new fixture, or say in leftOut why none can", name)
		}
	}
}

// A coverage has the fields and enum values that could have been set, and says which were.
type coverage map[protoreflect.FullName]bool

func (c coverage) note(d protoreflect.Descriptor, set bool) {
	c[d.FullName()] = c[d.FullName()] || set || slices.Contains(leftOut, d.FullName())
}

func (c coverage) add(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		c.note(fields.Get(i), m.Has(fields.Get(i)))
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if !field.IsList() {
			c.addValue(field, value)
			return true
		}
		for i := range value.List().Len() {
			c.addValue(field, value.List().Get(i))
		}
		return true
	})
}

func (c coverage) addValue(field protoreflect.FieldDescriptor, value protoreflect.Value) {
	if field.Message() != nil {
		c.add(value.Message())
	} else if field.Enum() != nil {
		values := field.Enum().Values()
		for i := range values.Len() {
			// Zero is stored as nothing.
			c.note(values.Get(i), values.Get(i).Number() == 0 || values.Get(i).Number() == value.Enum())
		}
	}
}

func (c coverage) addEntry(t *testing.T, data []byte) {
	if second.EntryLevel(data) == 0 {
		entry := &old.Entry{}
		must(t, entry.UnmarshalVT(data))
		c.add(entry.ProtoReflect())
		return
	}
	entry, err := second.ReadEntry(data)
	must(t, err)
	for entry.More() {
		step, err := entry.Next(&second.Grant{})
		must(t, err)
		switch {
		case step.Result != "":
			var result second.Result
			result.Unpack(step.Result)
			c.add((&second.Command{Op: &second.Command_Result{Result: step.Result}}).ProtoReflect())
			c.add(result.Rare.ProtoReflect())
			c.addStruct(reflect.ValueOf(result))
		case step.Grant != nil:
			c.add((&second.Command{Op: &second.Command_Grant{Grant: step.Grant}}).ProtoReflect())
		default:
			c.add(step.Other.ProtoReflect())
		}
	}
}

// addStruct is add for a record that is packed by hand.
func (c coverage) addStruct(v reflect.Value) {
	for field, value := range v.Fields() {
		name := protoreflect.FullName(v.Type().String() + "." + field.Name)
		c[name] = c[name] || !value.IsZero() || slices.Contains(leftOut, name)
		if value.Kind() == reflect.Struct {
			c.addStruct(value)
		}
	}
}

// addSnapshot follows the layout of legacy/level2/wire/level2.proto. Each packed section has a count in a header, or is always there.
// It returns how the packed records of level 1 are read, since much of them shows in no answer until later.
func (c coverage) addSnapshot(t *testing.T, data []byte) (described string) {
	r := bufio.NewReader(bytes.NewReader(data))
	number := func() uint64 {
		n, err := binary.ReadUvarint(r)
		must(t, err)
		return n
	}
	item := func() []byte {
		b := make([]byte, number())
		_, err := io.ReadFull(r, b)
		must(t, err)
		return b
	}
	messages := func(n uint64, m proto.Message) {
		for range n {
			must(t, proto.Unmarshal(item(), m))
			c.add(m.ProtoReflect())
		}
	}
	levelZero := number() == level0.SnapshotVersion
	packed := func(add func(string) string) {
		for b := item(); len(b) > 0; b = item() {
			if !levelZero {
				described += add(string(b))
			}
		}
	}
	// Both levels have the same sections.
	kinds := []proto.Message{&second.CatalogHeader{}, &second.TableHeader{}, &second.KeptRuns{}, &second.SavedJob{}, &second.SavedLease{}, &second.SavedVerdicts{}}
	if levelZero {
		kinds = []proto.Message{&old.CatalogHeader{}, &old.TableHeader{}, &old.KeptRuns{}, &old.SavedJob{}, &old.SavedLease{}, &old.SavedVerdicts{}}
	}
	header, table := kinds[0], kinds[1]
	count := func(m proto.Message, name protoreflect.Name) uint64 {
		return m.ProtoReflect().Get(m.ProtoReflect().Descriptor().Fields().ByName(name)).Uint()
	}
	messages(1, header)
	for range count(header, "tables") {
		messages(1, table)
		packed(c.addRuns)
		packed(c.addGarbage)
		if count(table, "imported_runs") > 0 {
			packed(c.addGarbage)
		}
		messages(count(table, "kept"), kinds[2])
	}
	messages(count(header, "jobs"), kinds[3])
	messages(count(header, "leases"), kinds[4])
	messages(count(header, "verdict_pages"), kinds[5])
	return described
}

func (c coverage) addRuns(page string) (described string) {
	for run := range runstore.Each(page) {
		c.addStruct(reflect.ValueOf(run.Facts()))
		described += line("run", run.Place, run.Facts())
		for f := range run.EachFile() {
			c.addStruct(reflect.ValueOf(*f))
			described += line("file", f)
		}
	}
	return withoutLaterFields(described)
}

// withoutLaterFields removes those that the fixtures do not show. One that is not zero stays, and so fails the comparison.
func withoutLaterFields(described string) string {
	for _, name := range leftOut {
		if strings.HasPrefix(string(name), "runstore.") {
			described = regexp.MustCompile(`,"`+string(name.Name())+`":(false|""|0)`).ReplaceAllString(described, "")
		}
	}
	return described
}

func (c coverage) addGarbage(packed string) string {
	record := garbage.Parse(packed)
	c.addStruct(reflect.ValueOf(record))
	described := line("garbage", record)
	for from, name := range record.Files {
		described += line("removed", from, name)
	}
	return withoutLaterFields(described)
}
