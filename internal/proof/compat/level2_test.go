package compat

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These parts of the script leave the records that level 2 added.

// emptied leaves cells that a merge and a drop have emptied, one that is forgotten, and a file that may hide a deleted row.
func (s *script) emptied(round string) {
	name, id := s.create("emptied-"+round, "")
	ingest := func(window int64, rows ...uint64) {
		s.commit(s.do(`begin_ingest {table: %q}`, name).GetLease(), &tampv1.CommitRequest{}, window, rows...)
	}
	ingest(1, 1)
	const dayMs = 24 * 3_600_000
	s.entries = append(s.entries, &wire.Entry{TimeMs: s.Reader().TimeMs(), AgeMs: s.Reader().AgeMs() + 2*dayMs, Commands: []*wire.Command{{Op: &wire.Command_Expire{Expire: &wire.Expire{}}}}})
	s.Apply(s.entries[len(s.entries)-1])
	ingest(2, 1)
	ingest(3, 1)
	ingest(4, 1, 1, 1)
	s.alter(name, `drop {max_window: 2}`)
	s.commit(s.grant(id, `window: 3 positions: [3]`), &tampv1.CommitRequest{Drops: &tampv1.Drops{Tombstones: 1, Digest: 1}}, 3)
	job := s.grant(id, `window: 4 positions: [5, 6]`)
	s.apply(result(&tampv1.CommitRequest{Token: job.Token, Drops: &tampv1.Drops{Overwritten: 1, Digest: 1}, Runs: []*tampv1.Run{{Files: []*tampv1.File{{
		Path:  rules.Prefix("tamp", catalog.TableID(id), job.Token) + "hiding.f",
		Bytes: 100, Rows: 1, MinKey: []byte("a"), MaxKey: []byte("a"), Digest: new(uint64(1)), Tombstones: new(uint64),
	}}}}}))
	s.do(`level: 2 extends {table: %d revision: %d} alter_table {table: %q format_options: "wider"}`, id, s.Reader().Table(name).Revision(), name)
}

// promises leaves a delete delay that followers and a lost pin were told, and an earlier one that they may still rely on.
func (s *script) promises() {
	s.do(`promise_delay: true`)
	s.do(`configure {settings {delete_delay_ms: %d}}`, s.Reader().Settings().GetDeleteDelayMs()-100)
	s.do(`promise_delay: true`)
	name, _ := s.create(fmt.Sprint("pinned-", s.Reader().Settings().GetRevision()), "")
	pin := s.do(`pin {table: %q}`, name).GetLease()
	expire := &wire.Command{Op: &wire.Command_Expire{Expire: &wire.Expire{Counter: pin.GetToken().GetCounter()}}}
	s.applyAfter(leaseMs, expire)
}
