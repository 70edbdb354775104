// Package upgrade finishes a rolling upgrade, and says where one stands.
//
// There are three levels to tell apart. A member's release *knows* the levels up to one. Its data folder has a *stored*
// level, and no release that knows less will open it. Each shard has a level *in force*, which says what its log may
// hold. The invariant is:
//
//	in force in any shard  ≤  stored by every member  ≤  known to that member
//
// While the level in force is the old one, a new release logs and stores only what the old one would. So the two
// can serve side by side, and a member can go back. Finish first has every member store the new level, and only then
// logs it in the shards. It is safe against a crash at any step: the invariant holds after each, and running it again
// repeats only what changes nothing. Once one shard has the level, the copying of the cluster record takes it to the rest.
//
// A member that is new, or has lost its disk, lacks the stored level. The others refuse it if its release is too old.
// Otherwise it stores theirs when they greet it, before it takes any message from them.
//
// A release that adds a level must keep three rules:
//
//   - A door sets Command.level on a command that is new, or that has a new field set, as the catalog's table of commands
//     tells it. Every leader refuses a command above the level in force, even a leader of the old release.
//   - A new rule, a new field of a snapshot and a leader's new decision are used only from the catalog's Level on.
//   - A message between members may gain a field only if its receiver can do without it.
package upgrade

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ErrNotReady means that a member is missing or too old. Finish has then raised no shard's level.
var ErrNotReady = errors.New("the upgrade cannot finish yet")

// ErrPartlyStored comes with ErrNotReady if some members may have stored the new level, and so cannot go back.
var ErrPartlyStored = errors.New("others may have")

// A Cluster is what Finish acts on.
type Cluster interface {
	// StoreLevel has a member raise its data folder to a level, unless it is there, and returns its levels.
	StoreLevel(ctx context.Context, member uint64, level uint32) (*wire.MemberLevels, error)
	// RaiseShards logs a level in every shard that is below it.
	RaiseShards(ctx context.Context, level uint32) error
}

// Finish puts into force the highest level that any member knows, and returns it.
func Finish(ctx context.Context, cluster Cluster, members []*tampv1.Member) (level uint32, err error) {
	// Asking first means that a member which is down or old costs no other its way back.
	known := make([]uint32, len(members))
	for i, m := range members {
		levels, err := cluster.StoreLevel(ctx, m.GetId(), 0)
		if err != nil {
			return 0, fmt.Errorf("%w: every member must answer, and %s does not: %w", ErrNotReady, m.GetName(), err)
		}
		known[i], level = levels.GetKnown(), max(level, levels.GetKnown())
	}
	for i, m := range members {
		if known[i] < level {
			return 0, fmt.Errorf("%w: the release of %s knows only level %d, and another member's knows level %d; upgrade it first",
				ErrNotReady, m.GetName(), known[i], level)
		}
	}
	for _, m := range members {
		if _, err := cluster.StoreLevel(ctx, m.GetId(), level); err != nil {
			return 0, fmt.Errorf("%w: %s did not store level %d, though %w, so take no member back and try again: %w",
				ErrNotReady, m.GetName(), level, ErrPartlyStored, err)
		}
	}
	return level, cluster.RaiseShards(ctx, level)
}
