package catalog

import (
	"io"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Other packages call these methods, and so does code that may not use their receivers. Each only passes the call on.

// Apply applies an entry and returns an outcome for each command.
func (c *Catalog) Apply(e *wire.Entry) []*wire.Outcome { return c.applier.Apply(e) }

// ApplySteps is Apply for an entry whose commands are given apart from it.
func (c *Catalog) ApplySteps(e *wire.Entry, stepAt func(int) wire.Step, replies []wire.Reply) {
	c.applier.ApplySteps(e, stepAt, replies)
}

// Replay is Apply for a replica that answers nobody, and so need not make the commonest outcomes.
func (c *Catalog) Replay(e *wire.EntryReader) (commands int, err error) { return c.applier.Replay(e) }

// AwakeTables yields, by rising id, the tables that DescribeSleepers leaves out.
func (rd *Reader) AwakeTables(yield func(*Table) bool) { rd.tables.AwakeTables(yield) }

// Backups returns the shard's tags.
func (rd *Reader) Backups() *wire.Backups { return rd.holds.Backups() }

// ChainSite returns that of this state.
func (rd *Reader) ChainSite() ChainSite { return rd.history.ChainSite() }

// ChainStore returns the store that has the shard's chain and files.
func (rd *Reader) ChainStore() *tampv1.Store { return rd.history.ChainStore() }

// Checkpoint returns the present state, in one step.
func (rd *Reader) Checkpoint() io.WriterTo { return rd.storage.Checkpoint() }

// DroppedID returns the id of the last dropped table of a name, or 0.
func (rd *Reader) DroppedID(name string) TableID { return rd.tables.DroppedID(name) }

// EditionClock returns the time by which editions end.
func (rd *Reader) EditionClock() int64 { return rd.holds.EditionClock() }

// FollowFor is Follow for an update that is good only for listings with a filter.
func (rd *Reader) FollowFor(t *Table, since table.Cursor, filter *tampv1.ListFilesRequest) table.Update {
	return rd.tables.FollowFor(t, since, filter)
}

// Freeze returns the state as it is now.
func (rd *Reader) Freeze() io.WriterTo { return rd.storage.Freeze() }

// GivenUpFiles returns the record, which may be nil, and never changes.
func (rd *Reader) GivenUpFiles() *wire.GivenUpFiles { return rd.history.GivenUpFiles() }

// Granted returns the open lease that a claim already has, or nil.
func (rd *Reader) Granted(owner uint64, claim ClaimID) *wire.Outcome {
	return rd.leases.Granted(owner, claim)
}

// HasChangedInMemory reports whether something other than an entry has changed a table.
func (rd *Reader) HasChangedInMemory(t *Table) bool { return rd.storage.HasChangedInMemory(t) }

// Inheritance is nil unless the shard has yet to read an earlier release's records.
func (rd *Reader) Inheritance() *wire.Inheritance { return rd.history.Inheritance() }

// JudgeReservation returns the refusal that a reservation would get, or nil.
func (rd *Reader) JudgeReservation(req *wire.ReservePaths) *wire.Outcome {
	return rd.tables.JudgeReservation(req)
}

// KnownTokens returns those of this epoch, and of each earlier one that the shard knows of.
func (rd *Reader) KnownTokens() table.TokenRanges { return rd.history.KnownTokens() }

// KnowsLife reports whether one generation is among those.
func (rd *Reader) KnowsLife(life uint64) bool { return rd.history.KnowsLife(life) }

// KnowsLives reports whether these generations, one for each replica, are the ones last recorded.
func (rd *Reader) KnowsLives(lives []uint64) bool { return rd.history.KnowsLives(lives) }

// LastEdition returns the highest number that an edition of the shard has had, or 0.
func (rd *Reader) LastEdition() int64 { return rd.holds.LastEdition() }

// MayPromiseDelay reports whether a follower may be told the delete delay.
func (rd *Reader) MayPromiseDelay() bool { return rd.holds.MayPromiseDelay() }

// Merge returns the merge with this id, or nil.
func (rd *Reader) Merge(id JobID) *Merge { return rd.jobs.Merge(id) }

// Merges returns the merges in parts, oldest first.
func (rd *Reader) Merges() []*Merge { return rd.jobs.Merges() }

// NoteLook says that a replica has had its first look in the epoch with this first counter.
func (rd *Reader) NoteLook(epoch uint64) { rd.history.NoteLook(epoch) }

// OpenLeases returns the number of open leases.
func (rd *Reader) OpenLeases() int { return rd.leases.OpenLeases() }

// PrepareRoot takes a step of Root's work, and reports whether none is left.
func (rd *Reader) PrepareRoot() (done bool) { return rd.storage.PrepareRoot() }

// Progress names the present state.
func (rd *Reader) Progress() Progress { return rd.history.Progress() }

// Purges returns the shard's record, which may be nil.
func (rd *Reader) Purges() *wire.Purges { return rd.history.Purges() }

// Ready reports whether all that an entry needs is in memory.
func (rd *Reader) Ready(e *wire.EntryReader) bool { return rd.ahead.Ready(e) }

// ReadyFor is Ready for one command.
func (rd *Reader) ReadyFor(command wire.Step) bool { return rd.ahead.ReadyFor(command) }

// Recovery returns what the shard knows of a restore, a takeover or a move that is under way.
func (rd *Reader) Recovery() *wire.Recovery { return rd.history.Recovery() }

// RefuseBeforeFirstLook is RefuseIfStale for settings and credentials.
func (rd *Reader) RefuseBeforeFirstLook() *wire.Outcome { return rd.history.RefuseBeforeFirstLook() }

// StoreMark changes whenever the store may have got back objects that were deleted from it: at a move, a cold start, a recovery, and a rollback that any shard has noticed.
func (rd *Reader) StoreMark() uint64 { return rd.history.StoreMark() }

// Table returns the table of that name, or nil.
func (rd *Reader) Table(name string) *Table { return rd.tables.Table(name) }

// TableOf returns the id of the table that a command names or gives the id of, or 0.
func (rd *Reader) TableOf(cmd *wire.Command) TableID { return rd.tables.TableOf(cmd) }

// TablesAfter yields the tables with higher ids, dropped ones too, by rising id.
func (rd *Reader) TablesAfter(id TableID) func(yield func(*Table) bool) {
	return rd.tables.TablesAfter(id)
}

// Tidying reports whether any table has.
func (rd *Reader) Tidying() bool { return rd.tables.Tidying() }

// UnprovenEpoch returns the first counter of an epoch that a cold start began, until one of its links is settled.
func (rd *Reader) UnprovenEpoch() uint64 { return rd.history.UnprovenEpoch() }

// Work estimates what it would take to apply a command now.
func (rd *Reader) Work(cmd *wire.Command) int { return rd.ahead.Work(cmd) }

// WorkOfResult is Work for a packed result.
func (rd *Reader) WorkOfResult(packed string) int { return rd.ahead.WorkOfResult(packed) }

// KeepWithin begins a sweep if the catalog may outgrow a budget.
func (st *Storage) KeepWithin(bytes uint64) { st.tables.KeepWithin(bytes) }

// Memory returns about how many bytes sweeps could free.
func (st *Storage) Memory() uint64 { return st.tables.Memory() }

// SpilledBytes returns the size of the files that SpillIngests has made, and that are still needed.
func (st *Storage) SpilledBytes() (bytes uint64) { return st.history.SpilledBytes() }
