package catalog

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rewind, a clone, a salvage and the list of lost changes each copy or describe some of a record's fields, by hand. These tests
// fail on a new field until someone has decided what becomes of it in each, and has listed it here.

// fates has names of fields, divided by spaces, under what becomes of them.
type fates map[string]string

func (f fates) of(name string) (found []string) {
	for fate, names := range f {
		if slices.Contains(strings.Fields(names), name) {
			found = append(found, fate)
		}
	}
	return found
}

func (f fates) requireFor(t *testing.T, what string, fields []string) {
	t.Helper()
	for _, name := range fields {
		if len(f.of(name)) != 1 {
			t.Errorf("decide what becomes of %s in %s, and list it once in this file. It is listed under %q", name, what, f.of(name))
		}
	}
}

func goFields(of reflect.Type) (names []string) {
	for field := range of.Fields() {
		if field.Anonymous {
			names = append(names, goFields(field.Type)...)
		} else {
			names = append(names, field.Name)
		}
	}
	return names
}

func protoFields(m proto.Message) (names []string) {
	for fields, i := m.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		names = append(names, string(fields.Get(i).Name()))
	}
	return names
}

// withField sets one field of a message to something other than its default, and returns the message.
func withField[M proto.Message](message M, name string) M {
	m := message.ProtoReflect()
	switch field := m.Descriptor().Fields().ByName(protoreflect.Name(name)); field.Kind() { //nolint:exhaustive // The others are numbers.
	case protoreflect.MessageKind:
		if inner := m.Mutable(field).Message().Interface(); name == "policy" {
			withField(inner, "fan_in")
		}
	case protoreflect.BoolKind:
		m.Set(field, protoreflect.ValueOfBool(true))
	case protoreflect.StringKind:
		m.Set(field, protoreflect.ValueOfString("x"))
	case protoreflect.EnumKind:
		m.Set(field, protoreflect.ValueOfEnum(1))
	case protoreflect.Uint32Kind:
		m.Set(field, protoreflect.ValueOfUint32(1))
	default:
		m.Set(field, protoreflect.ValueOfUint64(1))
	}
	return message
}

func TestEachFieldOfATableHasAFateInARewindAndAClone(t *testing.T) {
	state := goFields(reflect.TypeFor[table.State]())
	fates{
		"it is the past's": `Root TableID CachedSpec Spec OptionsRevision LowestWindow Retention Joining DownsamplingLeft Dropped Size Pairs Importing IngestedBytes MergedBytes
			WritesSum RunList ImportName ImportBegan BorrowingKnown ChangedElsewhere ImportedUnder Producers Marked Emptied Deletions DeletedRows
			ForcedMerges RecentAlters ForgetMs UnretainedWindowSeconds GuardedVersion AddColumnsBefore ReadAgainIn KeptRowsThrough LastRemovedCounter`,
		"it is the present's":                     "Garbage Condemned UnneededLog Kept Builds DeletingPaused Exported",
		"it follows from both":                    "Version Revision LastPosition ImportedRuns Borrowed WasHandedOver MergingPaused PacksEndedAt",
		"the takeover that follows sets it again": "Incarnation JobCount QuarantinedCount",
	}.requireFor(t, "a rewind", state)
	fates{
		"it is copied":                           `Spec CachedSpec Retention Joining MergingPaused Importing ImportName Producers Deletions DeletedRows UnretainedWindowSeconds ChangedElsewhere`,
		"it follows from the runs and producers": `RunList Version LastPosition LowestWindow Size Pairs IngestedBytes WritesSum ImportedRuns Borrowed`,
		"it starts afresh": `Root TableID Incarnation Revision OptionsRevision DownsamplingLeft Dropped DeletingPaused Exported MergedBytes JobCount QuarantinedCount Builds
			Garbage Condemned ImportBegan BorrowingKnown WasHandedOver ImportedUnder UnneededLog Kept Marked Emptied ForcedMerges RecentAlters ForgetMs GuardedVersion
			PacksEndedAt AddColumnsBefore ReadAgainIn KeptRowsThrough LastRemovedCounter`,
	}.requireFor(t, "a clone", state)
	fates{
		"a rewind takes the past's, and a clone copies it": "name format merge_rule policy format_options schema restoring iceberg packs",
		"the same, and both pause it":                      "downsampling",
		"it stays once it is set":                          "safe_defaults",
	}.requireFor(t, "a rewind and a clone", protoFields(&tampv1.TableSpec{}))
}

func TestEachFieldOfAnAlterationIsNamedAmongLostChangesOrIsNoChange(t *testing.T) {
	const named = "it is named"
	alterations := fates{
		named: `policy merging_paused deleting_paused format_options schema iceberg retention drop remove restored joining downsampling resume_deletions safe_defaults packs`,
		"it only says which table, or how to judge the request": "table id revision checked_version drop_found_nothing later_rows_too",
		"no row or setting depends on it":                       "merge lost_files",
		"it is acknowledged only once it is saved":              "exported",
	}
	alterations.requireFor(t, "the list of lost changes", protoFields(&tampv1.AlterTableRequest{}))
	for name := range strings.FieldsSeq(alterations[named]) {
		if describeAlter(withField(&tampv1.AlterTableRequest{}, name), wire.ReleaseLevel) == "" {
			t.Errorf("a lost alteration of %s has no description", name)
		}
	}
	settings := fates{
		named: `lease_ms delete_delay_ms verdict_memory_ms no_progress_ms max_pin_ms store blocked backup_every_ms backups_kept ship_every_ms balancer_paused
			safe_defaults store_lease_ms mend_after_ms`,
		"no operator changes it": "root revision store_fence store_move",
	}
	settings.requireFor(t, "the list of lost changes", protoFields(&tampv1.Settings{}))
	for name := range strings.FieldsSeq(settings[named]) {
		if describeSettings(withField(&tampv1.Settings{}, name), wire.ReleaseLevel) == "" {
			t.Errorf("a lost change of %s has no description", name)
		}
	}
}

func TestEachRareFieldOfAResultIsKeptForASalvageOrIsNotNeeded(t *testing.T) {
	const kept = "it is remembered with the ingest"
	results := fates{
		kept: "read_version from replace",
		"it is for a job, or for a file that has another's rows": "fault replaces unchanged rebuild slice",
		"the salvage finds it in the list's spec or in the runs": "columns packed splits_key",
		"a salvage goes by the table's own offset":               "read_from",
	}
	results.requireFor(t, "a salvage", protoFields(&wire.RareResult{}))
	for name := range strings.FieldsSeq(results[kept]) {
		c := newBackedUp()
		c.do(c.coldStart(1))
		result := &wire.Result{}
		result.Unpack(c.beginIngest(1).GetResult())
		if result.Rare = withField(&wire.RareResult{}, name); name == "replace" {
			result.Rare.Replace.Cells = &tampv1.Cells{}
		}
		c.state.history.rememberIngest(c.Reader().Table("t"), result, Origin{Incarnation: 1, Counter: 1 << 60}, nil)
		again := resultOfLost(unsettled.of(c.state.parts).ingests.unpacked()[0]).Rare.ProtoReflect()
		if !again.Has(again.Descriptor().Fields().ByName(protoreflect.Name(name))) {
			t.Errorf("a salvaged result lacks %s", name)
		}
	}
}
