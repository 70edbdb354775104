package compat

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These parts of the script leave the records that level 1 added.

// blocks leaves a block with spent, renewed and unspent tokens, files with every optional field, and replaced cells.
func (s *script) blocks(round string) {
	name, id := s.create("blocks-"+round, `policy {weight: 2 purge_ms: 86400000}`)
	s.alter(name, `format_options: "changed"`)
	block := s.do(`take_block {shard: %d count: 5}`, s.Reader().Shard()).GetLease().GetToken()
	token := func(n uint64) *tampv1.Token {
		return &tampv1.Token{Incarnation: block.Incarnation, Shard: block.Shard, Counter: block.Counter + n, TableId: id, Revision: 1}
	}
	runOf := func(token *tampv1.Token, window int64) []*tampv1.Run {
		return []*tampv1.Run{{Window: window, Files: []*tampv1.File{{
			Path: rules.Prefix("tamp", catalog.TableID(id), token) + "a.f", Bytes: 100, Rows: 2, MinKey: []byte("a"), MaxKey: []byte("z"),
			Digest: new(uint64(5)), ColumnDigest: new(uint64(6)), Checksum: new(uint32(7)), Tombstones: new(uint64(1)),
		}}}}
	}
	written := s.apply(result(&tampv1.CommitRequest{Token: token(1), Runs: runOf(token(1), 1), Producer: "p", Sequence: 1})).GetVerdict().GetVersion()
	s.apply(result(&tampv1.CommitRequest{Token: token(2), Runs: runOf(token(2), 2), Producer: "p", Sequence: 2, Replace: &tampv1.Replacement{
		TableId: id, Incarnation: block.Incarnation, KeysStay: true, Cells: &tampv1.Cells{}, Read: []*tampv1.CellVersion{{Window: 1, Written: written}},
	}}))
	s.do(`renew {token {%v}}`, token(3))
	// A replacement in several partitions, with a run that is too large for an ordinary job.
	wide := append(runOf(token(4), 3), runOf(token(4), 4)...)
	wide[1].Partition, wide[1].Files[0].Bytes = "eu", 1<<30
	wide[1].Files[0].Path += "2"
	s.apply(result(&tampv1.CommitRequest{Token: token(4), Runs: wide, Replace: &tampv1.Replacement{
		TableId: id, Incarnation: block.Incarnation, KeysStay: true, Cells: &tampv1.Cells{}, Read: []*tampv1.CellVersion{{Window: 2, Written: written + 1}},
	}}))
}

// parts leaves a run with a file that was moved into it, a purge that is being cut, a last round, and a quarantined file.
func (s *script) parts(round string) {
	name, id := s.create("parts-"+round, "")
	ingest := func(keys ...string) {
		lease := s.do(`begin_ingest {table: %q}`, name).GetLease()
		req := &tampv1.CommitRequest{Token: lease.Token}
		for i, ends := range keys {
			req.Runs = append(req.Runs, &tampv1.Run{Partition: "eu", Window: 7, Files: []*tampv1.File{{
				Path: fmt.Sprint(rules.Prefix("tamp", catalog.TableID(id), lease.Token), i), Bytes: 100, Rows: 1, MinKey: []byte(ends[:1]), MaxKey: []byte(ends[1:]),
			}}})
		}
		s.apply(result(req))
	}
	ingest("ab")
	ingest("cd", "az", "az", "az", "az", "az", "az")
	s.do(`merge_step {table: %d partition: "eu" window: 7 positions: [1, 2]}`, id)
	s.do(`merge_step {table: %d partition: "eu" window: 7 positions: [1, 3]
		round {purge: true may_cut: true parts {position: 3 min_key: "a" max_key: "z" cut_keys: "m"}}}`, id)

	cut := s.grant(id, `window: 7 positions: [4, 5] round {parts {position: 4 min_key: "a" max_key: "z"}}`)
	s.apply(result(&tampv1.CommitRequest{Token: cut.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{{
		Path: rules.Prefix("tamp", catalog.TableID(id), cut.Token) + "cut", Bytes: 100, Rows: 1, MinKey: []byte("b"), MaxKey: []byte("y"),
	}}}}}))
	s.do(`merge_step {table: %d merge: %d round {number: 1 parts {min_key: "a" max_key: "z"}}}`, id, cut.Job.Merge)

	bad := s.grant(id, `window: 7 positions: [6, 7] round {parts {min_key: "a" max_key: "z"}}`)
	s.do(`release {token {%v} cause: RELEASE_CAUSE_RESULT_TOO_LARGE}`, bad.Token)
	s.do(`narrow {job: %d quarantine: 7 path: %q}`, bad.Job.Id, s.pathAt(name, 7))
}

// cluster leaves what a shard knows of the cluster and its own replicas, and a table that is forgotten.
func (s *script) cluster(round string) {
	s.do(`copy_cluster {version: %d level: 1 settings {%v}}`, s.Reader().Cluster().Version+1, s.Reader().Settings())
	s.do(`configure {settings {verdict_memory_ms: 1000}}`)
	name, id := s.create("forgotten-"+round, "")
	s.do(`drop_table {table: %q id: %d}`, name, id)
	for range 3 {
		s.settle()
	}
	s.do(`configure {settings {verdict_memory_ms: 600000000}}`)
	name, id = s.create("spent-"+round, "")
	s.do(`drop_table {table: %q id: %d}`, name, id)
	if s.Reader().Shard() == 0 {
		s.do(`place {%v}`, movedAndBack())
	}
	if s.Reader().Shard() == 1 {
		s.do(`divergence {members: 3}`)
		s.do(`record_lives {lives: 1}`)
		s.do(`record_lives {lives: 2}`)
		s.do(`release {token {%v}}`, s.do(`take_block {shard: 1 count: 1}`).GetLease().GetToken())
	}
}

// movedAndBack is the placement after a second member has taken every seat, and has then been removed.
func movedAndBack() *tampv1.Placement {
	p := &tampv1.Placement{Version: 9, Nonce: 1, Members: []*tampv1.Member{
		{Id: 1, Name: "n1", Address: "n1.invalid:7400"},
		{Id: 2, Name: "n2", Address: "n2.invalid:7400", Zone: "b", State: tampv1.MemberState_MEMBER_STATE_REMOVED},
	}}
	for range shards {
		p.Shards = append(p.Shards, &tampv1.ShardPlacement{Seats: []*tampv1.Seat{{Id: 1, Holder: 1, Epoch: 2}}})
	}
	return p
}

// marks has the next entry spend its budget on drops of nothing, so that a real one is left as a mark.
func (s *script) marks(round string) {
	name, id := s.create("marked-"+round, "")
	s.commit(s.do(`begin_ingest {table: %q}`, name).GetLease(), &tampv1.CommitRequest{}, 7, 1, 2)
	const empty = 256
	for revision := range uint64(empty + 1) {
		cells := &tampv1.Cells{MaxWindow: new(int64(7 * (revision / empty)))}
		s.pending = append(s.pending, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: name, Id: id, Revision: revision, Drop: cells}}})
	}
}
