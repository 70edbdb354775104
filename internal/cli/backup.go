package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/backup"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// How many missing files a message names.
const maxNamedFiles = 10

type backupCmd struct {
	List   backupListCmd   `cmd:"" default:"withargs" help:"List the backups in the store. This is the default."`
	Create backupCreateCmd `cmd:"" help:"Make a backup now, and print its id."`
	Check  backupCheckCmd  `cmd:"" help:"Read a backup, and compare it with the files in the store."`
	Delete backupDeleteCmd `cmd:"" help:"Delete backups, so that the files that only they name can go."`
}

// vaultFlags find the backups through a cluster, or without one.
type vaultFlags struct {
	StoreEndpoint string `group:"Where the backups are" placeholder:"URL" help:"The S3 server that holds them. With this, no cluster is asked."`
	Bucket        string `group:"Where the backups are" placeholder:"NAME" help:"Its bucket. Default: the cluster's, or with --store-endpoint, tamp."`
	StoreRegion   string `group:"Where the backups are" placeholder:"NAME" help:"The bucket's region, if the endpoint does not show it."`
	Root          string `group:"Where the backups are" placeholder:"FOLDER" help:"The root that was given at init. Default: the cluster's, or with --store-endpoint, tamp."`
}

// backups is a vault, and the cluster that it was found through. That is nil if the flags chose the place.
type backups struct {
	*backup.Vault
	cluster *tampv1.Genesis
	// caller is set if they were found through a secured cluster.
	caller *tampv1.Credential
}

func (f vaultFlags) open(ctx context.Context, cluster connectFlags) (backups, error) {
	if f.StoreEndpoint != "" {
		vault, err := backup.Open(&tampv1.Settings{Root: f.Root, Store: &tampv1.Store{Endpoint: f.StoreEndpoint, Region: f.StoreRegion, Bucket: cmp.Or(f.Bucket, "tamp")}})
		return backups{Vault: vault}, err
	}
	var node *tampv1.NodeStatus
	if err := cluster.stream(ctx, func(conn *connection) error { node = conn.node; return nil }); err != nil {
		return backups{}, fmt.Errorf("%w\nWith no cluster, say where the backups are with --store-endpoint", err)
	}
	return f.openBeside(node)
}

// openBeside opens the backups in a cluster's store: its own, unless the flags name another bucket or root.
func (f vaultFlags) openBeside(node *tampv1.NodeStatus) (backups, error) {
	if err := needWholeCluster(node); err != nil {
		return backups{}, err
	}
	options, err := storeOptions(node)
	if err != nil {
		return backups{}, err
	}
	settings := proto.CloneOf(node.GetSettings())
	proto.Merge(settings, &tampv1.Settings{Root: f.Root, Store: &tampv1.Store{Region: f.StoreRegion, Bucket: f.Bucket}})
	found := backups{caller: node.GetCaller()}
	if settings.Root == node.Settings.Root && settings.Store.Bucket == node.Settings.Store.Bucket {
		found.cluster = node.GetGenesis()
	}
	found.Vault, err = backup.Open(settings, options...)
	return found, err
}

// list has the backups that the cluster misses too, of which a full store has no note.
func (b backups) list(ctx context.Context, out *console, cluster connectFlags) ([]backup.Info, error) {
	if b.cluster == nil {
		return b.List(ctx)
	}
	var held []string
	err := cluster.call(ctx, func(ctx context.Context, conn *connection) (err error) {
		held, err = conn.HeldBackups(ctx)
		return err
	})
	// An earlier release holds no files for a backup that has gone, whatever notes an export has left for it.
	if errors.Is(err, errors.ErrUnsupported) {
		return b.List(ctx)
	}
	if err != nil {
		fmt.Fprintf(out.stderr, "A backup that has gone missing may be left out, since the cluster has not said which it holds: %s\n", trouble(err))
	}
	infos, _, err := b.ListWithHeld(ctx, b.cluster.GetClusterId(), held)
	return infos, err
}

// delete tells the cluster of a deletion that the store has no room to record.
func (b backups) delete(ctx context.Context, cluster connectFlags, in backup.Info) error {
	err := b.Delete(ctx, in)
	if errors.Is(err, backup.ErrUnrecorded) && b.cluster != nil {
		tellErr := cluster.call(ctx, func(ctx context.Context, conn *connection) error { return conn.GiveUpBackup(ctx, in.ID.String()) })
		if tellErr == nil {
			return nil
		}
		err = fmt.Errorf("%w, and the cluster did not take it: %w", err, tellErr)
	}
	if errors.Is(err, backup.ErrUnrecorded) {
		return fmt.Errorf("%s is gone, but its files stay: %w\n"+`To free them, run "tamp backup delete %[1]s --yes" on the cluster, without --store-endpoint`, in.ID, err)
	}
	return err
}

// find takes an id or "latest".
func (b backups) find(ctx context.Context, name string) (backup.Info, error) {
	if name == "latest" {
		return b.Latest(ctx, b.cluster)
	}
	id, err := backup.ParseID(name)
	if err != nil {
		return backup.Info{}, usageError{err}
	}
	return b.FindComplete(ctx, id)
}

// printBackupAge adds a row to the status of a cluster that has a store.
func printBackupAge(g *grid, s *tampv1.ClusterStatus) {
	for _, shard := range s.Shards {
		if made := shard.BackupUnixMs; made != 0 {
			age := time.Since(time.UnixMilli(int64(made))).Round(time.Second)
			g.row("Backups", fmt.Sprintf("the newest is %v old; they hold %s", age, plural(s.Totals.BackupFiles, "replaced file")))
		} else if shard.BackupDueUnixMs != 0 {
			g.row("Backups", "none yet")
		}
	}
}

// backupExpiry says when a backup that was made at some time will have expired, if backups keep to their schedule.
func backupExpiry(made time.Time, settings *tampv1.Settings) string {
	// In seconds, since a thousand backups a year apart would overflow a Duration.
	life := int64(settings.GetBackupsKept()) * int64(settings.GetBackupEveryMs()) / 1000
	if expiry := time.Unix(made.Unix()+life, 0); expiry.After(time.Now()) {
		return "until about " + expiry.UTC().Format("2006-01-02 15:04 UTC")
	}
	return `past its time, because it was exported or restored from, or later ones are overdue; see "tamp backup list"`
}

// describeHold says until when backups keep the rows that have left a table.
func describeHold(t *tampv1.Table, settings *tampv1.Settings) string {
	return "a backup keeps removed and replaced rows in the store " + backupExpiry(time.UnixMilli(int64(t.GetHeldByBackupUnixMs())), settings)
}

// settingsOf returns the settings as some member has them, or nil.
func settingsOf(s *tampv1.ClusterStatus) *tampv1.Settings {
	for _, member := range s.GetMembers() {
		if settings := member.GetStatus().GetSettings(); settings != nil {
			return settings
		}
	}
	return nil
}

type backupCreateCmd struct {
	clusterFlag
	Timeout time.Duration `default:"1h" help:"How long to wait. The backup goes on after that."`
}

func (c *backupCreateCmd) Run(ctx context.Context, out *console) error {
	return connectFlags{c.clusterFlag, c.Timeout}.call(ctx, func(ctx context.Context, conn *connection) error {
		id, err := conn.CreateBackup(ctx)
		if err == nil {
			fmt.Fprintln(out.stdout, printable(id))
		}
		return err
	})
}

type backupListCmd struct {
	vaultFlags
	connectFlags
	jsonFlag
}

type listedBackup struct {
	ID         string    `json:"id"`
	Time       time.Time `json:"time"`
	Complete   bool      `json:"complete"`
	Shards     uint32    `json:"shards"`
	Bytes      int64     `json:"bytes"`
	RestoredAs []string  `json:"restored_as,omitempty"`
	Exported   bool      `json:"exported,omitempty"`
	Missing    bool      `json:"missing,omitempty"`
}

func (c *backupListCmd) Run(ctx context.Context, out *console) error {
	vault, err := c.open(ctx, c.connectFlags)
	if err != nil {
		return err
	}
	defer vault.Close()
	infos, err := vault.list(ctx, out, c.connectFlags)
	switch {
	case err != nil:
		return err
	case c.JSON:
		for _, in := range infos {
			err = errors.Join(err, printJSON(out.stdout, listedBackup{in.ID.String(), in.ID.Time(), in.Complete(), in.Shards, in.Bytes, in.RestoredAs, in.Exported, in.Missing()}))
		}
		return err
	case len(infos) == 0:
		fmt.Fprintln(out.stderr, "No backups found.")
		return nil
	}
	g := newGrid(out.stdout, "BACKUP", "AGE", "SHARDS", "SIZE", "STATE")
	for _, in := range infos {
		state := "unfinished"
		if in.Complete() {
			state = "complete"
		} else if in.Missing() {
			state = "missing, and holds its files"
		}
		if len(in.RestoredAs) > 0 {
			state += ", restored as " + strings.Join(in.RestoredAs, " and ")
		}
		if in.Copies > 0 {
			state += ", being copied to " + plural(in.Copies, "table")
		}
		if in.Exported {
			state += ", exported"
		}
		g.row(in.ID.String(), time.Since(in.ID.Time()).Round(time.Second).String(), in.Shards, byteSize(uint64(in.Bytes)), state)
	}
	return g.flush()
}

type backupCheckCmd struct {
	Backup string `arg:"" help:"An id, or \"latest\"."`
	Show   string `enum:"summary,missing,newer" default:"summary" commandLineOnly:"" help:"summary; or one path a line: missing, or newer."`
	vaultFlags
	connectFlags
}

func (*backupCheckCmd) Help() string {
	return "It changes nothing. It fails if the backup is damaged, or names a file that is absent or has another size."
}

func (c *backupCheckCmd) Run(ctx context.Context, out *console) error {
	vault, err := c.open(ctx, c.connectFlags)
	if err != nil {
		return err
	}
	defer vault.Close()
	in, survey, err := surveyBackup(ctx, vault, c.Backup)
	if err != nil {
		return err
	}
	switch c.Show {
	case "missing":
		for _, path := range survey.Missing {
			fmt.Fprintln(out.stdout, printable(path))
		}
	case "newer":
		for _, object := range survey.Unknown {
			fmt.Fprintln(out.stdout, object.Path)
		}
		return nil
	default:
		printSurvey(out, in, survey)
	}
	return missingFiles(survey)
}

func surveyBackup(ctx context.Context, vault backups, name string) (backup.Info, *backup.Survey, error) {
	in, err := vault.find(ctx, name)
	if err != nil {
		return in, nil, err
	}
	survey, err := vault.Survey(ctx, in)
	return in, survey, err
}

func printSurvey(out *console, in backup.Info, s *backup.Survey) {
	fmt.Fprintf(out.stdout, "Backup %s has %s, with %s in %s. Files missing from the store: %s.\n",
		in.ID, plural(s.Tables, "table"), plural(s.Rows, "row"), plural(s.Files, "file"), count(len(s.Missing)))
	var bytes uint64
	for _, object := range s.Unknown {
		bytes += uint64(object.Bytes)
	}
	if len(s.Unknown) > 0 {
		fmt.Fprintf(out.stdout, "Objects newer than the backup, or unknown to it: %s (%s). A restored cluster never deletes them.\n"+
			"To list them: tamp backup check %s --show newer\n", count(len(s.Unknown)), byteSize(bytes), in.ID)
	}
}

func missingFiles(s *backup.Survey) error {
	if len(s.Missing) == 0 {
		return nil
	}
	return fmt.Errorf("the store lacks %s that the backup names, or has another size, such as:\n  %s",
		plural(len(s.Missing), "file"), strings.Join(s.Missing[:min(len(s.Missing), maxNamedFiles)], "\n  "))
}

type backupDeleteCmd struct {
	Backup   string `arg:"" help:"A backup's id; or a cluster's, for all of its backups."`
	Restored bool   `commandLineOnly:"" help:"Allow deleting one that a cluster was restored from. Stop either that cluster or the old one for good first."`
	Exported bool   `commandLineOnly:"" help:"Allow deleting one that was exported, although a cluster may then delete files that the manifest names."`
	Copying  bool   `commandLineOnly:"" help:"Allow deleting one that a table is being restored from, although that can then never finish."`
	Yes      bool   `short:"y" commandLineOnly:"" help:"Allow deleting all of a cluster's backups, or one that is missing."`
	vaultFlags
	connectFlags
}

func (c *backupDeleteCmd) Run(ctx context.Context, out *console) error {
	vault, err := c.open(ctx, c.connectFlags)
	if err != nil {
		return err
	}
	defer vault.Close()
	if err := needAdmin(vault.caller); err != nil {
		return err
	}
	infos, err := vault.list(ctx, out, c.connectFlags)
	if err != nil {
		return err
	}
	infos = slices.DeleteFunc(infos, func(in backup.Info) bool {
		return c.Backup != in.ID.String() && c.Backup != fmt.Sprintf("%016x", in.ID.Cluster)
	})
	if len(infos) == 0 {
		return fmt.Errorf(`%q names no backup; see "tamp backup list"`, c.Backup)
	}
	// Clearing away a cluster's backups must not depend on giving up an export. A missing one may have had one.
	var kept []backup.Info
	stays := func(in backup.Info) bool { return in.Exported && !c.Exported || in.Missing() }
	goes := func(in backup.Info) bool { return !stays(in) }
	parts := func(in backup.Info) bool { return c.Restored && c.Yes && len(in.RestoredAs) > 0 }
	if whole := c.Backup != infos[0].ID.String(); whole && (slices.ContainsFunc(infos, goes) || slices.ContainsFunc(infos, parts)) {
		kept = slices.DeleteFunc(slices.Clone(infos), goes)
		infos = slices.DeleteFunc(infos, stays)
	}
	for _, in := range infos {
		if in.Missing() && (!c.Yes || c.Backup != in.ID.String()) {
			return fmt.Errorf("nothing was deleted: %s is missing from the store, which therefore cannot say whether it was exported or restored from; "+
				"once nothing needs its files, give its id and --yes", in.ID)
		}
		if len(in.RestoredAs) > 0 && !c.Restored {
			return fmt.Errorf("nothing was deleted: cluster %s was restored from %s, which keeps it and the old cluster from deleting each other's files; "+
				"once only one of them can ever run again, add --restored", in.RestoredAs[0], in.ID)
		}
		if in.Copies > 0 && !c.Copying {
			return fmt.Errorf(`nothing was deleted: a table is being restored from %s; finish that, end it with "tamp table restore --cancel", or add --copying`, in.ID)
		}
		if in.Exported && !c.Exported {
			return fmt.Errorf("nothing was deleted: %s was exported, and keeps its cluster, and any that is restored from it, from deleting the manifest's files; "+
				"keep it until nothing reads them, and then add --exported", in.ID)
		}
	}
	if !c.Yes && c.Backup != infos[0].ID.String() {
		return fmt.Errorf("nothing was deleted: this would leave cluster %s with none of its %s, of which the newest is %s, and cannot be undone. To go ahead, add --yes",
			c.Backup, plural(len(infos), "backup"), infos[len(infos)-1].ID)
	}
	// The record of a deletion is a new object. A damaged backup cannot say how to encrypt it, and may still be deleted.
	for _, in := range slices.Backward(slices.Concat(kept, infos)) {
		if c.StoreEndpoint == "" {
			break
		}
		if saved, err := vault.Load(ctx, in, 0); err == nil && vault.EncryptAs(saved.Settings()) == nil {
			break
		}
	}
	for _, in := range infos {
		if err := vault.delete(ctx, c.connectFlags, in); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Deleted %s.\n", in.ID)
	}
	for _, in := range kept {
		if in.Missing() {
			fmt.Fprintf(out.stdout, "Kept the files of %s, which is missing and may have been exported. Delete it once nothing needs them.\n", in.ID)
		} else {
			fmt.Fprintf(out.stdout, "Kept %s, which was exported. Delete it once nothing reads the manifest's files.\n", in.ID)
		}
	}
	return nil
}
