package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file holds each store to the chain's promises, whichever history acts on it:
//
//	Catalog     it has a whole chain, and the head includes every settled link
//	File        every live file of the head is there
//	Export      so is every file of an acknowledged tag, and its link is whole
//	Row         an acknowledged row is in a file of the head, or in its upload
//	Revocation  no settled link lacks an acknowledged revocation
//
// What was promised comes from the answers that clients got.

// A ledger is what has happened in any history and any store.
type ledger struct {
	// The archive has every object that was ever put in a chain. Links and the hashes of states at cuts are by path.
	archive *store
	links   map[string]*link
	cuts    map[string]uint64
	packs   packs
	// uploaded has every data object that was ever put.
	uploaded map[string]*object

	// Rows are followed only in runs whose tables are append only, and whose values are all different.
	followsRows bool
	// By a row's value: whether it was acknowledged, and the objects that have had it.
	owed    map[uint64]*owedRow
	holders map[uint64][]string
	// takenBack holds the rows that a rollback has taken from a chain that was written in its store.
	takenBack map[uint64]bool
	// givenUp holds the tables whose rows an operator has asked to remove.
	givenUp map[uint64]bool
	// droppedFrom holds the names of the tables for which any drop, or retention, was sent.
	droppedFrom []string
	// upsertsGivenUp holds the prefixes of the guarded commits that a salvage refused as outdated, and an operator then gave up.
	upsertsGivenUp []string
	rewinds        []rewind
	// wentFurtherBack holds the restores whose operator took an earlier time, at which every shard had saved its commits.
	wentFurtherBack map[*tampv1.CheckRestoreRequest]bool
	// uploadsGivenUp says that an operator has asked to remove the uploads of earlier epochs.
	uploadsGivenUp bool
	// wasSilent says that two links of shard 0 were a silence apart, and silences counts the times that a replica has heard of one.
	wasSilent bool
	silences  int

	// tagStates holds those that have been loaded. completed holds the backups that any history has completed, but for those
	// of epochs, and letGo those whose deletion has been asked for.
	tagStates        map[string]*catalog.Catalog
	completed, letGo map[backup.ID]bool

	// These hold all that were acknowledged. They bind every store, until forked says that one has been
	// rolled back, or that a history has gone on in another without a seal.
	exports     map[backup.ID]bool
	revocations map[string]bool
	forked      bool
	// parted holds the shards that may go on in both stores, and mayPart those that an operator has allowed to. See seals.go.
	parted, mayPart map[uint32]bool
}

func newLedger(u *universe) ledger {
	return ledger{
		archive: &store{universe: u, own: map[string][]byte{}}, links: map[string]*link{}, cuts: map[string]uint64{}, uploaded: map[string]*object{},
		owed: map[uint64]*owedRow{}, holders: map[uint64][]string{}, takenBack: map[uint64]bool{}, givenUp: map[uint64]bool{}, revocations: map[string]bool{},
		tagStates: map[string]*catalog.Catalog{}, completed: map[backup.ID]bool{}, letGo: map[backup.ID]bool{}, exports: map[backup.ID]bool{},
		parted: map[uint32]bool{}, mayPart: map[uint32]bool{}, wentFurtherBack: map[*tampv1.CheckRestoreRequest]bool{},
	}
}

// promises are those that one store must keep. A rollback takes them back with the objects.
type promises struct {
	// settled holds, by shard, the highest link that a history has taken for settled.
	settled map[uint32]*link
	tags    map[backup.ID]promisedTag
	// revoked holds the names of credentials whose revocation was acknowledged.
	revoked map[string]bool
	// excused holds the files that the store lacks through no fault of Tamp's.
	excused map[string]bool
	// condemned holds those that a settled link has given up for good.
	condemned map[string]bool
}

func newPromises() promises {
	return promises{map[uint32]*link{}, map[backup.ID]promisedTag{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
}

func (p promises) clone() promises {
	return promises{maps.Clone(p.settled), maps.Clone(p.tags), maps.Clone(p.revoked), maps.Clone(p.excused), maps.Clone(p.condemned)}
}

// An owedRow is one whose ingest was acknowledged.
type owedRow struct {
	// Its table, and those into which it may have been salvaged.
	tables []uint64
	// sequenced says that it was part of a producer's sequence, and guarded that its commit had a read version.
	sequenced, guarded bool
	upload             string
	// The history that acknowledged it, and the one that granted its lease.
	by, leasedBy *world
	// When it was acknowledged, and when it was first in a settled link, or 0.
	at, settledAt time.Duration
}

// A rewind is a restore to an earlier time.
type rewind struct {
	to time.Duration
	by *world
}

// mayBeGone reports whether an operator has given a row up: with its table, or by going back to before it was settled.
// Only the restored history's own rows are surely later than that.
func (u *universe) mayBeGone(row *owedRow) bool {
	return slices.ContainsFunc(row.tables, func(id uint64) bool { return u.givenUp[id] }) || slices.ContainsFunc(u.rewinds, func(r rewind) bool {
		return row.by != r.by && (row.settledAt == 0 || row.settledAt > r.to-rewindSlack)
	})
}

// A store's clock is read with some delay.
const rewindSlack = 200 * ms

// noteRevoked follows the acknowledgement of a revocation that was asked for at some time.
func (w *world) noteRevoked(name string, in *store, asked time.Duration) {
	w.reach("revocation acknowledged")
	w.revocations[name] = true
	// In a move, either store may have settled it.
	if head := in.heads[catalog.CredentialShard]; in.rolledBackAt < asked && (!w.forked || len(w.stores) == 1) {
		in.revoked[name] = true
		if len(w.stores) == 1 && (head == nil || slices.Contains(usableCredentials(w.stateAt(head).Reader()), name)) {
			w.fail("Revocation: that of %q is acknowledged, and the head, %v, lacks it", name, head)
		}
	}
}

// noteUpload follows a client's put. Two histories must never give out one name.
func (s *store) noteUpload(path string, o *object) {
	if s.uploaded[path] != nil {
		s.fail("Row: %s is uploaded twice", path)
	}
	s.uploaded[path], s.had[path], o.putAt = o, true, s.now
	s.copyToMirror(path)
	if s.followsRows && strings.HasPrefix(path, root+"/") {
		for _, row := range o.rows {
			s.holders[row.GetValue()] = append(s.holders[row.GetValue()], path)
		}
	}
}

// noteSaved follows the acknowledgement of an ingest.
func (u *upload) noteSaved(sequenced, guarded bool) {
	if !u.followsRows || u.isClone() {
		return
	}
	for i, path := range u.paths {
		name, _ := rules.ParsePath(root, path)
		for _, row := range u.objects[i].rows {
			u.owed[row.GetValue()] = &owedRow{tables: []uint64{uint64(name.Table)}, sequenced: sequenced, guarded: guarded, upload: path, by: u.world, leasedBy: u.grantedBy, at: u.now}
		}
	}
}

// reviewChain follows any change in a shard's folder.
func (s *store) reviewChain(shard uint32) {
	before, head := s.heads[shard], s.findHead(shard)
	s.heads[shard] = head
	if head == before {
		return
	}
	s.logf("the head in %v is %v", s, head)
	if before != nil && head != nil && head.by != before.by {
		s.reach("another history continues a chain")
		s.noteBeaten(before, head)
	}
	if head != nil {
		s.noteArrival(head)
	}
	s.checkHead(shard)
}

func (s *store) checkHead(shard uint32) {
	head, settled := s.heads[shard], s.settled[shard]
	if settled != nil && !s.includes(head, settled) {
		s.fail("Catalog: the head in %v is %v, whose past lacks the settled %v", s, head, settled)
	}
	// A copy of a bucket promises nothing until a history has arrived in it.
	if head == nil || settled == nil {
		return
	}
	if s.reach("checked: heads"); shard == catalog.BackupShard {
		s.reviewTags()
	}
	for _, path := range slices.Sorted(maps.Keys(s.stateAt(head).live)) {
		if s.objects[path] == nil && !s.mayLack(path) {
			s.fail("File: the head in %v is %v, which needs the absent %s", s, head, path)
		} else if s.condemned[path] {
			s.fail("File: the head in %v is %v, which has taken back the condemned %s", s, head, path)
		}
	}
}

// includes reports whether one link has another in its past. Across a link with no parent it takes the state's word,
// and checkRowsKept then tests that.
func (u *universe) includes(l, earlier *link) bool {
	for ; l != nil && l.name > earlier.name; l = l.parent {
		if l.parent == nil || l.parent.name < earlier.name && l.by == earlier.by && u.claimOf(l).inLoss {
			return u.stateAt(l).Reader().Chain().Owns(earlier.name)
		}
	}
	return l == earlier
}

// noteSettled follows a shard's logging that a link is settled. It may hear so long after the look that found it.
func (u *universe) noteSettled(l *link) {
	l.settled = true
	for _, s := range u.stores {
		before := s.settled[l.shard]
		if !s.written[l] || before != nil && before.name >= l.name || s.rolledBackAt != 0 && !s.isWhole(l) {
			continue
		}
		u.reach("checked: settled links")
		if s.settled[l.shard] = l; l.shard == catalog.BackupShard {
			s.registers = append(s.registers, l)
		}
		s.checkHead(l.shard)
		if u.err != nil {
			return
		}
		s.checkRowsKept(before, l)
		s.checkRevocations(l)
		s.checkSealed(l)
		s.noteCondemned(before, l)
	}
}

// noteCondemned adds the files that a settled link no longer offers to any table. Their delete may land at any time.
func (s *store) noteCondemned(before, after *link) {
	if before == nil {
		return
	}
	offered := s.stateAt(after).uncondemned()
	for path := range s.stateAt(before).uncondemned() {
		if !offered[path] {
			s.condemned[path] = true
		}
	}
}

// checkRevocations demands that a link which is the head, and is settled, has every acknowledged revocation.
func (s *store) checkRevocations(l *link) {
	if l.shard != catalog.CredentialShard || l != s.heads[l.shard] || l.sealed {
		return
	}
	for _, name := range usableCredentials(s.stateAt(l).Reader()) {
		if s.reach("checked: credentials"); s.revoked[name] || s.revocations[name] && !s.parted[l.shard] && !s.anyRolledBack() {
			s.fail("Revocation: %v is settled in %v, and lacks that of %q", l, s, name)
		}
	}
}

// rowsOf counts how often each row is in some files, by table.
func (u *universe) rowsOf(live map[string]uint64) map[uint64]int {
	rows := map[uint64]int{}
	for path := range live {
		for _, row := range u.uploaded[path].rows {
			rows[row.GetValue()]++
		}
	}
	return rows
}

// checkRowsKept demands that a settled link has each acknowledged row of an earlier one.
func (s *store) checkRowsKept(before, after *link) {
	if !s.followsRows {
		return
	}
	kept := s.rowsOf(s.stateAt(after).live)
	for value := range kept {
		if row := s.owed[value]; row != nil && row.settledAt == 0 {
			row.settledAt = s.now
		}
	}
	if before == nil {
		return
	}
	for _, value := range slices.Sorted(maps.Keys(s.rowsOf(s.stateAt(before).live))) {
		if row := s.owed[value]; row != nil && kept[value] == 0 && !s.mayBeGone(row) {
			s.fail("Catalog: %v lacks a row of %s, which the settled %v had", after, row.upload, before)
		}
	}
}

// checkNotNeeded precedes the deletion of a data object.
func (s *store) checkNotNeeded(path string, by *world) {
	o := s.objects[path]
	if o == nil {
		return
	}
	s.reach("checked: deletes against the head")
	for shard := range by.plan.genesis.GetShards() {
		if head := s.heads[shard]; head != nil && s.stateAt(head).live[path] != 0 {
			s.fail("File: history %d deletes %s, which is live in the head, %v", by.id, path, head)
		}
	}
	s.checkNotTagged(path, by)
	for _, row := range o.rows {
		s.checkRowStays(row, path, by)
	}
}

// checkRowStays demands another object with an acknowledged row: its upload, or a live file of the head. In a store
// that has lost files by other means any object will do, but Tamp must not delete the last.
func (s *store) checkRowStays(row *check.Row, going string, by *world) {
	owed := s.owed[row.GetValue()]
	if owed == nil || s.uploadsGivenUp && !by.mustEndWith(owed) {
		return
	}
	shard := rules.ShardOfTableID(wire.TableID(owed.tables[0]))
	if owed.by != by && owed.leasedBy == by && going == owed.upload && by.groups[shard].warnedAt < s.uploaded[going].putAt &&
		s.cannotTellOf(row.GetValue(), shard) {
		s.reach("excused: a sweep of what a twin committed")
		return
	}
	onLoan := s.mayBeGone(owed)
	lossy := len(s.excused) > 0 || s.incomplete
	if onLoan && (lossy || !by.hasOnLoan(row.GetValue())) {
		return
	}
	s.reach("checked: rows beside a delete")
	head := s.heads[shard]
	usable := func(path string) bool {
		return path != going && s.objects[path] != nil && (onLoan || path == owed.upload || lossy || head != nil && s.stateAt(head).live[path] != 0)
	}
	if !slices.ContainsFunc(s.holders[row.GetValue()], usable) {
		s.fail("Row: history %d deletes %s, the last usable copy in %v of a row that history %d acknowledged at %v in %s",
			by.id, going, s, owed.by.id, owed.at, owed.upload)
	}
}

// cannotTellOf reports whether nothing in a store tells of a row's commit: a rollback has taken it from the chain in which
// it was written, or it is in the other store's, and no seal joins the two.
func (s *store) cannotTellOf(value uint64, shard uint32) bool {
	has := func(in *store) bool { return in.rowsOfHead(shard)[value] > 0 }
	return !has(s) && (s.takenBack[value] || s.forked && slices.ContainsFunc(s.stores, has))
}

// noteLinksTakenBack follows a rollback. A history finds that a settled link of its own has gone before it sweeps that
// shard, and one of shard 0 before it sweeps any.
func (s *store) noteLinksTakenBack(written map[*link]bool) {
	for l := range written {
		if l == nil || s.written[l] || !l.settled || l.by.store != s {
			continue
		}
		for _, g := range l.by.groups {
			if l.shard == g.id || l.shard == catalog.ClusterShard {
				g.warnedAt = s.now
			}
		}
	}
}

func (s *store) rowsOfHead(shard uint32) map[uint64]int {
	if head := s.heads[shard]; head != nil && s.followsRows {
		return s.rowsOf(s.stateAt(head).live)
	}
	return nil
}
