package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type backupDeleteCmd struct {
	Backup   string   `arg:"" help:"A backup's id; or the 16 digits that start it, for all such backups."`
	Exported bool     `commandLineOnly:"" help:"Allow deleting one that was exported, although the cluster may then delete files that the manifest names."`
	Cloned   bool     `commandLineOnly:"" help:"Allow deleting one that a single cluster was cloned from, although that clone may then lose files."`
	Clone    []string `commandLineOnly:"" placeholder:"ID" help:"The id of a clone that is gone for good. The backup stays while it has other clones."`
	Copying  bool     `commandLineOnly:"" help:"Allow deleting one that a table is being restored from, although that can then never finish."`
	Yes      bool     `short:"y" commandLineOnly:"" help:"Allow deleting all of a cluster's backups."`
	aloneFlag
	vaultFlags
	connectFlags
}

func (c *backupDeleteCmd) Run(ctx context.Context, out *console) error {
	return c.with(ctx, c.connectFlags, func(vault backups) error {
		if err := remote.NeedAdmin(vault.caller); err != nil {
			return err
		}
		infos, err := vault.ListUnread(ctx)
		if err != nil {
			return err
		}
		infos, kept, err := c.choose(vault, infos)
		if err != nil {
			return fmt.Errorf("nothing was deleted: %w", err)
		}
		for _, in := range infos {
			if err := c.end(ctx, out, vault, in); err != nil {
				return err
			}
		}
		for _, in := range kept {
			fmt.Fprintf(out.stdout, "Kept %s, which was exported. Delete it once nothing reads the manifest's files.\n", in.ID)
		}
		return nil
	})
}

func (c *backupDeleteCmd) request(in backup.Info) *tampv1.DeleteBackupRequest {
	return &tampv1.DeleteBackupRequest{Id: in.ID.String(), Exported: c.Exported, Cloned: len(c.goneClones(in)) > 0, Copying: c.Copying}
}

// goneClones returns those of a backup's clones that the operator gives up. Whoever ends one may not know of another.
func (c *backupDeleteCmd) goneClones(in backup.Info) []uint64 {
	all := in.Uses.GetClones()
	if c.Cloned && len(all) == 1 && len(c.Clone) == 0 {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), func(id uint64) bool { return !slices.Contains(c.Clone, tampv1.FormatClusterID(id)) })
}

// choose returns the backups to delete, and those of a whole cluster's that stay. The cluster judges each again.
func (c *backupDeleteCmd) choose(vault backups, all []backup.Info) (going, kept []backup.Info, err error) {
	for _, in := range all {
		switch whole := c.Backup == fmt.Sprintf("%016x", in.ID.Cluster); {
		case whole && in.Uses.GetExported() && !c.Exported:
			// Clearing away a cluster's backups must not depend on giving up an export.
			kept = append(kept, in)
		case whole || c.Backup == in.ID.String():
			going = append(going, in)
		}
	}
	if len(going) == 0 {
		going, kept = kept, nil
	}
	if len(going) == 0 {
		return nil, nil, fmt.Errorf(`%q names no backup; see "tamp backup list"`, c.Backup)
	}
	for _, in := range going {
		if why := catalog.WhyKept(in.Uses, c.request(in)); why != "" {
			return nil, nil, fmt.Errorf("%s %s", in.ID, why)
		}
		if err := remote.MayChangeAlone(in, c.AcceptDataLoss); err != nil && vault.conn == nil {
			return nil, nil, advise(err)
		}
	}
	if !c.Yes && c.Backup != going[0].ID.String() {
		return nil, nil, fmt.Errorf("this would leave cluster %s with none of its %s, of which the newest is %s, and cannot be undone. To go ahead, add --yes",
			c.Backup, words.Plural(len(going), "backup"), going[len(going)-1].ID)
	}
	return going, kept, nil
}

// end deletes a backup, or only lets go of it for the clones that are gone if it has others.
func (c *backupDeleteCmd) end(ctx context.Context, out *console, vault backups, in backup.Info) error {
	gone := c.goneClones(in)
	others := len(in.Uses.GetClones()) - len(gone)
	if others == 0 {
		err := c.delete(ctx, vault, in)
		if err == nil {
			fmt.Fprintf(out.stdout, "Deleted %s.\n", in.ID)
		}
		return err
	}
	if vault.conn == nil {
		return fmt.Errorf("%s has other clones, so it stays. Only its running cluster can let go of it for one", in.ID)
	}
	ctx, cancel := vault.conn.Bound(ctx)
	defer cancel()
	err := vault.conn.KeepBackup(ctx, &tampv1.KeepBackupRequest{Id: in.ID.String(), Uses: &tampv1.BackupUses{Clones: gone}, End: true})
	if err == nil {
		fmt.Fprintf(out.stdout, "Kept %s for %s.\n", in.ID, words.Plural(others, "other clone"))
	}
	return err
}

func (c *backupDeleteCmd) delete(ctx context.Context, vault backups, in backup.Info) error {
	if vault.conn == nil {
		return advise(vault.DeleteAlone(ctx, in, c.request(in)))
	}
	ctx, cancel := vault.conn.Bound(ctx)
	defer cancel()
	return vault.conn.DeleteBackup(ctx, c.request(in))
}
