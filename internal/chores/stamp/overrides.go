package stamp

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The members that an override went on without may still be a cluster: stopped, cut off, or the original of which these
// disks are copies. No silence proves that they are not. So the shard puts the first stamp of its new series in the store,
// which stops their deleting, but does not log it as written, and so deletes nothing and makes no backup itself. It goes on
// once an operator has accepted the store, which leaves a record for each incarnation that an override made:
//
//	ROOT/stamps/CLUSTER/SHARD/accepted-INCARNATION
//
// The settings would not do for that: a move changes them too, and so may a change from before the override that arrives late.

// ErrOverridden means that a shard waits for that record. The store is the right one, and takes revocations.
var ErrOverridden = errors.New(`an override went on without members that may still need the files in the store: if they can never run as a cluster again, say so with "tamp config set --accept-store"`)

// How often a shard looks again for an acceptance that counts.
const acceptanceRest = 2 * time.Second

func (r Records) accepted(shard, incarnation uint32) string {
	return fmt.Sprintf("%saccepted-%08x", r.stamps(shard), incarnation)
}

// NoteAccepted says that no other history of a shard than this incarnation's needs the store.
func (r Records) NoteAccepted(ctx context.Context, shard, incarnation uint32) error {
	return putEmpty(ctx, r.Store, r.accepted(shard, incarnation))
}

// HasAccepted reports whether the store has that record.
func (r Records) HasAccepted(ctx context.Context, shard, incarnation uint32) (bool, error) {
	page, err := r.Store.List(ctx, r.accepted(shard, incarnation), "")
	return len(page) > 0, err
}

// TroubleOf returns a shard's trouble, which after an override is ErrOverridden even before the shard has logged that.
// It leaves out any other that an acceptance is about to end.
func TroubleOf(genesis *tampv1.Genesis, c *catalog.Catalog) string {
	v := view{stamps: c.Stamps(), incarnation: c.Incarnation()}
	if v.incarnation != rules.FirstIncarnation(genesis, c.Shard()) && !v.everTied() {
		return ErrOverridden.Error()
	}
	if c.AcceptanceWaits() {
		return ""
	}
	return v.stamps.GetTrouble()
}

// everTied reports whether a stamp was logged as written in this incarnation's present series.
func (v view) everTied() bool {
	return v.stamps.GetIncarnation() == v.incarnation && v.stamps.GetWritten() != nil
}

// awaitAcceptance returns ErrOverridden if the shard must go on waiting.
func (s *Stamper) awaitAcceptance(ctx context.Context, v view) error {
	if !v.overridden || v.everTied() {
		return nil
	}
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return err
	}
	accepted, err := s.records(store, v).HasAccepted(ctx, s.id, v.incarnation)
	if err == nil && !accepted {
		return ErrOverridden
	}
	return err
}

// keepAcceptance precedes a new series, which may be in a store that lacks the record.
func (s *Stamper) keepAcceptance(ctx context.Context, v view) error {
	if !v.overridden || !v.everTied() {
		return nil
	}
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return err
	}
	return s.records(store, v).NoteAccepted(ctx, s.id, v.incarnation)
}

// placed returns the last stamp that is known to have reached the store. A shard that waits says so only once its first one has.
func (v view) placed() *wire.Stamp {
	if v.overridden && v.stamps.GetWritten() == nil && v.stamps.GetTrouble() != "" {
		return v.stamps.GetNamed()
	}
	return v.stamps.GetWritten()
}
