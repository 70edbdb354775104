package cluster

import (
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The fence keeps new files out of every table between the last look in a new store and the move to it. Its count only
// rises, and it stands while that is odd, so a late copy of a step does nothing. Steps leave the revision alone.

// Fenced reports whether the fence stands.
func Fenced(settings *tampv1.Settings) bool { return settings.GetStoreFence()%2 == 1 }

// RaisedFence returns the count of the fence that stands, or else of the next.
func RaisedFence(settings *tampv1.Settings) uint64 { return settings.GetStoreFence() | 1 }

func isFenceStep(changes *tampv1.Settings) bool {
	return changes.GetStoreFence() != 0 && changes.SizeVT() == (&tampv1.Settings{StoreFence: changes.GetStoreFence()}).SizeVT()
}

func (r Record) stepFence(count uint64, losses int) Record {
	if count <= r.Settings.GetStoreFence() {
		return r
	}
	next := proto.CloneOf(r.Settings)
	next.StoreFence = count
	return r.with(next, losses)
}
