// Package recovery is the boot protocol: what a member does before Raft starts, because its disk
// may be old or empty and Raft would not notice.
//
// Unless its sync marker (Intact) or a peer (Keep) vouches for the disk, the member starts a new generation (Generations), asks
// the others what they hold until it has a proof (Census), and copies a log that is good enough (Copy).
// It then stores that log with the highest term that it saw, and with its vote for that term spent.
//
// This is safe while at most a minority have lost state and not yet recovered. Everything here is
// a pure decision; package replica sends the messages and makes the writes.
package recovery

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/wire"
)

// Position names an entry, and with it the whole log up to there. Zero is the empty log.
type Position struct{ Index, Term uint64 }

// PositionOf converts from the wire, where nil is the empty log.
func PositionOf(p interface {
	GetIndex() uint64
	GetTerm() uint64
},
) Position {
	return Position{Index: p.GetIndex(), Term: p.GetTerm()}
}

// Wire converts to the wire.
func (p Position) Wire() *wire.Position { return &wire.Position{Index: p.Index, Term: p.Term} }

// Covers reports whether the log that ends at p is as up to date as the one that ends at q, in
// Raft's order. It then holds every entry of q that is committed or can still commit.
func (p Position) Covers(q Position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) >= 0
}

// Intact reports whether the disk holds everything that the member ever told anyone.
// The disk may be one write ahead of the marker: nothing was said about that write.
func Intact(state *wire.DiskState, marker *wire.SyncMarker) bool {
	is := func(m *wire.SyncMarker) bool {
		return m != nil && m.GetBoot() == marker.GetBoot() && m.GetSyncs() == marker.GetSyncs()
	}
	return marker != nil && state.GetMarker() != nil && (is(state.GetMarker()) || is(state.GetPreviousMarker()))
}

// Origin says how far a disk that is not Intact can be relied on. A marker that does not fit it shows
// that it is old, unless a recovery had begun and was about to remove the marker.
func Origin(state *wire.DiskState, marker *wire.SyncMarker) wire.Origin {
	if marker != nil && state.GetMarker() != nil {
		return wire.Origin_ORIGIN_OLD
	}
	return state.GetOrigin()
}

// Distrusted changes a state that is known to be out of date into one that says so by itself, with or without a marker.
func Distrusted(state *wire.DiskState) *wire.DiskState {
	if state.Origin != wire.Origin_ORIGIN_EMPTY || state.Marker != nil {
		state.Origin = wire.Origin_ORIGIN_OLD
	}
	state.Marker, state.PreviousMarker, state.Handover = nil, nil, 0
	return state
}

const timelineShift = 32

// Timeline names the branch of history that a term is on. Each override raises the term into a later timeline. Raft's guarantees hold
// within a timeline. An entry committed in an earlier one may have been lost.
func Timeline(term uint64) uint64 { return term >> timelineShift }

// OverrideTerm returns the first term of a later timeline. The step is random so that an override does
// not repeat the terms of an earlier one that the trusted disks have forgotten.
func OverrideTerm(term, random uint64) uint64 {
	return (Timeline(term) + 1 + random%4096) << timelineShift
}
