package dispatch

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Admission holds back new leases, never results. Since a result needs a lease, that bounds them too.
const (
	// The log's backlog is measured in entries' worth, so that the limits suit any disk. Ingests stop
	// first, because jobs are what shrinks the tables.
	maxEntriesForIngest = 8
	maxEntriesForGrant  = 16
	maxOpenLeases       = 500_000
	// Ingests and pins leave the rest to jobs, so no client can stop merging.
	maxClientLeases = 400_000
	// Many leaks together can take all of those. A table and a client that hold few then draw on a reserve.
	reservedLeases, fewOfTable, fewOfOwner = 64_000, 16, 1024
	hardlyAnyOfOwner                       = 128
	// With the tokens of blocks, clients can pass even the limit of all. Jobs have so many in any case.
	leasesKeptForJobs = maxOpenLeases - maxClientLeases - reservedLeases
	// Tokens of blocks can become leases without admission, so they are bounded too. A writer that gets no block
	// goes through BeginIngest.
	maxUnspentTokens = 200_000
	// Tokens that committed nothing leave 16 bytes each for the verdict memory.
	maxWastedTokens = 1_000_000
	// About 4 GiB, and twice what 20,000 jobs/s leave within the default delete delay.
	maxGarbageFiles = 250_000_000

	// DefaultMaxBacklogBytes is the limit of a policy that gives none.
	DefaultMaxBacklogBytes = 256 << 30

	retryAfterMs = 200
)

// Throttle says why no job may start, or "". The backlog is the log's, in entries.
func (d *Dispatcher) Throttle(backlog int) string {
	if reason := cmp.Or(d.noWrites(), logBehind(backlog, maxEntriesForGrant)); reason != "" {
		return reason
	}
	if ofClients, _, _ := d.catalog.ClientLeases(0, 0); d.catalog.OpenLeases()-ofClients < leasesKeptForJobs {
		return ""
	}
	return d.tooManyLeases()
}

func (d *Dispatcher) noWrites() string {
	if refusal := d.catalog.RefuseWrite(); refusal != nil {
		return refusal.GetRefusal().GetReason()
	}
	if d.catalog.Fenced() {
		return "the store is being moved" // A result could only be late.
	}
	if d.catalog.Chain().GetFull() {
		return "the store is full, and what room deleting makes is needed for the shard's log"
	}
	if garbage := d.catalog.GarbageFiles(); garbage >= maxGarbageFiles {
		return fmt.Sprintf("%d replaced files wait to be deleted", garbage)
	}
	return ""
}

func logBehind(backlog, limit int) string {
	if backlog >= limit {
		return "the log is behind"
	}
	return ""
}

func (d *Dispatcher) tooManyLeases() string {
	if d.catalog.OpenLeases() >= maxOpenLeases {
		return fmt.Sprintf("%d leases are open, which is the limit", maxOpenLeases)
	}
	return ""
}

// ThrottleIngests says why no table may have an ingest lease, or "".
func (d *Dispatcher) ThrottleIngests(backlog int) string {
	return cmp.Or(d.noWrites(), logBehind(backlog, maxEntriesForIngest), d.tooManyLeases())
}

// overShare says why a table, a credential or a client without one may have no more ingests and pins, or "". Each may hold as many as
// remain free. So one that leaks them stops at half of the limit, and leaves the other half to the rest.
func (d *Dispatcher) overShare(table string, owner uint64) string {
	t := d.catalog.Table(table)
	if t == nil {
		return ""
	}
	all, ofTable, ofOwner := d.catalog.ClientLeases(t.ID(), owner)
	tableLimit, ownerLimit := maxClientLeases-all, maxClientLeases-all
	// A table's limit is for leaks under many names. The less a holder has to do with the leak, the later it is stopped.
	switch {
	case owner == 0:
	case ofOwner < hardlyAnyOfOwner:
		tableLimit *= 8
	case ofOwner < fewOfOwner:
		tableLimit *= 4
	}
	if all < maxClientLeases+reservedLeases {
		tableLimit, ownerLimit = max(tableLimit, fewOfTable), max(ownerLimit, fewOfOwner)
	}
	switch {
	case ofTable >= tableLimit:
		return fmt.Sprintf("table %q has %d of the shard's %d open ingests and pins, which is its limit: close some", table, ofTable, all)
	case owner != 0 && ofOwner >= ownerLimit:
		holder := "credential"
		if wire.CredentialOf(owner) == 0 {
			holder = "client"
		}
		return fmt.Sprintf("this %s holds %d of the shard's %d open ingests and pins, which is its limit: close some", holder, ofOwner, all)
	}
	return ""
}

// tooManyUnspent says why a credential may have no block of this many tokens, or "".
func (d *Dispatcher) tooManyUnspent(count uint32, owner uint64) string {
	unspent, ofOwner := d.catalog.UnspentTokens(owner)
	unspent, ofOwner = unspent+d.asked.all, ofOwner+d.asked.byOwner[owner]
	leases, _, leasesOfOwner := d.catalog.ClientLeases(0, owner)
	free := min(maxUnspentTokens, maxClientLeases/2-leases) - unspent - int(count)
	if free < 0 || (owner != 0 && ofOwner+leasesOfOwner > free) {
		return fmt.Sprintf("%d tokens of blocks are unspent and %d ingests and pins are open, which leaves no room for a block", unspent, leases)
	}
	return ""
}

// Wasteful says why an owner is past its share of the verdicts of tokens that committed nothing, or "".
func (d *Dispatcher) Wasteful(owner uint64) string {
	if all, ofOwner := d.catalog.WastedTokens(owner); ofOwner > 0 && ofOwner >= maxWastedTokens-all {
		return fmt.Sprintf("this client or its credential has lately ended %d pins and tokens without a commit, of the shard's %d, which is its limit", ofOwner, all)
	}
	return ""
}

// tooMuchWaste says why an owner may have no block, or "". The total counts too, since a writer can do without blocks.
func (d *Dispatcher) tooMuchWaste(owner uint64) string {
	if all, _ := d.catalog.WastedTokens(owner); all >= maxWastedTokens {
		return fmt.Sprintf("%d pins and tokens have lately ended without a commit, which leaves no room for a block", all)
	}
	return d.Wasteful(owner)
}

// askedTokens counts the tokens of blocks that are admitted and not yet applied. One entry can carry thousands of blocks.
type askedTokens struct {
	all     int
	byOwner map[uint64]int
}

func (a *askedTokens) count(cmd *wire.Command, sign int) {
	tokens := sign * int(cmd.GetTakeBlock().GetCount())
	if tokens == 0 {
		return
	}
	if a.byOwner == nil {
		a.byOwner = map[uint64]int{}
	}
	a.all += tokens
	if a.byOwner[cmd.GetOwner()] += tokens; a.byOwner[cmd.GetOwner()] == 0 {
		delete(a.byOwner, cmd.GetOwner())
	}
}

// Admit returns the refusal of a command that asks for a lease that it cannot have now, or nil. Settle must follow one that it admits.
func (d *Dispatcher) Admit(cmd *wire.Command, backlog int) *wire.Outcome {
	var reason string
	switch op := cmd.GetOp().(type) {
	case *wire.Command_Pin:
		reason = cmp.Or(logBehind(backlog, maxEntriesForGrant), d.tooManyLeases(), d.overShare(op.Pin.GetTable(), cmd.GetOwner()))
	case *wire.Command_TakeBlock:
		reason = cmp.Or(d.ThrottleIngests(backlog), d.tooManyUnspent(op.TakeBlock.GetCount(), cmd.GetOwner()), d.tooMuchWaste(cmd.GetOwner()))
	case *wire.Command_BeginIngest:
		reason = cmp.Or(d.ThrottleIngests(backlog), d.overShare(op.BeginIngest.GetTable(), cmd.GetOwner()))
		if t := d.catalog.Table(op.BeginIngest.GetTable()); t != nil && reason != "" {
			reason = cmp.Or(d.overBacklog(t), reason)
		} else if t != nil {
			if refusal := d.admitWriter(t, cmd); refusal != nil {
				return refusal
			}
		}
	}
	if reason == "" {
		d.asked.count(cmd, +1)
		return nil
	}
	refusal := wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "%s", reason)
	refusal.Refusal.RetryAfterMs = retryAfterMs
	return refusal
}

// HoldsBack reports whether a table's own backlog keeps it from new ingests. A table that is being restored does not merge, so waiting would not help it.
func (d *Dispatcher) HoldsBack(t *catalog.Table) bool {
	limit := maxBacklogBytes(t)
	return (pressed(t) || (t.Bytes() > limit && d.bytesBehind(t) > limit)) && t.Spec().GetRestoring() == ""
}

func maxBacklogBytes(t *catalog.Table) uint64 {
	return cmp.Or(t.Spec().GetPolicy().GetMaxBacklogBytes(), DefaultMaxBacklogBytes)
}

// bytesBehind returns the size of the table's blocks that have filled and wait for a slot. The parts of a merge
// that has begun do not count, since one large merge would then stop the writers for as long as it lasts.
func (d *Dispatcher) bytesBehind(of *catalog.Table) (bytes uint64) {
	if t := d.tables[of.ID()]; t != nil {
		bytes = uint64(t.ready.blockBytes)
	}
	if b := d.backlogs[of.ID()]; b != nil {
		bytes += uint64(b.load.blockBytes)
	}
	return bytes
}

// overBacklog says why a table's own backlog keeps it from new ingests, or "".
func (d *Dispatcher) overBacklog(t *catalog.Table) string {
	switch {
	case !d.HoldsBack(t):
		return ""
	case pressed(t):
		return fmt.Sprintf("table %q has %d runs waiting to be merged, above its limit of %d: add workers",
			t.Spec().GetName(), t.Backlog(), t.Spec().GetPolicy().GetMaxBacklogRuns())
	default:
		return fmt.Sprintf("table %q has about %s waiting to be merged, above its limit of %s: add workers",
			t.Spec().GetName(), humanize.IBytes(d.bytesBehind(t)), humanize.IBytes(maxBacklogBytes(t)))
	}
}
