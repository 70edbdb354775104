package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CloneOptions make [Client.Init] start a clone: a cluster that has the tables of another's backup, shares their files,
// and can delete none of them. The backup is then kept until an operator deletes it.
type CloneOptions struct {
	// Parent is a client of the running cluster, which gives the store and ParentRoot. It may be nil only for a backup of an
	// earlier release, whose cluster has not been upgraded. The settings must then give the store.
	Parent     *Client
	ParentRoot string
	// Backup is an id, or "latest". By default the parent makes a new one.
	Backup string
	// AllowMissing goes on though the store lacks files of the backup, or an importer of the parent's tables may delete some.
	AllowMissing bool
	// Undone, if it is set, is told of each table's deletions that the parent has made since the backup. The clone has their rows.
	Undone func(*tampv1.UndoneDeletions)
}

var errNoParent = errors.New("a clone needs its parent running, since that must promise to keep their shared files. " +
	"Start it, and name it in place of the store. If it is gone for good, restore it instead")

// planClone completes a genesis with what the store has.
func (c *Client) planClone(ctx context.Context, o *CloneOptions, genesis *tampv1.Genesis) error {
	req := &tampv1.CheckCloneRequest{Settings: &tampv1.Settings{}, Parent: &tampv1.Parent{Root: o.ParentRoot, Backup: o.Backup}, AllowMissing: o.AllowMissing}
	if o.Parent != nil {
		parent, err := o.Parent.Status(ctx)
		if err != nil {
			return fmt.Errorf("the parent: %w", err)
		}
		req.Parent.Root, req.Settings.Store = parent.GetSettings().GetRoot(), parent.GetSettings().GetStore()
		if req.DroppedAfterExport, err = o.refuseHandedOver(ctx); err != nil {
			return err
		}
	} else if o.Backup == "" {
		return errNoParent
	}
	proto.Merge(req.Settings, genesis.GetSettings())
	req.Settings.Root = cmp.Or(req.Settings.Root, req.Parent.Root+"-clone-"+tampv1.FormatClusterID(genesis.GetClusterId()))
	plan, err := direct(ctx, c, c.config.Addresses[0], tampv1.TampClient.CheckClone, req)
	// A new backup expires the oldest, so all that can be refused without one comes first.
	if err == nil && o.Backup == "" {
		if req.Parent.Backup, err = o.Parent.CreateBackup(ctx); err != nil {
			return fmt.Errorf("the parent: %w", err)
		}
		if plan, err = direct(ctx, c, c.config.Addresses[0], tampv1.TampClient.CheckClone, req); err != nil {
			return fmt.Errorf("%w. The parent has made the backup %s, which a repeat may name", err, req.Parent.Backup)
		}
	}
	switch {
	case err != nil:
		return err
	case o.Parent == nil && !plan.GetMarks():
		return errNoParent
	case o.Parent != nil && plan.GetMarks():
		return conflict("the parent runs an earlier release, or has yet to begin its history in the store: name the backup %s and the store in its place", plan.GetParent().GetBackup())
	}
	genesis.ClonedFrom, genesis.Shards, genesis.Settings = plan.GetParent(), plan.GetShards(), plan.GetSettings()
	return nil
}

// finishClone comes after the nodes have their genesis, so that no backup is kept for a clone that a repeat would not find.
func (c *Client) finishClone(ctx context.Context, options InitOptions, genesis *tampv1.Genesis) error {
	if parent := options.Clone.Parent; parent != nil {
		keep := &tampv1.KeepBackupRequest{Id: genesis.GetClonedFrom().GetBackup(), Uses: &tampv1.BackupUses{Clones: []uint64{genesis.GetClusterId()}}, MindsExports: true}
		if err := parent.KeepBackup(ctx, keep); IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return fmt.Errorf("the parent does not have the backup %s: name the right parent, or empty the clone's data folders and start again", keep.Id)
		} else if err != nil {
			return fmt.Errorf("the clone is not finished; repeat it once the parent can keep its backup: %w", err)
		}
		// An export that this misses will see the promise, and only lend its files.
		if _, err := options.Clone.refuseHandedOver(ctx); err != nil {
			return fmt.Errorf("the clone is not finished: %w", err)
		}
	}
	options.Takeover = &tampv1.TakeoverRequest{AcceptDataLoss: true, OnlyUnborn: true, AllowMissing: options.Clone.AllowMissing}
	return c.finishStart(ctx, options, "clone")
}

// refuseHandedOver returns the exported tables that were since dropped, which only some backups have.
func (o *CloneOptions) refuseHandedOver(ctx context.Context) (dropped []uint64, _ error) {
	if o.AllowMissing {
		return nil, nil
	}
	tables, err := o.Parent.ListHandedOver(ctx)
	if err != nil {
		return nil, fmt.Errorf("the parent: %w", err)
	}
	for _, t := range tables {
		if !t.GetDroppedAfterExport() {
			return nil, conflict("the parent has exported table %q, so an importer may delete its files under the clone. "+
				`If none has it, end that with "tamp resume --deleting --exported". If the clone can do without the exported tables, add --allow-missing`, t.GetSpec().GetName())
		}
		dropped = append(dropped, t.GetId())
	}
	return dropped, nil
}

func (o *CloneOptions) tellUndone(report *tampv1.TakeoverReport) {
	if o == nil || o.Undone == nil {
		return
	}
	for _, shard := range report.GetShards() {
		for _, table := range shard.GetUndone() {
			o.Undone(table)
		}
	}
}

// cloneDiffers is part of differs.
func cloneDiffers(wanted, has *tampv1.Parent) bool {
	anyBackup := wanted.GetBackup() == "" || wanted.GetBackup() == "latest"
	return (wanted == nil) != (has == nil) || wanted.GetRoot() != "" && wanted.GetRoot() != has.GetRoot() || !anyBackup && wanted.GetBackup() != has.GetBackup()
}
