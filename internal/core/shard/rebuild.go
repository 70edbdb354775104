package shard

import (
	"errors"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Rebuild says from which links of its chain a damaged replica's state can be made again. Any goroutine may use it.
type Rebuild struct {
	*replica.Rebuild
	Site catalog.ChainSite
	// Trail is for the driver to set, if it keeps annexes.
	Trail     Trail
	unshipped *outbox.Outbox
}

// Join returns the entries to apply after a link, and the place in the replica's log that they lead to. That is nil if the
// link is not known to be of the replica's own past, or the entries between it and the snapshot are gone.
func (b *Rebuild) Join(link *wire.LinkHeader) (entries [][]byte, place *wire.Snapshot) {
	if place := b.Find(link.GetLastIndex(), link.GetLastSum()); place != nil {
		return nil, place
	}
	if entries, whole := b.unshipped.Since(link.GetName()); whole {
		return entries, b.Applied
	}
	return nil, nil
}

// An unreadableError has what could still be read of a snapshot.
type unreadableError struct {
	catalog.UnreadableError
	unshipped *wire.Unshipped
}

// ErrSnapshotDamaged is for a driver to wrap, if the file itself is damaged or missing.
var ErrSnapshotDamaged = errors.New("the snapshot is damaged")

// BootStateless reports whether a failure to open its snapshot lets the replica start without a state, and if so prepares that.
func BootStateless(boot *replica.Boot, err error) bool {
	unreadable, is := errors.AsType[unreadableError](err)
	if boot.Stateless = (is || errors.Is(err, ErrSnapshotDamaged)) && replica.MayBootStateless(boot.State); boot.Stateless {
		boot.Snapshot = unreadable
	}
	return boot.Stateless
}

// UseAnnex gives a boot its snapshot's annex, in place of the preface.
func UseAnnex(boot *replica.Boot, annex *wire.Unshipped) {
	switch snapshot := boot.Snapshot.(type) {
	case *State:
		snapshot.unshipped = annex
	case unreadableError:
		snapshot.unshipped = annex
		boot.Snapshot = snapshot
	}
}

// Preface returns that of a decoded snapshot, or nil.
func (s *State) Preface() *wire.Unshipped { return s.unshipped }

func (s *Shard) keepRemains(boot replica.Boot) {
	if remains, is := boot.Snapshot.(unreadableError); is {
		s.paging.lastSite = remains.Site
		s.outbox.Resume(s.now, 0, remains.unshipped)
	}
}

func (s *Shard) rebuildIfDue() {
	request := s.replica.BeginRebuild()
	switch {
	case request == nil:
	case s.replica.Status().Stateless:
		s.env.Rebuild(&Rebuild{Rebuild: request, Site: s.paging.lastSite, unshipped: s.outbox.Frozen()})
	default:
		s.env.Rebuild(&Rebuild{Rebuild: request, Site: s.catalog.Reader().ChainSite(), unshipped: s.outbox.Frozen()})
	}
}

// describeUnmended is for the status's field of that name.
func describeUnmended(r replica.Status) string {
	switch {
	case !r.NoDonor:
		return ""
	case r.RebuildFailure != nil:
		return "cannot be rebuilt from the store: " + r.RebuildFailure.Error()
	}
	return "is being rebuilt from the store"
}
