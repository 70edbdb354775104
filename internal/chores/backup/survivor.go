package backup

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Survivors compares the catalogs that an override would go on from with the store.
//
// A disk that was out of its cluster for longer than the delete delay names files that have since been
// merged and deleted. Going on from it loses their rows for good, because it also remembers that they were
// committed, and so turns down a writer's replay. A backup's files are kept, so a restore has no such hole.
type Survivors struct {
	// ReachesFirstShard reports whether shard 0 serves beside these disks, so that its stamps are no sign of another cluster.
	ReachesFirstShard func() bool

	cluster  uint64
	settings *tampv1.Settings
	// The size of each live file, and 0 for every other known path.
	sizes map[string]uint64
	// Every catalog has heard of the backups up to this number.
	heardOf uint64
	// Those of shard 0, if it is among them.
	stamps *wire.Stamps
	// copied is set if a catalog knows that its folders were copied.
	copied bool
}

// NewSurvivors starts with no catalog.
func NewSurvivors(cluster uint64) *Survivors {
	return &Survivors{ReachesFirstShard: func() bool { return false }, cluster: cluster, sizes: map[string]uint64{}, heardOf: math.MaxUint64}
}

// Learn takes settings that may be newer than the disks', and so name the present store.
func (s *Survivors) Learn(settings *tampv1.Settings) {
	if s.settings == nil || settings.GetRevision() > s.settings.GetRevision() {
		s.settings = settings
	}
}

// Add takes one shard's catalog.
func (s *Survivors) Add(c *catalog.Catalog) {
	s.Learn(c.Settings())
	s.heardOf = min(s.heardOf, c.Backups().GetLast())
	s.copied = s.copied || stamp.WasCopied(c.Stamps().GetTrouble())
	if c.Shard() == catalog.BackupShard {
		s.stamps = c.Stamps()
	}
	for t := range c.TablesAfter(0) {
		new(Survey).add(t, s.sizes)
	}
}

// objectToStamps looks for signs that the cluster has gone on without these disks.
func (s *Survivors) objectToStamps(ctx context.Context, v *Vault) (string, error) {
	records := v.records(s.cluster)
	left, err := records.Left(ctx, s.settings.GetStoreAccepted())
	if !left && err == nil && s.copied {
		left, err = records.LeftAsCopy(ctx, s.settings.GetStoreAccepted())
	}
	if left || err != nil {
		return `the surviving disks are older than a move of the store, and so may be older than the newest backup. ` +
			`A restore from the new store loses less: see "tamp backup list --store-endpoint"`, err
	}
	if runs, err := s.runsElsewhere(ctx, records); runs || err != nil {
		return "the cluster is still running elsewhere, and stamps the store. These disks are copies, or are cut off from it, and would delete its files", err
	}
	return "", nil
}

func (s *Survivors) runsElsewhere(ctx context.Context, records stamp.Records) (bool, error) {
	if s.stamps != nil {
		return records.StillRuns(ctx, chores.Machine{}, s.stamps)
	}
	if s.ReachesFirstShard() {
		return false, nil
	}
	// It may come within reach during the wait, as just after its own override.
	runs, err := records.StillRuns(ctx, chores.Machine{}, nil)
	return runs && !s.ReachesFirstShard(), err
}

// Objection says why the catalogs should not be used, and what to do instead. It is empty if nothing speaks against them.
func (s *Survivors) Objection(ctx context.Context) (string, error) {
	if s.settings.GetStore().GetEndpoint() == "" {
		return "", nil
	}
	v, err := Open(s.settings)
	if err != nil {
		return "", err
	}
	defer v.Close()
	if objection, err := s.objectToStamps(ctx, v); objection != "" || err != nil {
		return objection, err
	}
	backups, err := v.List(ctx)
	if err != nil {
		return "", err
	}
	advice := "There is no backup to restore instead, so bring a newer disk back if you can"
	backups = slices.DeleteFunc(backups, func(in Info) bool { return in.ID.Cluster != s.cluster || !in.Complete() })
	if len(backups) > 0 {
		newest := backups[len(backups)-1].ID
		advice = fmt.Sprintf("A restore loses less: empty the data folders, and run \"tamp init --restore %s\"", newest)
		if newest.Number > s.heardOf {
			return "the surviving disks are older than the newest backup. " + advice, nil
		}
	}
	// No shard serves until this is done, so it asks only about the live files, in many folders at once.
	missing, err := v.missing(ctx, s.sizes)
	if err != nil || len(missing) == 0 {
		return "", err
	}
	return fmt.Sprintf("the store lacks %d of the files that the surviving disks list as live, such as %s. "+
		"Their rows would be lost, and a writer's replay of them would be taken for a duplicate. %s", len(missing), missing[0], advice), nil
}
