package takeover

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file works out what must be the same in every shard after a recovery, such as the settings.
//
// Shards save their logs at different moments. Say that shard 0's last link has a change of the delete delay, and that
// shard 1's does not. Both must go on with one value. These functions use only the survey's summaries, so every shard
// gets the same answer, and so does a repeat of an interrupted recovery.

// candidates returns the views whose records may be the cluster's, and all that are real. An unborn shard has only defaults.
// Versions order the changes of one history. So if two have gone separate ways, only that of shard 0 counts.
func (p *plan) candidates() (chosen, all []*view) {
	var saved, own []*view
	for _, s := range p.known() {
		if all = append(all, &s.view); s.loaded {
			saved = append(saved, &s.view)
		}
	}
	for _, v := range p.views {
		if v != nil && !catalog.IsUnborn(v.recovery) {
			own = append(own, v)
		}
	}
	all = append(all, own...)
	switch first := p.summaries[catalog.ClusterShard]; {
	case len(saved) == 0 || !slices.ContainsFunc(own, func(v *view) bool { return v.chain.HasLost() }):
		return all, all
	case first == nil || first.loaded:
		return saved, all
	}
	return own, all
}

// decidedRecord returns the newest settings of the history from which the cluster goes on, with the store in which it does.
func (p *plan) decidedRecord() *wire.ClusterRecord {
	chosen, all := p.candidates()
	newest := newestRecord(chosen)
	record, had := proto.CloneOf(newest), newest.GetSettings().GetStore()
	store := withEncryptionOf(p.target.location, had)
	if given := p.Genesis.GetSettings().GetStore(); p.restores() && given.GetEncryption() != "" {
		store = withEncryptionOf(store, given)
	}
	store.Region = cmp.Or(store.Region, had.GetRegion())
	// This ends any move that the store has heard of.
	record.Settings.Store, record.Settings.Revision = store, max(record.Settings.Revision, p.announced)
	if !proto.Equal(record, newest) {
		record.Version++
	}
	for _, v := range all {
		// This one has changes that are now lost. Until they are repeated, nothing may go that they would have kept.
		if lost, kept := v.record.GetSettings(), record.Settings; v.record.GetVersion() >= newest.GetVersion() && !proto.Equal(lost, newest.GetSettings()) {
			kept.BackupsKept, kept.DeleteDelayMs = max(kept.BackupsKept, lost.GetBackupsKept()), max(kept.DeleteDelayMs, lost.GetDeleteDelayMs())
			kept.Revision, record.Version = max(kept.Revision, lost.GetRevision()), max(record.Version, v.record.GetVersion()+1)
		}
	}
	record.Version, record.Level = max(record.Version, p.record.GetVersion()), p.record.GetLevel()
	return record
}

func withEncryptionOf(store, other *tampv1.Store) *tampv1.Store {
	store = proto.CloneOf(store)
	store.Encryption, store.EncryptionKey = other.GetEncryption(), other.GetEncryptionKey()
	return store
}

// decidedState returns the state that a shard is to adopt, or nil if it keeps its own.
func (p *plan) decidedState(ctx context.Context, s *shardPlan, from source) (*catalog.Catalog, error) {
	parts, rewound := 0, (*wire.Rewound)(nil)
	if last := unfinished(p.rewinds()); last != nil {
		rewound = &wire.Rewound{Number: last.GetNumber()}
	}
	switch {
	case from.state == nil:
		return p.stateFrom(ctx, s, from, 0)
	case s.recovery.GetRestoring() && p.point.isPast():
		parts, rewound = p.decideRewind(s.shard)
	case from.state.Reader().HasFiles() || from.state.Reader().KeepsFiles() && s.record.GetLevel() >= wire.Level6:
		// If only earlier backups have files, this one keeps those from expiring until the recovery is finished.
		parts = 1
	}
	if rewound != nil && s.record.GetLevel() >= wire.Level4 {
		from.state.Offline().SetRewound(rewound)
	}
	from.state.Offline().HoldLent(p.decideLent(s.shard), len(p.summaries))
	if s.shard == catalog.BackupShard {
		from.state.Offline().Disown(p.unheld)
	}
	return p.stateFrom(ctx, s, from, parts)
}

// decideLent returns the backups whose files a shard must hold for other clusters, though it or the register gives up commits.
func (p *plan) decideLent(shard uint32) []*wire.BackupHold {
	tags := make([]*wire.Backups, len(p.summaries))
	for _, s := range p.known() {
		tags[s.shard] = s.tags
	}
	switch register := p.summaries[catalog.BackupShard]; {
	case register != nil && register.loaded && register.gap != "":
		return catalog.MayBeLent(p.target.ID, tags, register.head.Header.GetTimeMs())
	case p.summaries[shard].gap != "":
		return catalog.Lent(tags[catalog.BackupShard])
	}
	return nil
}

// decideRewind returns the record of a restore that goes back, and how many tags a shard first takes of its head.
// Backups of epochs use up each shard's tags in order, and a shard with none left gives its present state. So all must
// have equally many, for the last of those backups to be of the heads alone, which undoes the restore.
func (p *plan) decideRewind(shard uint32) (parts int, rewound *wire.Rewound) {
	var register *wire.Backups
	if first := p.summaries[catalog.BackupShard]; first != nil {
		register = first.tags
	}
	rewound = &wire.Rewound{Point: p.point.String(), Cluster: p.Genesis.GetClusterId()}
	for _, s := range p.known() {
		has, last := catalog.EpochParts(s.tags, register), s.recovery.GetRewound()
		number, fromMs := last.GetNumber(), last.GetFromMs()
		if last.GetCluster() != rewound.Cluster { // Otherwise an earlier try has taken it back.
			has, number, fromMs = max(has, 0)+1, number+1, s.head.Header.GetTimeMs()
		}
		parts, rewound.Number, rewound.FromMs = max(parts, has), max(rewound.Number, number), max(rewound.FromMs, fromMs)
	}
	return parts - catalog.EpochParts(p.summaries[shard].tags, register), rewound
}

// stateFrom is decidedState, given how many tags the shard takes of its head. It uses up the source's state.
func (p *plan) stateFrom(ctx context.Context, s *shardPlan, from source, parts int) (*catalog.Catalog, error) {
	if from.state != nil {
		var link string
		if from.location.SameObjects(p.target.location) {
			link = string(from.head.Link.Name)
		}
		from.state.Offline().TagHead(link, parts)
	}
	if s.recovery.GetRestoring() && (from.state != nil || s.chain.LastNamed() == "") {
		return p.goBack(ctx, s, from.place, from.state)
	}
	return from.state, nil
}
