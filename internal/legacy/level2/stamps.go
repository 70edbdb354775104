package level2

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// A shard logs the name of each stamp before it writes it to the store, and then logs that it is written.
// Package stamp explains what that proves. Every step here is safe against any delay or repetition.

// EverStamped reports whether the shard has named a stamp, in this cluster.
func (c *Catalog) EverStamped() bool {
	return c.stamps.GetWritten() != nil || c.stamps.GetNamed() != nil
}

// StampsAreCurrent reports whether the series of stamps started after the last loss of history, and after an
// operator last accepted the store.
func (c *Catalog) StampsAreCurrent() bool {
	return c.EverStamped() && c.stamps.Incarnation == c.Incarnation() && c.stamps.StoreAccepted == c.Settings().GetStoreAccepted()
}

// LostHistory reports whether the shard was overridden or restored, and has yet to learn from the store what it may have forgotten.
func (c *Catalog) LostHistory() bool {
	return c.Settings().GetStore().GetEndpoint() != "" && len(c.incarnations) > 1 && (!c.EverStamped() || c.stamps.Incarnation != c.Incarnation())
}

// TiedToStore reports whether the shard has a stamp by which to know its store. Until then nothing may be deleted.
func (c *Catalog) TiedToStore() bool { return c.StampsAreCurrent() && c.stamps.Written != nil }

func (c *Catalog) stampStep(step *wire.StampStep) *wire.Outcome {
	next := clone(c.stamps)
	switch step.GetKind() {
	case wire.StampStep_KIND_START:
		if c.StampsAreCurrent() || step.Incarnation != c.Incarnation() || step.StoreAccepted != c.Settings().GetStoreAccepted() {
			return &wire.Outcome{}
		}
		c.recall(step)
		next = &wire.Stamps{Incarnation: step.Incarnation, StoreAccepted: step.StoreAccepted, Named: step.Stamp}
	case wire.StampStep_KIND_NAME:
		if !c.TiedToStore() || next.Named != nil || step.Stamp.Counter != next.Written.Counter+1 {
			return &wire.Outcome{}
		}
		next.Named = step.Stamp
	case wire.StampStep_KIND_WRITTEN:
		if !proto.Equal(step.Stamp, next.Named) {
			return &wire.Outcome{}
		}
		next.Written, next.Named, next.Trouble = next.Named, nil, ""
	case wire.StampStep_KIND_TROUBLE:
		if step.Stamp.GetCounter() != next.Written.GetCounter() {
			return &wire.Outcome{}
		}
		next.Trouble = step.Trouble
	case wire.StampStep_KIND_UNSPECIFIED:
	}
	c.stamps = next
	return &wire.Outcome{}
}

// recall marks again the exports and revocations that a loss of history has undone.
func (c *Catalog) recall(step *wire.StampStep) {
	for _, id := range step.Exported {
		if t := c.tables.Get(TableID(id)); t != nil && !t.exported {
			c.touch(t)
			t.deletingPaused, t.exported = true, true
			t.revision++
			c.closeIngests(t)
		}
	}
	for _, name := range step.Revoked {
		c.credentials.Revoke(name)
	}
	for _, digest := range step.RevokedDigests {
		c.credentials.RevokeDigest(digest)
	}
}
