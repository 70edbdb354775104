package cli

import (
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	"github.com/quarrystone/tamp/tableops"
)

type exportCmd struct {
	Tables   []string `arg:"" optional:"" sep:"none" help:"The tables. The default is all."`
	Backup   string   `placeholder:"ID" commandLineOnly:"" help:"Export the tables as this backup has them: an id, or \"latest\"."`
	Unpaused bool     `commandLineOnly:"" help:"Export tables whose deleting is on, and mark no table or backup as exported, although the cluster may then delete files that the manifest names."`
	aloneFlag
	vaultFlags
	connectFlags
}

func (*exportCmd) Help() string {
	return `"tamp import" reads the manifest. Each table is at one version. Stop the writers and run "tamp pause --all --merging --deleting" first, so that its files stay.`
}

func (c *exportCmd) Run(ctx context.Context, out *console) (err error) {
	var r tableops.ExportReport
	options := tableops.ExportOptions{Tables: c.Tables, Backup: c.Backup, Unpaused: c.Unpaused}
	if c.Backup == "" {
		err = c.operate(ctx, func(cluster tableops.Cluster) (err error) {
			r, err = cluster.Export(ctx, out.stdout, options)
			return err
		})
	} else if err = checkBackupName(c.Backup); err == nil {
		err = c.with(ctx, c.connectFlags, func(vault backups) (err error) {
			r, err = c.exportBackup(ctx, out, vault, options)
			return advise(err)
		})
	}
	if err != nil {
		return err
	}
	var from string
	if r.Backup != "" && c.Unpaused {
		from = " from backup " + r.Backup + ", which holds them only until it expires"
	} else if r.Backup != "" {
		from = " from backup " + r.Backup + ", which holds them until you delete it"
	}
	fmt.Fprintf(out.stderr, "Exported %s of %s%s.\n", words.Plural(r.Files, "file"), words.Plural(r.Tables, "table"), from)
	printUndone(out.stderr, r.Undone, "after the import")
	return nil
}

func (c *exportCmd) exportBackup(ctx context.Context, out *console, vault backups, options tableops.ExportOptions) (tableops.ExportReport, error) {
	if vault.conn != nil {
		return tableops.Cluster{Client: vault.conn.Client, Timeout: c.Timeout, StoreOptions: vault.place.StoreOptions}.Export(ctx, out.stdout, options)
	}
	if err := remote.NeedAdmin(vault.caller); err != nil && !c.Unpaused {
		return tableops.ExportReport{}, err
	}
	vault.place.AcceptDataLoss = c.AcceptDataLoss
	return tableops.ExportWithoutCluster(ctx, vault.place, out.stdout, options)
}
