package disaster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type sample[X any] struct {
	K      int64 `parquet:"k"`
	T      int64 `parquet:"t,timestamp(microsecond)"`
	X      X     `parquet:"x"`
	Secret int64 `parquet:"secret"`
}

// Every sample is of the second hour of this day.
var samplesDay = time.Now().Add(-10 * 24 * time.Hour).Truncate(24 * time.Hour)

func sampleFile[X any](o operator, key int64, x X) string {
	path := filepath.Join(o.t.TempDir(), "0.parquet")
	must(o.t, parquet.WriteFile(path, []sample[X]{{key, samplesDay.Add(time.Hour).UnixMicro(), x, 7}}))
	return path
}

// unsorted stands in for the flag of a merge rule.
const unsorted = "unsorted"

func (o operator) createForSamples(table, mergeRule string) {
	options := `{"sort_by":["k","t"]}`
	if mergeRule == unsorted {
		mergeRule, options = "--append-only", `{"unsorted":true}`
	}
	o.tamp("table", "create", table, "--format", "parquet", mergeRule, "--format-options", options, "--window-by", "t", "--window-length", "1h")
}

func (r *rig) importSample(table string, key int64) error {
	data, err := os.ReadFile(sampleFile(r.operator, key, int32(-1)))
	must(r.t, err)
	folder := fmt.Sprintf("old/%s/%d/", table, key)
	r.store.put(contents{folder + "0.parquet": data})
	_, err = r.run("", "import", "--prefix", folder, "--table", table)
	return err
}

func (o operator) table(name string) *tampv1.Table {
	table, err := o.client().GetTable(o.ctx, name)
	must(o.t, err)
	return table
}

// A tableState is what becomes of a table that has the sample with key 1.
type tableState struct {
	mergeRule string
	reach     func(o operator, table string)
	// closed has the doors that refuse a file which was written before the change, and a part of each one's reason.
	closed    map[string]string
	emptied   bool
	hasSecret bool
}

func command(lines string) func(operator, string) {
	return func(o operator, table string) {
		for line := range strings.SplitSeq(strings.ReplaceAll(lines, "TABLE", table), ";") {
			o.tamp(strings.Fields(line)...)
		}
	}
}

func tableStates() map[string]tableState {
	const appendOnly, newestWins = "--append-only", "--newest-wins"
	closedToAll := func(why string) map[string]string {
		return map[string]string{"put": why, "import": why, "salvage": why}
	}
	drop := func(o operator, table string) {
		o.tamp("resume", table, "--deleting")
		o.tamp("table", "drop", table, "--yes")
	}
	dropSecret := command("table drop-columns TABLE secret --yes")
	return map[string]tableState{
		"plain":    {mergeRule: appendOnly, reach: func(operator, string) {}, hasSecret: true},
		"unsorted": {mergeRule: unsorted, reach: func(operator, string) {}, hasSecret: true},
		"joined": {mergeRule: newestWins, hasSecret: true, reach: func(o operator, table string) {
			o.tamp("resume", table, "--merging")
			o.tamp("table", "alter", table, "--join-windows", "1d@2d")
			o.await("the join", func() bool { return len(o.table(table).GetJoining().GetJoined()) > 0 })
			o.tamp("pause", table, "--merging")
			o.await("the jobs to end", func() bool { return o.table(table).RunningJobs == 0 })
		}},
		"folded":    {mergeRule: newestWins, reach: command("table downsample TABLE --after 2d --step 5m --max x --yes"), closed: closedToAll("downsampled"), hasSecret: true},
		"expired":   {mergeRule: appendOnly, reach: command("table retain TABLE 2d --yes"), closed: closedToAll("has expired"), emptied: true},
		"deleting":  {mergeRule: appendOnly, reach: command("table delete-rows TABLE --where k=2 --yes"), closed: map[string]string{"salvage": "--undo-deletions"}, hasSecret: true},
		"published": {mergeRule: appendOnly, reach: command("resume TABLE --merging; table alter TABLE --iceberg; pause TABLE --merging"), closed: map[string]string{"import": "is published", "salvage": "is published"}, hasSecret: true},
		// The salvaged write came before the drop, so it enters as it would have stayed: without the column.
		"narrowed": {mergeRule: appendOnly, reach: dropSecret, closed: map[string]string{"put": "dropped", "import": "dropped"}},
		"widened": {mergeRule: appendOnly, hasSecret: true, reach: func(o operator, table string) {
			wider := strings.Replace(o.table(table).Spec.FormatOptions, "INT32", "INT64", 1)
			_, err := o.client().AlterTable(o.ctx, &tampv1.AlterTableRequest{Table: table, FormatOptions: wider})
			must(o.t, err)
		}},
		"restored": {mergeRule: appendOnly, closed: map[string]string{"put": "dropped", "import": "dropped", "salvage": "--undo-deletions"}, reach: func(o operator, table string) {
			dropSecret(o, table)
			backup := o.tamp("backup", "create")
			drop(o, table)
			o.tamp("table", "restore", table, "--backup", backup)
		}},
		"remade": {mergeRule: appendOnly, closed: map[string]string{"salvage": "--undo-deletions"}, emptied: true, hasSecret: true, reach: func(o operator, table string) {
			drop(o, table)
			o.createForSamples(table, appendOnly)
		}},
	}
}

// Each door offers a table the sample with key 2.
var doors = map[string]func(r *rig, table string) error{
	"put": func(r *rig, table string) error {
		_, err := r.run("", "put", table, sampleFile(r.operator, 2, int32(-1)))
		return err
	},
	"import": func(r *rig, table string) error { return r.importSample(table, 2) },
	"salvage": func(r *rig, table string) error {
		report, err := r.client().Salvage(r.ctx, &tampv1.SalvageRequest{})
		must(r.t, err)
		for _, did := range report.Tables {
			if did.Table == table && did.Left > 0 {
				return errors.New(did.Obstacle)
			}
		}
		return nil
	},
}

// wantSamples reads a table, which must have just the samples with some keys.
func (o operator) wantSamples(table string, hasSecret bool, keys ...int) {
	o.t.Helper()
	rows := slices.Sorted(strings.Lines(o.tamp("scan", table, "--json")))
	if !slices.EqualFunc(rows, keys, func(row string, key int) bool {
		return strings.Contains(row, fmt.Sprintf(`"k":%d,`, key)) && strings.Contains(row, `"x":-1`) && strings.Contains(row, `"secret":7`) == hasSecret
	}) {
		o.t.Errorf("table %s has %q, want the keys %v (with their secrets: %t)", table, rows, keys, hasSecret)
	}
}

func (r *rig) tryDoor(door string, state tableState) {
	r.t.Helper()
	err := doors[door](r, door)
	if why := state.closed[door]; (err == nil) != (why == "") || !strings.Contains(fmt.Sprint(err), why) {
		r.t.Errorf("the %s got %v, want a refusal only with %q", door, err, why)
	}
	var keys []int
	if !state.emptied {
		keys = append(keys, 1)
	}
	if err == nil {
		keys = append(keys, 2)
	}
	r.wantSamples(door, state.hasSecret, keys...)
}

// tryRepair loses a table's file. The first copy has its bits, in another type.
func (r *rig) tryRepair(table string, state tableState) {
	r.t.Helper()
	lost := r.liveFiles(table)[0]
	sound := filepath.Join(r.t.TempDir(), "sound.parquet")
	must(r.t, os.WriteFile(sound, r.store.contents(lost)[lost], 0o600))
	r.store.put(contents{lost: []byte("rot")})
	r.wantFailure("nothing was changed", "table", "replace-file", table, lost, sampleFile(r.operator, 1, uint32(1<<32-1)))
	r.tamp("table", "replace-file", table, lost, sound)
	r.wantSamples(table, state.hasSecret, 1)
}

// The catalog has a like test, with the states that need no real file.
func TestEveryDoorJudgesEveryStateOfAParquetTable(t *testing.T) {
	t.Parallel()
	for name, state := range tableStates() {
		t.Run(name, func(t *testing.T) { tryEveryDoor(t, state) })
	}
}

// tryEveryDoor gives each a table of its name.
func tryEveryDoor(t *testing.T, state tableState) {
	r, tables := start(t, oneNode), []string{"put", "import", "salvage", "repair"}
	for _, table := range tables {
		if r.createForSamples(table, state.mergeRule); table == "import" {
			must(t, r.importSample(table, 1))
		} else {
			r.tamp("pause", table, "--merging") // As an import does, so that no rewrite races with a repair.
			r.tamp("put", table, sampleFile(r.operator, 1, int32(-1)))
		}
	}
	r.loseTo(func() { must(t, doors["put"](r, "salvage")) }, func() {})
	must(t, r.AddWorkers(1)) // Publishing rewrites files.
	for _, table := range tables {
		state.reach(r.operator, table)
	}

	clone := r.emptyNodes(1)
	r.tamp(cloneOnto(clone.operator)...)
	for _, door := range []string{"put", "import"} {
		clone.tryDoor(door, state)
		r.tryDoor(door, state)
	}
	if r.tryDoor("salvage", state); !state.emptied {
		r.tryRepair("repair", state)
	}
	r.tamp("verify", "--contents")
	clone.tamp("verify", "--contents")
}

// travelling returns the part of a table's description that every copy of it must have. It fails on a field that nobody has classed.
func travelling(t *testing.T, table *tampv1.Table) *tampv1.Table {
	const (
		travels = "spec files runs bytes rows untimed_runs overlaid_rows retention unretained_window_seconds joining " +
			"format merge_rule policy format_options schema iceberg downsampling safe_defaults packs"
		// These are about one table's own history, files and work.
		stays = "id version revision incarnation backlog_runs garbage_files garbage_bytes held_files backup_bytes held_by_backup_unix_ms jobs running_jobs " +
			"merging_paused deleting_paused importing import_name imported_runs unneeded_files borrowed exported downsampling_left ingested_bytes merged_bytes " +
			"last_deletion open_deletions deletion_bytes_left deletions_paused name restoring dropped dropped_after_export guarded_version doubt offsets_in_doubt safe_refusals"
	)
	table = proto.CloneOf(table)
	for _, m := range []protoreflect.Message{table.ProtoReflect(), table.Spec.ProtoReflect()} {
		for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			if name := string(fields.Get(i).Name()); slices.Contains(strings.Fields(stays), name) {
				m.Clear(fields.Get(i))
			} else if !slices.Contains(strings.Fields(travels), name) {
				t.Errorf("decide whether copies of a table carry its %s, and list it here", name)
			}
		}
	}
	// A copy's rules wait for an operator, and the original's move with the clock.
	if r := table.Retention; r != nil {
		r.Paused, r.Cutoff = false, 0
	}
	if d := table.Spec.Downsampling; d != nil {
		d.Paused, d.Before = false, min(d.Before, samplesDay.Add(48*time.Hour).Unix())
	}
	if j := table.Joining; j != nil {
		table.Joining = &tampv1.Joining{Steps: j.Steps, Joined: j.Joined}
		for _, joined := range j.Joined {
			joined.Before = min(joined.Before, samplesDay.Add(48*time.Hour).Unix())
		}
	}
	return table
}

func TestEveryCopyOfATableHasTheStateThatTravels(t *testing.T) {
	r, states := start(t, oneNode), tableStates()
	r.createForSamples("t", "--append-only")
	must(t, r.importSample("t", 1))
	must(t, r.AddWorkers(1))
	for _, state := range []string{"narrowed", "widened", "published", "joined"} {
		states[state].reach(r.operator, "t")
	}
	states["folded"].reach(r.operator, "t")
	r.tamp("table", "retain", "t", "100d", "--yes")
	r.tamp("table", "alter", "t", "--fan-in", "7")

	original, clone := r.table("t"), r.spare()
	want := func(way string, made operator, name string, except func(*tampv1.Table)) {
		wanted := travelling(t, original)
		except(wanted)
		if got := travelling(t, made.table(name)); !proto.Equal(got, wanted) {
			t.Errorf("%s has %v, want %v", way, got, wanted)
		}
		made.wantSamples(name, false, 1)
	}
	r.tamp(cloneOnto(clone)...)
	want("a clone", clone, "t", func(*tampv1.Table) {})
	// The manual has both exceptions.
	r.tamp("table", "restore", "t", "--backup", "latest", "--as", "copy")
	want("a restored table", r.operator, "copy", func(t *tampv1.Table) { t.UnretainedWindowSeconds, t.Retention = t.Retention.WindowSeconds, nil })
	want("an imported export", r.importer("next", r.handOver()), "t", func(t *tampv1.Table) { t.Spec.Iceberg = nil })
}
