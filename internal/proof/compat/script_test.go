package compat

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A script applies commands, and keeps them as entries.
type script struct {
	*catalog.Catalog
	t       *testing.T
	entries []*wire.Entry
	// These go first in the next entry.
	pending []*wire.Command
}

func (s *script) applyAfter(ms int64, cmd *wire.Command) *wire.Outcome {
	cmd.Owner = owner
	entry := &wire.Entry{TimeMs: s.Reader().TimeMs() + ms, AgeMs: s.Reader().AgeMs() + 2*ms, Commands: append(s.pending, cmd)}
	s.entries, s.pending = append(s.entries, entry), nil
	return s.Apply(entry)[len(entry.Commands)-1]
}

func (s *script) apply(cmd *wire.Command) *wire.Outcome {
	s.t.Helper()
	outcome := s.applyAfter(400, cmd)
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
	for rules.ShardOf(name, shards) != s.Reader().Shard() {
		name += "'"
	}
	return name, s.do(`create_table {spec {name: %q format: "f" %s}}`, name, spec).GetTable().GetId()
}

func (s *script) alter(name, change string, args ...any) {
	table := s.Reader().Table(name).Info()
	s.do(`alter_table {table: %q id: %d revision: %d %s}`, name, table.Id, table.Revision, fmt.Sprintf(change, args...))
}

func (s *script) commit(lease *tampv1.Lease, req *tampv1.CommitRequest, window int64, rows ...uint64) {
	req.Token = lease.Token
	table, _ := s.Reader().TableOfToken(wire.TokenOf(lease.Token))
	prefix := rules.Prefix("tamp", table, lease.Token)
	for i, n := range rows {
		req.Runs = append(req.Runs, &tampv1.Run{Partition: "eu", Window: window, Files: []*tampv1.File{{
			Path: fmt.Sprint(prefix, i, ".f"), Bytes: 100 * n, Rows: n, MinKey: []byte("a"), MaxKey: []byte("z\xff"), Digest: new(n), Blob: []byte("blob"),
		}}})
	}
	s.apply(result(req))
}

func result(req *tampv1.CommitRequest) *wire.Command {
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
}

func (s *script) grant(table uint64, what string) *tampv1.Lease {
	return s.do(`grant {table: %d partition: "eu" %s session: 9 call: %d worker: "w" build: "v1"}`, table, what, s.Reader().TimeMs()).GetLease()
}

func oldPath(round string, shard uint32, n int) string {
	return fmt.Sprint("old/", round, shard, "-", n)
}

// run leaves every kind of record in the catalog, and a backup running. Its tables' names end with the round.
func (s *script) run(round string, incarnation uint32, backupNumber uint64) {
	s.override(round, incarnation)
	s.do(`configure {settings {backups_kept: 5 blocked {builds: "bad-%s"}}}`, round)
	s.imports(round)
	s.mending(round)
	s.blocks(round)
	s.parts(round)
	s.emptied(round)
	s.promises()
	s.cluster(round)
	if s.Reader().Shard() != 0 {
		s.do(`copy_credential {name: "admin-%s" role: ROLE_ADMIN digest: "%032s" revoked: true}`, round, "a"+round)
		s.do(`backup {kind: KIND_FOLLOW id: %d holds {cluster: %d id: %[1]d request: 1}}`, backupNumber, cluster)
		return
	}
	s.do(`reserve_paths {table: 65 paths: %q}`, oldPath(round, 1, 0))
	s.do(`create_credential {name: "writer-%s" role: ROLE_WRITER digest: %q}`, round, secret.Digest(writerSecret(round)))
	s.do(`create_credential {name: "admin-%s" role: ROLE_ADMIN digest: "%032s"}`, round, "a"+round)
	s.do(`revoke_credential {name: "admin-%s"}`, round)
	s.do(`backup {kind: KIND_START_SCHEDULE wall_ms: %d}`, wallMs)
	s.do(`backup {kind: KIND_RELEASE}`)
	s.jobs(round, backupNumber-500)
	s.backup(backupNumber-400, "COMPLETE", "KEEP")
	s.backup(backupNumber-300, "COMPLETE", "DELETE")
	s.backup(backupNumber-200, "FAIL")
	s.do(`backup {kind: KIND_FIRST_DATA wall_ms: %d}`, wallMs)
	s.marks(round)
	s.backup(backupNumber)
}

func (s *script) backup(number uint64, steps ...string) {
	s.do(`backup {kind: KIND_BEGIN wall_ms: %d cluster: %d request: %[1]d}`, number, cluster)
	s.settle()
	for _, step := range steps {
		s.do(`backup {kind: KIND_%s cluster: %d id: %d reason: "the store was down" parts {link: %q} uses {exported: true}}`, step, cluster, number, s.Reader().Chain().LastNamed())
	}
}

func (s *script) chain(step string, args ...any) {
	s.do(`chain {tenure: %d %s}`, s.Reader().Chain().GetTenure(), fmt.Sprintf(step, args...))
}

// settle names a link, and has it settled and agreed.
func (s *script) settle() {
	before, count := s.Reader().Chain().LastNamed(), s.Reader().Chain().Next()
	name := fmt.Sprintf("%016x-%016x-%016x", 1, 1, count)
	s.chain(`cut {name: %q parent: %q head: %[2]q}`, name, before)
	s.chain(`settled {name: %q count: %d}`, name, count)
	s.chain(`agreed {count: %d digest: 1}`, count)
}

// condemn waits out the delete delay, and makes a table's first removals ready for the collector.
func (s *script) condemn(table, through uint64) {
	s.applyAfter(2*leaseMs/1000, &wire.Command{Op: &wire.Command_Expire{Expire: &wire.Expire{}}})
	s.do(`condemn {incarnation: %d table: %d through: %d}`, s.Reader().Incarnation(), table, through)
	s.settle()
}

// override leaves a table that is paused and exported, a credential that is suspended and one that was resumed.
func (s *script) override(round string, incarnation uint32) {
	name, _ := s.create("overridden-"+round, "")
	expire := &wire.Expire{Counter: s.do(`begin_ingest {table: %q}`, name).GetLease().GetToken().GetCounter()}
	s.applyAfter(2*leaseMs, &wire.Command{Op: &wire.Command_Expire{Expire: expire}})
	command := "copy_credential"
	if s.Reader().Shard() == 0 {
		command = "create_credential"
	}
	s.do(`%s {name: "reader-%s" role: ROLE_READER digest: "%032s"}`, command, round, "r"+round)
	s.do(`%s {name: "fleet-%s" role: ROLE_WORKER digest: "%032s"}`, command, round, "f"+round)
	s.do(`reincarnate {incarnation: %d suspend_credentials: true}`, incarnation)
	s.chain(`enter: CHAIN_PHASE_OPEN`)
	s.alter(name, `exported: true`)
	s.do(`%s {name: "fleet-%s" role: ROLE_WORKER digest: "%032s"}`, command, round, "f"+round)

	name, id := s.create("importing-"+round, "")
	s.do(`import {table: %q id: %d name: "n" more: true runs {partition: "eu" build: "ignored" files {path: %q bytes: 10 rows: 1 min_key: "a" max_key: "z" digest: 5 blob: "blob"}}}`,
		name, id, oldPath(round, s.Reader().Shard(), 9))
}

// mending leaves runs of several files and of none with a digest, a replaced run, and results that were invalid.
func (s *script) mending(round string) {
	name, id := s.create("mended-"+round, "")
	s.alter(name, `policy {fan_in: 3} format_options: "o" deleting_paused: false`)
	ingest := func() *tampv1.Lease { return s.do(`begin_ingest {table: %q}`, name).GetLease() }
	lease := ingest()
	prefix := rules.Prefix("tamp", catalog.TableID(id), lease.Token)
	s.apply(result(&tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{
		{Path: prefix + "a.f", Bytes: 1 << 40, Rows: 1 << 33, MinKey: []byte("a"), MaxKey: []byte("b")},
		{Path: prefix + "c.f", Bytes: 1, Rows: 1, MinKey: []byte("c"), MaxKey: []byte("c")},
	}}}}))
	s.commit(ingest(), &tampv1.CommitRequest{}, 7, 1, 2, 3, 4, 5, 6)
	s.commit(s.grant(id, `window: 7 positions: [2, 3]`), &tampv1.CommitRequest{Drops: &tampv1.Drops{Tombstones: 1, Digest: 1}}, 7, 2)
	s.condemn(id, 1)
	s.do(`collected {incarnation: %d table: %d through: 1 hold: 1}`, s.Reader().Incarnation(), id)
	s.do(`collected {incarnation: %d table: %d through: 1 freed: 1}`, s.Reader().Incarnation(), id)

	bad, path := s.grant(id, `window: 7 positions: [4, 5]`), s.pathAt(name, 4)
	s.do(`release {token {%v} cause: RELEASE_CAUSE_BAD_INPUT bad_path: %q}`, bad.Token, path)
	s.do(`narrow {job: %d quarantine: 4}`, bad.Job.Id)
	s.commit(ingest(), &tampv1.CommitRequest{Replaces: path}, 7, 3)
	s.alter(name, `remove {path: %q force: true in {min_window: 7}}`, s.pathAt(name, 7))
	s.do(`release {token {%v} cause: RELEASE_CAUSE_STORE_DOWN}`, s.grant(id, `window: 7 positions: [2, 4]`).Token)

	open := ingest().Token
	s.applyAfter(0, result(&tampv1.CommitRequest{Token: open, Producer: "early", Sequence: 2}))
	s.applyAfter(0, result(&tampv1.CommitRequest{Token: open, Runs: []*tampv1.Run{{Files: []*tampv1.File{{}}}}}))
}

// imports leaves one imported object live, one unneeded and one released.
func (s *script) imports(round string) {
	name, id := s.create("imported-"+round, `merge_rule: MERGE_RULE_APPEND_ONLY format_options: "{}" policy {own_planner: true}`)
	runs := ""
	for n := range 3 {
		runs += fmt.Sprintf(`runs {window: %d files {path: %q bytes: 10 rows: 1 min_key: "a" max_key: "z"}}`, n, oldPath(round, s.Reader().Shard(), n))
	}
	s.do(`import {table: %q id: %d %s sequences {producer: "old" last: 41}}`, name, id, runs)
	s.alter(name, `drop {max_window: 0}`)
	s.alter(name, `drop {max_window: 1}`)
	s.alter(name, `merging_paused: false`)
	s.do(`submit_job {table: %q inputs {%v}}`, name, prototext.Format(s.firstRun(name)))
	s.do(`pin {table: %q}`, name)
	if len(s.Reader().Backups().Holds) == 0 {
		s.condemn(id, 2)
		s.do(`collected {incarnation: %d table: %d through: 2}`, s.Reader().Incarnation(), id)
		s.do(`release_unneeded {id: %d through: 1}`, id)
	} else {
		// An earlier backup keeps these, so the release is of the first round's.
		s.do(`release_unneeded {id: %d through: 1}`, slices.Collect(s.Reader().WithUnneeded(0))[0].ID())
	}
}

func (s *script) firstRun(table string) (first *tampv1.Run) {
	listing.Runs(s.Reader().Table(table).Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		first = run
		return false
	})
	return first
}

func (s *script) jobs(round string, backupNumber uint64) {
	for _, running := range catalog.BackupsIn(s.Reader().Backups(), wire.BackupState_BACKUP_STATE_RUNNING) {
		s.do(`backup {kind: KIND_FAIL cluster: %d id: %d reason: "the store was down"}`, cluster, running.Id)
	}
	name, id := s.create("events-"+round, `policy {fan_in: 2}`)
	ingest := func() *tampv1.Lease { return s.do(`begin_ingest {table: %q}`, name).GetLease() }
	s.commit(ingest(), &tampv1.CommitRequest{Producer: "p", Sequence: 1}, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14)
	s.commit(ingest(), &tampv1.CommitRequest{}, -5, 1)

	// Garbage that is held, that waits, and that a backup keeps.
	s.commit(s.grant(id, `positions: [1, 2]`), &tampv1.CommitRequest{Drops: &tampv1.Drops{Overwritten: 1, Digest: 1, ColumnDigest: 1}}, 0, 2)
	s.commit(s.grant(id, `positions: [3, 4]`), &tampv1.CommitRequest{}, 0, 7)
	s.condemn(id, 1)
	s.do(`collected {incarnation: %d table: %d through: 1 hold: 1}`, s.Reader().Incarnation(), id)
	s.backup(backupNumber, "COMPLETE")
	s.commit(s.grant(id, `positions: [5, 6]`), &tampv1.CommitRequest{}, 0, 11)

	// Jobs that are quarantined, waiting, cancelled and running.
	bad := s.grant(id, `positions: [7, 8]`)
	s.do(`release {token {%v} cause: RELEASE_CAUSE_BAD_INPUT reason: "cut short" bad_path: %q}`, bad.Token, s.pathAt(name, 7))
	s.do(`narrow {job: %d quarantine: 7}`, bad.Job.Id)
	declined := s.grant(id, `positions: [9, 10]`)
	s.do(`decline {session: 9 polls: %d}`, s.Reader().TimeMs()-400)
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
	listing.Runs(s.Reader().Table(table).Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		if run.Position == position {
			path = run.Files[0].Path
		}
		return true
	})
	return path
}

func writerSecret(round string) string { return "tamp_" + strings.Repeat(round, 64) }
