package shard

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Memory and disk free up slowly, so a writer that is refused for them need not hurry back.
const shortageRetryMs = 1000

// A disk that has fallen behind catches up sooner.
const congestionRetryMs = 100

// shortage says why a table with this many files must not grow, or returns "". Replicas hold the same catalog, so they
// would run out together. One that is short by itself stops nothing while a majority is up and has room.
func (l *leader) shortage(files uint64) string {
	isShort := func(link *doorLink) bool { return link.shortage != nil && files >= link.shortage.GetLargeTableFiles() }
	if !slices.ContainsFunc(l.doors, isShort) {
		return ""
	}
	replicas := l.replica.Holders()
	reason, withRoom := "", 0
	for _, link := range l.doors {
		switch {
		case !slices.Contains(replicas, link.member) || l.now-link.heardAt >= timing.DoorSilence:
		case isShort(link):
			reason = l.cfg.Placement.Name(link.member) + " " + link.shortage.GetReason()
		default:
			withRoom++
		}
	}
	if withRoom > len(replicas)/2 {
		return ""
	}
	return reason
}

// ShortOfDisk is the reason that a door gives for that shortage.
const ShortOfDisk = "is short of disk"

// throttleJobs says why none is granted, or returns "". Merging usually frees room. But while the store lacks the log,
// the disks keep all of it, and full ones could not even log the link that would free them.
func (l *leader) throttleJobs() string {
	if short := l.shortage(0); strings.HasSuffix(short, ShortOfDisk) {
		var chain tampv1.ChainStatus
		if l.outbox.Describe(l.now, l.catalog.Reader().Settings().GetShipEveryMs(), &chain); chain.GetLate() {
			return short + ", and keeps the changes that have not reached the store"
		}
	}
	return l.dispatcher.Throttle(l.backlog())
}

// admit returns the refusal of a command that must wait for now, or nil.
func (l *leader) admit(cmd *wire.Command) *wire.Outcome {
	if cut := cmd.GetChain().GetCut(); cut != nil && cut.GetTerm() != l.term {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the shard has another leader than the one that cut the link")
	}
	if refusal := l.catalog.Reader().RefuseInPhase(cmd); refusal != nil {
		return refusal
	}
	if cmd.GetConfigure() != nil {
		if refusal := l.catalog.Reader().RefuseSettings(); refusal != nil {
			return refusal
		}
	}
	if refusal := l.refuseUnsaved(cmd); refusal != nil {
		return refusal
	}
	if catalog.Grows(cmd) {
		if refusal := l.refuseGrowth(catalog.TableNameOf(cmd)); refusal != nil {
			return refusal
		}
	}
	if req := cmd.GetDeleteRows(); req != nil {
		if refusal := l.refuseDeletion(req); refusal != nil {
			return refusal
		}
	}
	if cmd.AsksForLease() {
		if refusal := l.refuseWaste(cmd.GetOwner()); refusal != nil {
			return refusal
		}
	}
	return l.dispatcher.Admit(cmd, l.backlog())
}

func (l *leader) refuseGrowth(table string) *wire.Outcome {
	if l.store.Congested() {
		return wire.Throttle(congestionRetryMs, "%s is behind in writing the catalog to its disk", l.cfg.Placement.Name(l.cfg.Replica.ID))
	}
	var files uint64
	if t := l.catalog.Reader().Table(table); t != nil {
		files = t.Files()
	}
	reason := l.shortage(files)
	if reason == "" {
		return nil
	}
	if l.shortage(0) == "" {
		reason += fmt.Sprintf(", and table %q is among the largest, with %d files", table, files)
	}
	refusal := wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "%s: merge or drop files, or give the coordinators more", reason)
	refusal.Refusal.RetryAfterMs = shortageRetryMs
	return refusal
}

// A filter of this size takes about as much memory as ten idle tables.
const largeFilterBytes = 4 << 10

// refuseDeletion counts an open deletion as growth, since its filter stays in every replica's memory. Large ones stop as early as
// the largest tables do, so that they never take the room of all writers.
func (l *leader) refuseDeletion(req *wire.DeleteRows) *wire.Outcome {
	var files uint64
	if req.GetFilter().SizeVT() >= largeFilterBytes {
		files = math.MaxUint64
	}
	short := l.shortage(files)
	if short == "" || !l.catalog.Reader().Opens(req) {
		return nil
	}
	return wire.Throttle(shortageRetryMs, "%s, and an open deletion takes more: let the workers finish the open ones, or give the coordinators more", short)
}

// refuseWaste stops whoever fills memory with verdicts, as early as the largest tables are stopped.
func (l *leader) refuseWaste(owner uint64) *wire.Outcome {
	short := l.shortage(math.MaxUint64)
	if short == "" {
		return nil
	}
	wasteful := l.dispatcher.Wasteful(owner)
	if wasteful == "" {
		return nil
	}
	refusal := wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "%s, and %s", short, wasteful)
	refusal.Refusal.RetryAfterMs = shortageRetryMs
	return refusal
}
