package takeover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has what is particular to a restore.
//
// A restore is a takeover by a new cluster, whose shards start empty and serve nothing until they have adopted a state.
// The cluster's genesis, the record that "tamp init" gives each node, names the old cluster's chain and the point in
// it: the last state, a backup or a time. So a repeat of an interrupted restore cannot mix two points.

const latest = "latest"

// A point is a state in a chain: that of a backup, or of a time, or else the head's.
type point struct {
	chain  uint64
	backup *backup.ID
	atMs   int64
}

func (p point) isPast() bool { return p.backup != nil || p.atMs != 0 }

func (p point) String() string {
	switch {
	case p.backup != nil && p.backup.Cluster == p.chain:
		return p.backup.String()
	case p.backup != nil: // An earlier release made it, in a cluster that the chain's was restored from.
		return fmt.Sprintf("%016x-%s", p.chain, p.backup)
	case p.atMs != 0:
		return fmt.Sprintf("%016x-at-%d", p.chain, p.atMs)
	}
	return fmt.Sprintf("%016x-%s", p.chain, latest)
}

// parsePoint is the reverse of String. The empty text is the zero point.
func parsePoint(text string) (p point, err error) {
	hex, rest, _ := strings.Cut(text, "-")
	p.chain, _ = strconv.ParseUint(hex, 16, 64)
	p.atMs, _ = strconv.ParseInt(strings.TrimPrefix(rest, "at-"), 10, 64)
	if text == "" || p.String() == text {
		return p, nil
	}
	if id, err := backup.ParseID(rest); err == nil && (point{chain: p.chain, backup: &id}).String() == text {
		return point{chain: p.chain, backup: &id}, nil
	}
	id, err := backup.ParseID(text)
	if err != nil {
		return p, refusef(`%v, or "latest"`, err)
	}
	return point{chain: id.Cluster, backup: &id}, nil
}

// CheckGenesis refuses the genesis of a restore that could not be done, or lacks its operator's consent.
func CheckGenesis(genesis *tampv1.Genesis) error {
	p, err := parsePoint(genesis.GetRestoredFrom())
	switch {
	case genesis.GetClonedFrom() != nil:
		return checkClonesGenesis(genesis)
	case err != nil || genesis.GetRestoredFrom() == "":
		return err
	case genesis.GetSettings().GetStore().GetEndpoint() == "":
		return Refusal("a restore needs the store's address, to find the cluster's history")
	case p.chain == genesis.GetClusterId():
		return Refusal("a restored cluster needs a new id")
	case !genesis.GetAcceptDataLoss() || genesis.GetLevel() < wire.BaseLevel:
		return ErrNoConsent
	}
	return nil
}

// ErrNoConsent refuses a restore that nobody has accepted.
const ErrNoConsent = Refusal(`a restore takes the store from the cluster that has used it, which can then no longer serve. ` +
	`If that cluster is gone for good, add --accept-data-loss. For a rehearsal or a copy, use "tamp clone"`)

// CheckRestore finds what a restore would go on from, and refuses one that would fail. It only reads.
func (o Operator) CheckRestore(ctx context.Context, req *tampv1.CheckRestoreRequest) (*tampv1.RestorePlan, error) {
	settings := catalog.New(0, 0, req.GetSettings()).Reader().Settings()
	from, shards, err := o.findPoint(ctx, req, settings)
	if err != nil {
		return nil, err
	}
	o.Genesis, o.Cluster = &tampv1.Genesis{Shards: shards, Settings: settings, RestoredFrom: from.String()}, nil
	views := make([]*view, shards)
	for i := range views {
		views[i] = o.unborn(uint32(i))
	}
	p, err := o.plan(ctx, req.GetTakeover(), views)
	if err == nil && (req.GetTakeover().GetAcceptDataLoss() || req.GetRefuseRunning()) {
		err = p.refuseRival(ctx)
	}
	if err != nil {
		return nil, err
	}
	found := &tampv1.RestorePlan{RestoredFrom: from.String()}
	var adding sync.Mutex
	err = p.survey(ctx, func(c *catalog.Reader) {
		adding.Lock()
		defer adding.Unlock()
		for t := range c.TablesAfter(0) {
			if !t.Dropped() {
				found.Tables++
			}
		}
		found.Credentials = append(found.Credentials, validCredentials(c)...)
	})
	if errors.Is(err, errNewHead) {
		return nil, Refusal("another cluster is still writing to the store: stop it, and repeat this")
	}
	for _, s := range p.shards {
		found.Shards = append(found.Shards, s.report)
	}
	if err == nil {
		old := p.decidedRecord().GetSettings()
		for _, s := range p.shards {
			found.Level = max(found.Level, p.summaries[s.shard].record.GetLevel())
		}
		found.Store, found.DeleteDelayMs = withEncryptionOf(settings.GetStore(), old.GetStore()), old.GetDeleteDelayMs()
	}
	return found, err
}

// unborn returns what a shard of a restore says before it has a state.
func (o Operator) unborn(shard uint32) *view {
	return &view{shard, chainstate.State{}.Enter(chainstate.AwaitingTakeover), &wire.ClusterRecord{Settings: o.Genesis.GetSettings()}, &wire.Recovery{Restoring: true}}
}

// findPoint says which chain a request means, and how many shards that has.
func (o Operator) findPoint(ctx context.Context, req *tampv1.CheckRestoreRequest, settings *tampv1.Settings) (from point, shards uint32, err error) {
	if settings.GetStore().GetEndpoint() == "" {
		return from, 0, Refusal("a restore needs the store's address, to find the cluster's history")
	}
	at, err := o.open(settings.GetStore(), settings.GetRoot(), 0)
	if err != nil {
		return from, 0, err
	}
	vault := backup.NewVault(o.Env, at.store, settings)
	if req.GetFrom() == latest {
		from, err = at.onlyChain(ctx, vault)
	} else {
		from, err = parsePoint(req.GetFrom())
	}
	switch {
	case err != nil:
		return from, 0, err
	case from.backup != nil && req.GetAtUnixMs() != 0:
		return from, 0, refusef("the backup %s has its own time: give either that or --at", from.backup)
	case from.backup != nil:
		in, err := vault.FindComplete(ctx, *from.backup)
		if err != nil {
			return from, 0, Refusal(err.Error())
		}
		from.chain = cmp.Or(in.Chain, from.chain)
		return from, in.Shards, nil
	case req.GetAtUnixMs() != 0:
		from.atMs = req.GetAtUnixMs()
	}
	at.ID = from.chain
	head, err := at.Head(ctx)
	if err != nil {
		return from, 0, at.cannotRead(err)
	}
	if head.Link.Name == "" {
		return from, 0, at.noHistory(0)
	}
	return from, head.Link.Header.GetShards(), nil
}

// onlyChain returns the head of the root's one chain. With none, it returns an earlier release's newest backup.
func (p place) onlyChain(ctx context.Context, vault *backup.Vault) (point, error) {
	ids, err := chain.IDs(ctx, p.store, p.Root)
	switch {
	case err != nil:
		return point{}, p.cannotRead(err)
	case len(ids) == 1:
		return point{chain: ids[0]}, nil
	case len(ids) > 1:
		var choices []string
		for _, id := range firstFew(ids) {
			choices = append(choices, point{chain: id}.String())
		}
		return point{}, refusef("several clusters have used the root %q, so say which: %s", p.Root, strings.Join(choices, ", "))
	}
	in, err := vault.Latest(ctx)
	if err != nil {
		return point{}, Refusal(err.Error())
	}
	return point{chain: in.ID.Cluster, backup: &in.ID}, nil
}

func (p place) noHistory(shard uint32) error {
	return refusef("%s has no whole history of shard %d under %s: check --store-endpoint, --bucket and --root, or finish copying the bucket",
		p.location.GetEndpoint(), shard, p.OfShard(shard).Prefix())
}

// findBackup reads the point of a restore that is under way.
func (p *plan) findBackup(ctx context.Context) (err error) {
	if p.Genesis.GetClonedFrom() != nil {
		return p.findClonesBackup(ctx)
	}
	if p.point, err = parsePoint(p.Genesis.GetRestoredFrom()); err != nil || p.point.backup == nil {
		return err
	}
	if p.backup, err = p.vault().FindComplete(ctx, *p.point.backup); err != nil {
		return p.outOfReach(err)
	}
	return nil
}

// StartAgain ends the refusal of a restore that has begun, and whose point has since left the store. Its genesis can name no other.
const StartAgain = "If that cannot be mended, this restore cannot end: empty the data folders, and restore another state"

func (p *plan) outOfReach(cause error) error {
	if p.Cluster == nil {
		return Refusal(cause.Error())
	}
	return refusef("%v. %s", cause, StartAgain)
}

func (p *plan) vault() *backup.Vault {
	return backup.NewVault(p.Env, p.target.store, p.record.GetSettings())
}

// goBack returns the state from which a restored shard starts, given the head's.
// A time is read in the store that the head is from.
func (p *plan) goBack(ctx context.Context, s *shardPlan, from place, head *catalog.Catalog) (*catalog.Catalog, error) {
	switch {
	case p.Genesis.GetClonedFrom() != nil:
		return p.clone(ctx, s, head)
	case head == nil && !p.backup.OldLayout:
		return nil, p.outOfReach(p.target.noHistory(s.shard))
	case !p.point.isPast():
		return head, nil
	}
	past, err := p.loadPoint(ctx, s.shard, from, head.Reader())
	if err == nil && head == nil { // The backup is an earlier release's, and starts the chain.
		return past, nil
	}
	if err == nil {
		if p.req.GetForecast() {
			s.report.LaterTables = tablesSince(past.Reader(), head.Reader())
		}
		s.report.HandedOver = past.Offline().LeaveOutHandedOver(head)
		err = p.unreserve(ctx, from, head, head.Offline().ReservedSince(past))
	}
	if err == nil {
		s.rewoundThen = past.Reader().Recovery().GetRewound()
		s.report.Undone = past.Reader().UndoneByGoingBack(head.Reader().AllDeletions())
		err = head.Offline().Rewind(past)
	}
	if err != nil {
		return nil, p.outOfReach(fmt.Errorf("shard %d cannot go back to %s: %w", s.shard, p.point, err))
	}
	return head, nil
}

func (p *plan) loadPoint(ctx context.Context, shard uint32, from place, head *catalog.Reader) (*catalog.Catalog, error) {
	if p.point.backup != nil {
		return p.vault().Load(ctx, p.backup, shard)
	}
	from.GivesUpCommits = p.req.GetGiveUpCommits()
	return from.OfShard(shard).LoadAt(ctx, p.point.atMs, chain.Name(head.Chain().LastNamed()))
}

// unreserve frees the imported paths that other shards' restores forget. It reads those shards, one at a time.
func (p *plan) unreserve(ctx context.Context, from place, in *catalog.Catalog, reserved map[uint32][]catalog.Reserved) error {
	for _, shard := range slices.Sorted(maps.Keys(reserved)) {
		var past *catalog.Catalog
		head, _, err := from.OfShard(shard).LoadHead(ctx)
		if head != nil {
			past, err = p.loadPoint(ctx, shard, from, head.Reader())
		}
		if err != nil {
			return err
		}
		if head != nil {
			in.Offline().Unreserve(reserved[shard], head, past)
		}
	}
	return nil
}
