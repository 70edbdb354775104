package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// refuseInRehearsal refuses an export from a cluster that may be a rehearsal on copies of another's disks. The two have one id,
// so the other would take the export's record for its own, and go by its catalog.
func (s *Service) refuseInRehearsal(ctx context.Context, table string) error {
	genesis := s.node.Genesis()
	if genesis.GetSettings().GetStore().GetEndpoint() == "" {
		return nil
	}
	shard := rules.ShardOf(table, genesis.GetShards())
	// This comes first, since a folder counts as an original again only once its shards have logged their trouble.
	undecided := s.mayBeFoundCopied(ctx, shard)
	trouble, err := s.troubleOf(ctx, shard, func(c *catalog.Catalog) string { return stamp.TroubleOf(genesis, c) })
	if err != nil {
		return statusOfFault(err)
	}
	if stamp.WasCopied(trouble) || trouble == stamp.ErrOverridden.Error() && !s.overrideIsAccepted(ctx, shard, table) {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, trouble+`. Until the store is accepted no export holds the files. In a rehearsal, "tamp export --backup" does, if the original is running`)
	}
	if undecided {
		return status.Error(codes.Unavailable, "a member has started on a copy of its data folder, and the cluster has yet to tell whether it is a copy itself; repeat this in a few seconds")
	}
	return nil
}

// mayBeRehearsal reports whether the cluster may be a copy, or have one, or was overridden, and the store was not accepted since.
// A shard that cannot say counts as such.
func (s *Service) mayBeRehearsal(ctx context.Context) bool {
	genesis := s.node.Genesis()
	if s.mayBeFoundCopied(ctx, catalog.BackupShard) {
		return true
	}
	for shard := range genesis.GetShards() {
		trouble, err := s.troubleOf(ctx, shard, func(c *catalog.Catalog) string { return stamp.TroubleOf(genesis, c) })
		if err != nil || stamp.MeansACopy(trouble) || trouble == stamp.ErrOverridden.Error() {
			return true
		}
	}
	return false
}

// mayBeFoundCopied reports whether a member's folder is a copy, of which the shard may not have heard yet.
func (s *Service) mayBeFoundCopied(ctx context.Context, shard uint32) bool {
	if s.CopiedFolder.Load() {
		return true
	}
	var cold bool
	err := s.node.Inspect(ctx, shard, func(c *catalog.Catalog) { cold = c.AfterColdStart() && !stamp.AcceptedSinceColdStart(c) })
	return err == nil && cold && slices.ContainsFunc(s.Statuses(ctx), (*tampv1.NodeStatus).GetCopiedFolder)
}

// overrideIsAccepted looks for the record that a table's shard may not have seen yet.
func (s *Service) overrideIsAccepted(ctx context.Context, shard uint32, table string) (accepted bool) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	found, tableErr := s.GetTable(ctx, &tampv1.GetTableRequest{Table: table})
	settings, err := s.currentSettings(ctx)
	if tableErr != nil || err != nil {
		return false
	}
	if records, err := s.recordsIn(settings); err == nil {
		accepted, _ = records.HasAccepted(ctx, shard, found.GetTable().GetIncarnation())
	}
	return accepted
}

// expectParent refuses an export, in a restored cluster, while the one that it came from is silent.
func (s *Service) expectParent(ctx context.Context, table string) error {
	err := s.askOfParent(ctx, func(v *backup.Vault) error { return s.parent.Expect(ctx, chores.Machine{}, v, s.node.Genesis()) })
	if !errors.Is(err, backup.ErrSilentParent) {
		return nil // With the store down the mark still holds, and its record fails.
	}
	reason := err.Error() + ". Start it, or upgrade it, and repeat this. If it can never run again, add --cluster-gone"
	// This may be the retry of a call during which it fell silent.
	if found, _ := s.GetTable(ctx, &tampv1.GetTableRequest{Table: table}); found.GetTable().GetExported() {
		reason += fmt.Sprintf(`. An earlier try's mark holds, and stops the table's writes until "tamp resume %s --deleting --exported"`, table)
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, reason)
}

// confirmExport waits, in a restored cluster, until the one that it came from would notice the loss of an export's record.
func (s *Service) confirmExport(ctx context.Context, table *tampv1.Table) error {
	err := s.askOfParent(ctx, func(v *backup.Vault) error {
		return s.parent.Confirm(ctx, chores.Machine{}, v, s.node.Genesis(), table)
	})
	if err != nil {
		return status.Errorf(codes.Unavailable, "the export's mark holds, but the cluster that this one was restored from may not know; repeat it until it succeeds: %v", err)
	}
	return nil
}

func (s *Service) askOfParent(ctx context.Context, ask func(*backup.Vault) error) error {
	if s.node.Genesis().GetRestoredFrom() == "" {
		return nil
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return err
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return err
	}
	return ask(backup.NewVault(store, settings))
}
