package compat

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/backup"
	"github.com/quarrystone/tamp/internal/catalog"
	"github.com/quarrystone/tamp/internal/logstore"
	"github.com/quarrystone/tamp/internal/replica"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var write = flag.String("write", "", "add a fixture of this name; then run the tests with -redescribe")

const (
	cluster = 0x0123456789abcdef
	shards  = uint32(2)
	owner   = 7
	leaseMs = 3_600_000
	wallMs  = 1_800_000_000_000
)

// Without -write, this shows that the script still runs, and still has every command.
func TestWriteAFixture(t *testing.T) {
	fixture := t.TempDir()
	if *write != "" {
		fixture = filepath.Join("testdata", *write)
		must(t, os.Mkdir(fixture, 0o700))
	}
	data := filepath.Join(fixture, "data")
	genesis := &tampv1.Genesis{
		ClusterId: cluster, Incarnation: 0xa1, Shards: shards, Replicas: 1,
		Members: []*tampv1.Member{{Id: 1, Name: "n1", Address: "n1.invalid:7400"}},
		Settings: &tampv1.Settings{
			LeaseMs: leaseMs, MaxPinMs: leaseMs, NoProgressMs: leaseMs, DeleteDelayMs: 1000,
			Store: &tampv1.Store{Endpoint: "https://s3.invalid", Bucket: "tamp"},
		},
	}
	n := openNode(t, data)
	must(t, n.InitFrom(genesis, 1, func(shard uint32) (io.WriterTo, error) {
		s := &script{t: t, Catalog: catalog.New(shard, genesis.Incarnation, genesis.Settings)}
		s.run("a", 0xa2, wallMs)
		return s.Freeze(), nil
	}))
	for shard := range shards {
		read(t, n, shard, func(*catalog.Catalog) {})
	}
	must(t, n.Close())

	folder, err := logstore.Open(vfs.Default, data)
	must(t, err)
	defer folder.Close()
	id := backup.ID{Cluster: cluster, Number: wallMs + 1000}
	objects := filepath.Join(fixture, "bucket", "tamp", "backups", id.String())
	must(t, os.MkdirAll(objects, 0o700))
	logged := map[protoreflect.Name]bool{"claim": true} // A claim is never logged.
	for shard := range shards {
		log, boot, err := folder.OpenLog(shard)
		must(t, err)
		s := &script{t: t, Catalog: replay(t, folder, shard, boot)}
		s.run("b", 0xa3, id.Number)
		w := &replica.Write{State: boot.State}
		w.State.Term++
		w.State.Commit = w.State.Snapshot.Index + uint64(len(boot.Entries))
		for _, entry := range s.entries {
			encoded, err := entry.MarshalVT()
			must(t, err)
			w.State.Commit++
			w.Entries = append(w.Entries, &wire.LogEntry{Index: w.State.Commit, Term: w.State.Term, Data: append([]byte{commandsEntry}, encoded...)})
			cmd := entry.Commands[0].ProtoReflect()
			logged[cmd.WhichOneof(cmd.Descriptor().Oneofs().ByName("op")).Name()] = true
		}
		must(t, log.Write(w))
		must(t, log.Close())

		var part, framed bytes.Buffer
		_, err = protodelim.MarshalTo(&part, &wire.BackupHeader{Cluster: id.Cluster, Number: id.Number, Shard: shard, Shards: shards})
		must(t, err)
		_, err = s.FrozenForBackup().WriteTo(&part)
		must(t, err)
		must(t, logstore.WriteFramed(&framed, "TAMPBACK", &part))
		must(t, os.WriteFile(filepath.Join(objects, fmt.Sprintf("shard-%d-of-%d", shard, shards)), framed.Bytes(), 0o600))
	}
	must(t, os.WriteFile(filepath.Join(objects, "complete"), []byte(id.String()+"\n"), 0o600))

	ops := (&wire.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		if name := ops.Get(i).Name(); !logged[name] {
			t.Errorf("no entry has the command %s: add it to the script, and write a new fixture", name)
		}
	}
}

// A script applies commands, and keeps them as entries.
type script struct {
	*catalog.Catalog
	t       *testing.T
	entries []*wire.Entry
}

func (s *script) apply(cmd *wire.Command) *wire.Outcome {
	s.t.Helper()
	cmd.Owner = owner
	entry := &wire.Entry{TimeMs: s.TimeMs() + 400, Commands: []*wire.Command{cmd}}
	s.entries = append(s.entries, entry)
	outcome := s.Apply(entry)[0]
	if outcome.GetRefusal() != nil || outcome.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_INVALID {
		s.t.Fatalf("%v: %v", cmd, outcome)
	}
	return outcome
}

// do takes a command in protobuf's text form.
func (s *script) do(format string, args ...any) *wire.Outcome {
	s.t.Helper()
	cmd := &wire.Command{}
	must(s.t, prototext.Unmarshal(fmt.Appendf(nil, format, args...), cmd))
	return s.apply(cmd)
}

func (s *script) create(name, spec string) (string, uint64) {
	for catalog.ShardOf(name, shards) != s.Shard() {
		name += "'"
	}
	return name, s.do(`create_table {spec {name: %q format: "f" %s}}`, name, spec).GetTable().GetId()
}

func (s *script) alter(name, change string, args ...any) {
	table := s.Table(name).Info()
	s.do(`alter_table {table: %q id: %d revision: %d %s}`, name, table.Id, table.Revision, fmt.Sprintf(change, args...))
}

func (s *script) commit(lease *tampv1.Lease, req *tampv1.CommitRequest, window int64, rows ...uint64) {
	req.Token = lease.Token
	table, _ := s.TableOfToken(lease.Token)
	prefix := catalog.Prefix("tamp", table, lease.Token)
	for i, n := range rows {
		req.Runs = append(req.Runs, &tampv1.Run{Partition: "eu", Window: window, Files: []*tampv1.File{{
			Path: fmt.Sprint(prefix, i, ".f"), Bytes: 100 * n, Rows: n, MinKey: []byte("a"), MaxKey: []byte("z\xff"), Digest: new(n), Blob: []byte("blob"),
		}}})
	}
	s.apply(&wire.Command{Op: &wire.Command_Result{Result: catalog.ResultOf(req)}})
}

func (s *script) grant(table uint64, what string) *tampv1.Lease {
	return s.do(`grant {table: %d partition: "eu" %s session: 9 call: %d worker: "w" build: "v1"}`, table, what, s.TimeMs()).GetLease()
}

func oldPath(round string, shard uint32, n int) string {
	return fmt.Sprint("old/", round, shard, "-", n)
}

// run leaves every kind of record in the catalog, and a backup running. Its tables' names end with the round.
func (s *script) run(round string, incarnation uint32, backupNumber uint64) {
	s.do(`reincarnate {incarnation: %d}`, incarnation)
	s.do(`configure {settings {backups_kept: 5 blocked {builds: "bad-%s"}}}`, round)
	s.imports(round)
	if s.Shard() != 0 {
		s.do(`copy_credential {name: "admin-%s" role: ROLE_ADMIN digest: "%032s" revoked: true}`, round, "a"+round)
		s.do(`backup {kind: KIND_FOLLOW number: %d holds {cluster: %d number: %[1]d request: 1}}`, backupNumber, cluster)
		return
	}
	s.do(`reserve_paths {table: 65 paths: %q}`, oldPath(round, 1, 0))
	s.do(`create_credential {name: "writer-%s" role: ROLE_WRITER digest: "%032s"}`, round, "w"+round)
	s.do(`create_credential {name: "admin-%s" role: ROLE_ADMIN digest: "%032s"}`, round, "a"+round)
	s.do(`revoke_credential {name: "admin-%s"}`, round)
	s.do(`backup {kind: KIND_START_SCHEDULE wall_ms: %d}`, wallMs)
	s.jobs(round, backupNumber-500)
	s.do(`backup {kind: KIND_BEGIN wall_ms: %d cluster: %d request: %[1]d}`, backupNumber, cluster)
}

// imports leaves one imported object live, one unneeded and one released.
func (s *script) imports(round string) {
	name, id := s.create("imported-"+round, `merge_rule: MERGE_RULE_APPEND_ONLY format_options: "{}" policy {own_planner: true}`)
	runs := ""
	for n := range 3 {
		runs += fmt.Sprintf(`runs {window: %d files {path: %q bytes: 10 rows: 1 min_key: "a" max_key: "z"}}`, n, oldPath(round, s.Shard(), n))
	}
	s.do(`import {table: %q id: %d %s sequences {producer: "old" last: 41}}`, name, id, runs)
	s.alter(name, `drop {max_window: 0}`)
	s.alter(name, `drop {max_window: 1}`)
	s.alter(name, `merging_paused: false`)
	s.do(`submit_job {table: %q inputs {%v}}`, name, prototext.Format(s.firstRun(name)))
	s.do(`pin {table: %q}`, name)
	if len(s.Backups().Holds) == 0 {
		s.do(`collected {incarnation: %d table: %d through: 2}`, s.Incarnation(), id)
		s.do(`release_unneeded {id: %d through: 1}`, id)
	} else {
		// An earlier backup keeps these, so the release is of the first round's.
		s.do(`release_unneeded {id: %d through: 1}`, slices.Collect(s.TablesAfter(0))[0].ID())
	}
}

func (s *script) firstRun(table string) (first *tampv1.Run) {
	s.Table(table).Image().List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		first = run
		return false
	})
	return first
}

func (s *script) jobs(round string, backupNumber uint64) {
	if running := catalog.RunningBackup(s.Backups()); running != nil {
		s.do(`backup {kind: KIND_FAIL number: %d reason: "the store was down"}`, running.Number)
	}
	name, id := s.create("events-"+round, `policy {fan_in: 2}`)
	ingest := func() *tampv1.Lease { return s.do(`begin_ingest {table: %q}`, name).GetLease() }
	s.commit(ingest(), &tampv1.CommitRequest{Producer: "p", Sequence: 1}, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14)
	s.commit(ingest(), &tampv1.CommitRequest{}, -5, 1)

	// Garbage that is held, that waits, and that a backup keeps.
	s.commit(s.grant(id, `positions: [1, 2]`), &tampv1.CommitRequest{Drops: &tampv1.Drops{Overwritten: 1, Digest: 1}}, 0, 2)
	s.commit(s.grant(id, `positions: [3, 4]`), &tampv1.CommitRequest{}, 0, 7)
	s.do(`collected {incarnation: %d table: %d through: 1 hold: 1}`, s.Incarnation(), id)
	s.do(`backup {kind: KIND_BEGIN wall_ms: %d cluster: %d request: %[1]d}`, backupNumber, cluster)
	s.do(`backup {kind: KIND_COMPLETE number: %d}`, backupNumber)
	s.commit(s.grant(id, `positions: [5, 6]`), &tampv1.CommitRequest{}, 0, 11)

	// Jobs that are quarantined, waiting, cancelled and running.
	bad := s.grant(id, `positions: [7, 8]`)
	s.do(`release {token {%v} cause: RELEASE_CAUSE_BAD_INPUT reason: "cut short" bad_path: %q}`, bad.Token, s.pathAt(name, 7))
	s.do(`narrow {job: %d quarantine: 7}`, bad.Job.Id)
	declined := s.grant(id, `positions: [9, 10]`)
	s.do(`decline {session: 9 polls: %d}`, s.TimeMs()-400)
	s.do(`release {token {%v} cause: RELEASE_CAUSE_FAILED reason: "no room"}`, s.grant(id, fmt.Sprint("job: ", declined.Job.Id)).Token)
	s.do(`cancel_job {table: %q job: %d}`, name, s.grant(id, `positions: [11, 12]`).Job.Id)
	running := s.grant(id, `positions: [11, 12]`)
	s.do(`renew {token {%v} progress: 3}`, running.Token)
	s.do(`expire {counter: %d}`, running.Token.Counter) // Too early, so it is ignored.
	ingest()

	s.alter(name, `retention {seconds: 86400 cutoff: -1}`)
	s.alter(name, `remove {path: %q force: true}`, s.pathAt(name, 14))
	s.alter(name, `merge {partition: "eu"}`)
	dropped, droppedID := s.create("dropped-"+round, "")
	s.commit(s.do(`begin_ingest {table: %q}`, dropped).GetLease(), &tampv1.CommitRequest{}, 0, 1)
	s.do(`drop_table {table: %q id: %d}`, dropped, droppedID)
}

func (s *script) pathAt(table string, position uint64) (path string) {
	s.Table(table).Image().List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		if run.Position == position {
			path = run.Files[0].Path
		}
		return true
	})
	return path
}
