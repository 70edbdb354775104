// Package cluster holds the rules of what every shard knows of the whole cluster: its settings, its level and its credentials.
//
// Shard 0 decides each change, so two that race are ordered once. The other shards keep copies. Taking a copy never
// goes back to older settings, lowers the level or undoes a revocation, so copies may come late, twice and in any order.
//
// The messages here are replaced, never changed, so snapshots and readers on other goroutines may share them.
package cluster

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Shard decides the record and the credentials. It is also where a command that names no table goes.
const Shard = 0

// A version counts shard 0's incarnations above this many bits, and changes below them. So the first change after
// an override or a restore is newer than any that shard 0 has lost and that other shards still hold.
const versionCountBits = 32

// A Record is one shard's copy of the settings and the level. Its methods return a new one.
type Record struct {
	// Version orders the settings.
	Version  uint64
	Settings *tampv1.Settings
	// Level says what may be logged and stored. It never falls.
	Level uint32
}

// Message returns the record as shards send it to each other.
func (r Record) Message() *wire.ClusterRecord {
	return &wire.ClusterRecord{Version: r.Version, Level: r.Level, Settings: r.Settings}
}

// ChangesSettings reports whether a request to configure is more than a read.
func ChangesSettings(changes *tampv1.Settings) bool {
	return changes.SizeVT() > (&tampv1.Settings{Revision: changes.GetRevision()}).SizeVT()
}

// Configure returns the record after an operator's request, or else a refusal. It is for the shard that decides, which
// has lost its history so many times.
func (r Record) Configure(changes *tampv1.Settings, losses int) (Record, *wire.Outcome) {
	if isFenceStep(changes) {
		return r.stepFence(changes.GetStoreFence(), losses), nil
	}
	next := proto.CloneOf(r.Settings)
	proto.Merge(next, changes)
	next.StoreFence, next.StoreMove = r.Settings.GetStoreFence(), cmp.Or(changes.GetStoreMove(), r.Settings.GetStoreMove())
	next.Blocked = cmp.Or(changes.GetBlocked(), r.Settings.GetBlocked()) // Merging would join the lists.
	// Every stored path rests on these. The endpoint may move.
	if next.GetRoot() != r.Settings.GetRoot() || next.GetStore().GetBucket() != r.Settings.GetStore().GetBucket() ||
		(next.GetStore().GetEndpoint() == "") != (r.Settings.GetStore().GetEndpoint() == "") {
		return r, wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the root, the bucket and whether there is a store are fixed at init")
	}
	revision := r.Settings.GetRevision()
	seen := cmp.Or(changes.GetRevision(), revision)
	next.Revision = revision
	switch {
	case !ChangesSettings(changes), seen != revision && proto.Equal(next, r.Settings):
		// A read, or a retry of a change that was made.
	case seen != revision:
		return r, wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"the settings are at revision %d, not %d: look at them again, and repeat the change if it is still wanted", revision, seen)
	case changes.GetStoreFence() != 0 && changes.GetStoreFence() != next.StoreFence:
		return r, wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "files may have been committed since the new store was checked: stop the writers, and repeat the move")
	default:
		next.Revision++
		if changes.GetStoreFence() != 0 {
			next.StoreFence++
		}
		r = r.with(next, losses)
	}
	return r, nil
}

func (r Record) with(settings *tampv1.Settings, losses int) Record {
	r.Version, r.Settings = max(r.Version, uint64(losses)<<versionCountBits)+1, settings
	return r
}

// Merge returns a shard's record after it has seen another's. The shard that decides takes only newer settings, which
// it lost in an override. Between two of one version it stays the judge.
func (r Record) Merge(other *wire.ClusterRecord, shard uint32) Record {
	r.Level = max(r.Level, other.GetLevel())
	overruled := other.GetVersion() == r.Version && shard != Shard && !proto.Equal(other.GetSettings(), r.Settings)
	if other.GetSettings() != nil && (other.GetVersion() > r.Version || overruled) {
		r.Version, r.Settings = other.GetVersion(), other.GetSettings()
	}
	return r
}
