package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// InitOptions describe a new cluster. The zero value suits most.
type InitOptions struct {
	// Shards cannot be changed, and a shard's leader works on one core. The default is 24, or the next multiple of
	// the members so that each leads as many. With fewer than three members it is one for each.
	Shards uint32
	// Replicas of each shard: 1, 3 or 5. The default is 5 for exactly five members, 3 for three or more, and else 1.
	Replicas uint32
	Settings *tampv1.Settings
	// EmptyRoot refuses to make a cluster if the store has anything under the root, or cannot say. Of such inits that race, at most one succeeds.
	EmptyRoot bool
	// Restore names a state in the store to start from: "latest", or the id of a backup. Settings must give the store and
	// the root. Shards, and settings that are zero, come from the store.
	Restore string
	// RestoreAt, with "latest", means the last state up to that time.
	RestoreAt time.Time
	// KeepCredentials leaves the credentials valid, except those that were revoked. By default a restore revokes them all.
	KeepCredentials bool
	// Takeover is the one that ends a restore. It must have AcceptDataLoss: the cluster that has used the store can then no longer serve.
	Takeover *tampv1.TakeoverRequest
	// Confirm, if it is set, is shown what a restore would start from, before anything is changed. Its error ends the init.
	Confirm func(*tampv1.RestorePlan) error
	// Clone, if it is set, makes the cluster a clone. Shards, and settings that are zero, come from its backup.
	Clone *CloneOptions
	// Waiting is as for [Client.Takeover].
	Waiting func(reason string)
}

// Init makes a cluster whose members are the client's addresses, named n1, n2 and so on in the order given,
// and returns its genesis.
//
// It changes nothing unless every member answers, and is either empty or already has this genesis.
// So it can be repeated, and finishes an init that was interrupted. It refuses an empty member of a cluster
// that has run: that member has lost its disk, and must recover from the others.
func (c *Client) Init(ctx context.Context, options InitOptions) (*tampv1.Genesis, error) {
	addresses := c.config.Addresses
	genesis, err := options.genesis(addresses)
	if err != nil {
		return nil, err
	}
	var empty []int
	founded, finished := "", false
	for i, address := range addresses {
		state, err := c.NodeStatus(ctx, address)
		if err != nil {
			return nil, fmt.Errorf("nothing was changed, because init needs every member to be up: %w", err)
		}
		if state.GetKnownLevel() < wire.BaseLevel {
			return nil, conflict("nothing was changed, because %s runs an earlier release; upgrade it first", address)
		}
		has := state.GetGenesis()
		switch {
		case has == nil:
			empty = append(empty, i)
			if founded == "" {
				genesis.Level = min(genesis.Level, state.GetKnownLevel())
			}
			continue
		case founded == "":
			// A cluster that was made when the default was another is still the one that was asked for.
			genesis.Shards = cmp.Or(options.Shards, has.GetShards())
			if difference := differs(genesis, has); difference != "" {
				return nil, conflict("%s is in a cluster with %s; repeat the first init's options, or use empty data folders", address, difference)
			}
			genesis, founded = has, address
		case has.GetClusterId() != genesis.GetClusterId():
			return nil, conflict("%s and %s are in different clusters; check the addresses", founded, address)
		}
		if state.GetId() != uint64(i+1) {
			return nil, conflict("%s is member %d, but is given as member %d; check the addresses and their order", address, state.GetId(), i+1)
		}
		// Init reaches the last member last. Until it has, an earlier one that has lost its disk has lost nothing,
		// unless an earlier release made the cluster, whose shards did not wait for that, and may have run unseen by this member.
		unseen := has.GetLevel() < wire.BaseLevel && int(has.GetReplicas()) < len(addresses)
		finished = finished || i == len(addresses)-1 || hasRun(state) || len(empty) > 0 && unseen
	}
	if finished && len(empty) > 0 {
		return nil, conflict("%s is empty, but its cluster was already made; %s", addresses[empty[0]], genesis.AdviceForEmptyMember(founded))
	}
	if options.Restore != "" && founded == "" {
		if err := c.planRestore(ctx, options, genesis); err != nil {
			return nil, fmt.Errorf("nothing was changed: %w", err)
		}
	}
	if options.Clone != nil && founded == "" {
		if err := c.planClone(ctx, options.Clone, genesis); err != nil {
			return nil, fmt.Errorf("no clone was made: %w", err)
		}
	}
	// In order, so that of two inits that race, the one that loses the first member stops there.
	for _, i := range empty {
		request := &tampv1.InitRequest{Genesis: genesis, Id: uint64(i + 1), EmptyRoot: options.EmptyRoot && founded == "" && i == 0}
		if _, err := directChange(ctx, c, addresses[i], tampv1.TampClient.Init, request); err != nil {
			return nil, fmt.Errorf("init is not finished; repeat it once this is put right: %w", err)
		}
	}
	if options.Restore != "" {
		return genesis, c.finishStart(ctx, options, "restore")
	}
	if options.Clone != nil {
		return genesis, c.finishClone(ctx, options, genesis)
	}
	return genesis, nil
}

// planRestore completes a genesis with what the store has.
func (c *Client) planRestore(ctx context.Context, options InitOptions, genesis *tampv1.Genesis) error {
	req := &tampv1.CheckRestoreRequest{Settings: options.Settings, From: options.Restore, Takeover: options.Takeover}
	if !options.RestoreAt.IsZero() {
		req.AtUnixMs = options.RestoreAt.UnixMilli()
	}
	plan, err := c.CheckRestore(ctx, c.config.Addresses[0], req)
	if err != nil {
		return err
	}
	genesis.RestoredFrom, genesis.Shards = plan.GetRestoredFrom(), uint32(len(plan.GetShards()))
	// Only "tamp upgrade finish" may close the way back to the last release. A restore itself needs level 5, to wait out the old store lease.
	genesis.Level = min(genesis.Level, max(plan.GetLevel(), wire.Level5))
	if plan.GetStore() != nil {
		genesis.Settings = proto.CloneOf(genesis.Settings)
		genesis.Settings.Store = plan.GetStore()
	}
	if options.Shards != 0 && options.Shards != genesis.Shards {
		return conflict("the old cluster has %d shards, so the new one cannot have %d", genesis.Shards, options.Shards)
	}
	if options.Confirm != nil {
		return options.Confirm(plan)
	}
	return nil
}

// finishStart repeats the takeover until every shard has had a leader for it.
func (c *Client) finishStart(ctx context.Context, options InitOptions, what string) error {
	for {
		report, err := c.Takeover(ctx, options.Takeover, options.Waiting)
		if err != nil && !errors.Is(err, ErrTakeoverUnheard) {
			return fmt.Errorf("the %s is not finished; repeat it once this is put right: %w", what, err)
		}
		if options.Clone.tellUndone(report); len(report.GetUnreached()) == 0 {
			return nil
		}
		sleep(ctx, tick)
	}
}

// hasRun reports whether a member's view shows that a shard has begun, which it does only once init has reached every member.
// An empty node asks the others too, so it refuses even if none of them shows that yet.
func hasRun(state *tampv1.NodeStatus) bool {
	return state.GetReady() || state.GetPlacement().GetVersion() > 0 ||
		slices.ContainsFunc(state.GetShards(), func(shard *tampv1.ShardStatus) bool { return shard.GetAppliedIndex() > 0 })
}

func conflict(format string, args ...any) error {
	return &RefusedError{Code: tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, Reason: fmt.Sprintf(format, args...)}
}

func (o InitOptions) genesis(addresses []string) (*tampv1.Genesis, error) {
	n := len(addresses)
	if len(slices.Compact(slices.Sorted(slices.Values(addresses)))) != n {
		return nil, errors.New("an address is given twice; give each member once")
	}
	replicas := uint32(1)
	switch {
	case n == 5:
		replicas = 5
	case n >= 3:
		replicas = 3
	case n == 2 && o.Replicas == 0:
		return nil, errors.New("two members cannot survive the loss of either; give 1, 3 or 5, or ask for 1 replica")
	}
	genesis := &tampv1.Genesis{
		ClusterId: randomID(), Incarnation: uint32(randomID()), IncarnationPerShard: true, Level: wire.ReleaseLevel,
		Shards: cmp.Or(o.Shards, defaultShards(uint32(n))), Replicas: cmp.Or(o.Replicas, replicas), Settings: o.Settings,
		RestoredFrom: o.Restore, KeepCredentials: o.KeepCredentials, AcceptDataLoss: o.Takeover.GetAcceptDataLoss(),
	}
	if o.Clone != nil {
		genesis.ClonedFrom = &tampv1.Parent{Root: o.Clone.ParentRoot, Backup: o.Clone.Backup}
	}
	if !o.RestoreAt.IsZero() {
		genesis.RestoredFrom = strings.TrimSuffix(o.Restore, "latest") + fmt.Sprint("at-", o.RestoreAt.UnixMilli())
	}
	for i, address := range addresses {
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(i + 1), Name: fmt.Sprintf("n%d", i+1), Address: address})
	}
	return genesis, nil
}

// differs names a way in which a genesis is not the one wanted. Settings left to their defaults match any.
func differs(wanted, has *tampv1.Genesis) string {
	settings := &tampv1.Settings{}
	proto.Merge(settings, has.GetSettings())
	before := proto.Clone(settings)
	proto.Merge(settings, wanted.GetSettings())
	switch {
	case !slices.EqualFunc(wanted.GetMembers(), has.GetMembers(), func(a, b *tampv1.Member) bool { return proto.Equal(a, b) }):
		return fmt.Sprintf("the members %v", has.GetMembers())
	case wanted.GetShards() != has.GetShards() || wanted.GetReplicas() != has.GetReplicas():
		return fmt.Sprintf("%d shards of %d replicas", has.GetShards(), has.GetReplicas())
	// "latest" leaves out the cluster's id.
	case wanted.GetRestoredFrom() != has.GetRestoredFrom() && tampv1.FormatClusterID(has.Source())+"-"+wanted.GetRestoredFrom() != has.GetRestoredFrom():
		return "its start from " + cmp.Or(has.GetRestoredFrom(), "no backup")
	case cloneDiffers(wanted.GetClonedFrom(), has.GetClonedFrom()):
		return "its start from " + cmp.Or(has.GetClonedFrom().GetBackup(), "no backup")
	case wanted.GetKeepCredentials() != has.GetKeepCredentials():
		return "the other choice about its backup's credentials"
	case !proto.Equal(settings, before):
		return fmt.Sprintf("the first settings {%v}", has.GetSettings())
	}
	return ""
}

// defaultShards gives three members enough shards for 24 machines to lead one each. Each busy shard costs
// its own log entries, so there are no more than that. Fewer members are for trying Tamp out.
func defaultShards(members uint32) uint32 {
	const enough = 24
	if members < 3 {
		return members
	}
	return (enough + members - 1) / members * members
}
