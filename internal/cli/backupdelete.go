package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type backupDeleteCmd struct {
	Backup   string   `arg:"" help:"A backup's id; or the 16 digits that start it, for all such backups."`
	Exported bool     `commandLineOnly:"" help:"Allow deleting one that was exported once, although the cluster may then delete files that the manifest names."`
	Export   []string `commandLineOnly:"" placeholder:"TIME" help:"The time of an export whose files nothing reads, as the list gives it. The backup stays while it has other exports."`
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
	return &tampv1.DeleteBackupRequest{Id: in.ID.String(), Exported: len(c.goneExports(in)) > 0, Cloned: len(c.goneClones(in)) > 0, Copying: c.Copying}
}

// goneClones returns those of a backup's clones that the operator gives up. Whoever ends one may not know of another.
func (c *backupDeleteCmd) goneClones(in backup.Info) []uint64 {
	all := in.Uses.GetClones()
	if c.Cloned && len(all) == 1 && len(c.Clone) == 0 {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), func(id uint64) bool { return !slices.Contains(c.Clone, tampv1.FormatClusterID(id)) })
}

// goneExports is goneClones for exports.
func (c *backupDeleteCmd) goneExports(in backup.Info) []int64 {
	all := catalog.ExportsOf(in.Uses)
	if c.Exported && len(all) == 1 && len(c.Export) == 0 {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), func(at int64) bool { return !slices.Contains(c.Export, showExport(at)) })
}

// choose returns the backups to delete, and those of a whole cluster's that stay. The cluster judges each again.
func (c *backupDeleteCmd) choose(vault backups, all []backup.Info) (going, kept []backup.Info, err error) {
	for _, in := range all {
		switch whole := c.Backup == fmt.Sprintf("%016x", in.ID.Cluster); {
		case whole && in.Uses.GetExported() && len(c.goneExports(in)) == 0:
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
		if exports := exportsOf(in); len(exports) > 1 && len(c.goneExports(in)) == 0 {
			return nil, nil, fmt.Errorf("%s was exported at %s, and keeps the files of all those manifests. In place of --exported, add --export with the time of each that nothing reads",
				in.ID, strings.Join(exports, " and "))
		}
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

// end deletes a backup, or only lets go of it for the clones and exports that are gone if it has others.
func (c *backupDeleteCmd) end(ctx context.Context, out *console, vault backups, in backup.Info) error {
	gone := &tampv1.BackupUses{Clones: c.goneClones(in), Exports: c.goneExports(in)}
	others, kind := len(in.Uses.GetClones())-len(gone.Clones), "other clone"
	if others == 0 {
		others, kind = len(catalog.ExportsOf(in.Uses))-len(gone.Exports), "other export"
	}
	if others == 0 {
		err := c.delete(ctx, vault, in, gone)
		if err == nil {
			fmt.Fprintf(out.stdout, "Deleted %s.\n", in.ID)
		}
		return err
	}
	if vault.conn == nil {
		return fmt.Errorf("%s has %ss, so it stays. Only its running cluster can let go of it for one", in.ID, kind)
	}
	ctx, cancel := vault.conn.Bound(ctx)
	defer cancel()
	err := vault.conn.KeepBackup(ctx, &tampv1.KeepBackupRequest{Id: in.ID.String(), Uses: gone, End: true})
	if err == nil {
		fmt.Fprintf(out.stdout, "Kept %s for %s.\n", in.ID, words.Plural(others, kind))
	}
	return err
}

func (c *backupDeleteCmd) delete(ctx context.Context, vault backups, in backup.Info, gone *tampv1.BackupUses) error {
	if vault.conn == nil {
		return advise(vault.DeleteAlone(ctx, in, c.request(in)))
	}
	ctx, cancel := vault.conn.Bound(ctx)
	defer cancel()
	// Uses that have names end by those, so that the request cannot take one that has begun meanwhile.
	request := c.request(in)
	if len(in.Uses.GetExports()) == 0 {
		gone.Exports = nil
	}
	if gone.SizeVT() > 0 {
		if err := vault.conn.KeepBackup(ctx, &tampv1.KeepBackupRequest{Id: request.Id, Uses: gone, End: true}); err != nil {
			return err
		}
		request.Exported, request.Cloned = request.Exported && gone.Exports == nil, false
	}
	return vault.conn.DeleteBackup(ctx, request)
}
