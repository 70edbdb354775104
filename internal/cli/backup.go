package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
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

// backups is a vault, and the cluster that has its register. That is nil if the flags chose the place.
type backups struct {
	*backup.Vault
	place tableops.Backups
	conn  *connection
	// caller is set if they were found through a secured cluster.
	caller *tampv1.Credential
}

// with calls use while the backups are open.
func (f vaultFlags) with(ctx context.Context, cluster connectFlags, use func(backups) error) error {
	if f.StoreEndpoint != "" {
		place := tableops.Backups{Root: f.Root, Store: &tampv1.Store{Endpoint: f.StoreEndpoint, Region: f.StoreRegion, Bucket: cmp.Or(f.Bucket, "tamp")}}
		vault, err := backup.Open(&tampv1.Settings{Root: place.Root, Store: place.Store})
		if err != nil {
			return err
		}
		defer vault.Close()
		return use(backups{Vault: vault, place: place})
	}
	connected := false
	err := cluster.stream(ctx, func(conn *connection) error {
		connected = true
		vault, err := f.openBeside(conn)
		if err != nil {
			return err
		}
		defer vault.Close()
		return use(vault)
	})
	if err != nil && !connected {
		return fmt.Errorf("%w\nWith no cluster, say where the backups are with --store-endpoint", err)
	}
	return err
}

// openBeside opens the backups in a cluster's store: its own, unless the flags name another bucket or root.
func (f vaultFlags) openBeside(conn *connection) (backups, error) {
	node := conn.Node
	if err := remote.NeedWholeCluster(node); err != nil {
		return backups{}, err
	}
	options, err := storeOptions(node)
	if err != nil {
		return backups{}, err
	}
	settings := proto.CloneOf(node.GetSettings())
	proto.Merge(settings, &tampv1.Settings{Root: f.Root, Store: &tampv1.Store{Region: f.StoreRegion, Bucket: f.Bucket}})
	found := backups{place: tableops.Backups{Store: settings.Store, Root: settings.Root, StoreOptions: options}, caller: node.GetCaller()}
	if found.Vault, err = backup.Open(settings, options...); err != nil {
		return backups{}, err
	}
	if settings.Root == node.Settings.Root && settings.Store.Bucket == node.Settings.Store.Bucket {
		found.conn, found.Register = conn, conn.Register
	}
	return found, nil
}

// find takes an id or "latest".
func (b backups) find(ctx context.Context, name string) (backup.Info, error) {
	if err := checkBackupName(name); err != nil {
		return backup.Info{}, err
	}
	return b.Find(ctx, name)
}

func checkBackupName(name string) error {
	if _, err := backup.ParseID(name); err != nil && name != "latest" {
		return usageError{err}
	}
	return nil
}

// aloneFlag is for a command that changes the register of backups, and may have no cluster to ask.
type aloneFlag struct {
	AcceptDataLoss bool `commandLineOnly:"" help:"With no cluster: take over its history in the store. If the cluster is only stopped, it will then need \"tamp takeover\", which leaves out its last few seconds of commits."`
}

// printBackupAge adds a row to the status of a cluster that has a store.
func printBackupAge(g *grid, s *tampv1.ClusterStatus) {
	for _, shard := range s.Shards {
		if made := shard.BackupUnixMs; made != 0 {
			age := time.Since(time.UnixMilli(int64(made))).Round(time.Second)
			g.row("Backups", fmt.Sprintf("the newest is %v old; they hold %s", age, words.Plural(s.Totals.BackupFiles, "replaced file")))
		} else if shard.BackupDueUnixMs != 0 {
			g.row("Backups", `the first is yet to come; "tamp backup list" has any of cold starts and takeovers`)
		}
	}
}

// backupExpiry says when a backup that was made at some time will have expired, if backups keep to their schedule.
func backupExpiry(made time.Time, settings *tampv1.Settings) string {
	// The hold of a cold start counts on from the last backup's time, or from 0 if there was none.
	if made.Year() < 2000 {
		return "until the cluster has made " + words.Plural(uint64(settings.GetBackupsKept()), "newer backup")
	}
	// In seconds, since a thousand backups a year apart would overflow a Duration.
	life := int64(settings.GetBackupsKept()) * int64(settings.GetBackupEveryMs()) / 1000
	if expiry := time.Unix(made.Unix()+life, 0); expiry.After(time.Now()) {
		return "until about " + expiry.UTC().Format("2006-01-02 15:04 UTC")
	}
	return `past its time, because it was exported or cloned, or later ones are overdue; see "tamp backup list"`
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
			fmt.Fprintln(out.stdout, words.Printable(id))
		}
		return err
	})
}

type backupListCmd struct {
	Quick bool `commandLineOnly:"" help:"Do not read the backups' states. One that the store lists is then \"unread\", and never \"complete\"."`
	vaultFlags
	connectFlags
	jsonFlag
}

type listedBackup struct {
	ID       string    `json:"id"`
	Time     time.Time `json:"time"`
	Complete bool      `json:"complete"`
	Shards   uint32    `json:"shards"`
	Bytes    int64     `json:"bytes"`
	Epoch    bool      `json:"epoch,omitempty"`
	ClonedAs []string  `json:"cloned_as,omitempty"`
	Exported bool      `json:"exported,omitempty"`
	Missing  bool      `json:"missing,omitempty"`
	Unread   bool      `json:"unread,omitempty"`
}

func (c *backupListCmd) Run(ctx context.Context, out *console) error {
	return c.with(ctx, c.connectFlags, func(vault backups) error {
		list := vault.List
		if c.Quick {
			list = vault.ListUnread
		}
		infos, err := list(ctx)
		switch {
		case err != nil && (len(infos) == 0 || !errors.Is(err, backup.ErrGap)):
			return err
		case c.JSON:
			for _, in := range infos {
				listed := listedBackup{
					ID: in.ID.String(), Time: in.ID.Time(), Shards: in.Shards, Bytes: in.Bytes, Epoch: in.Epoch, ClonedAs: clonesOf(in), Exported: in.Uses.GetExported(),
					Complete: in.Complete() && !c.Quick, Unread: in.Complete() && c.Quick, Missing: in.Missing(),
				}
				err = errors.Join(err, printJSON(out.stdout, listed))
			}
			return err
		case len(infos) == 0:
			fmt.Fprintln(out.stderr, "No backups found.")
			return nil
		}
		g := newGrid(out.stdout, "BACKUP", "AGE", "SHARDS", "SIZE", "STATE")
		for _, in := range infos {
			g.row(in.ID.String(), time.Since(in.ID.Time()).Round(time.Second).String(), in.Shards, byteSize(uint64(in.Bytes)), c.stateOf(in))
		}
		return cmp.Or(g.flush(), err)
	})
}

func clonesOf(in backup.Info) (ids []string) {
	for _, id := range in.Uses.GetClones() {
		ids = append(ids, fmt.Sprintf("%016x", id))
	}
	return ids
}

func (c *backupListCmd) stateOf(in backup.Info) string {
	state := "unfinished"
	switch {
	case in.Complete() && c.Quick:
		state = "unread"
	case in.Complete():
		state = "complete"
	case in.Missing():
		state = "missing, and holds its files"
	}
	if in.Epoch {
		state += ", from a cold start or a takeover"
	}
	if clones := clonesOf(in); len(clones) > 0 {
		state += ", cloned as " + strings.Join(clones, " and ")
	}
	if n := len(in.Uses.GetCopies()); n > 0 {
		state += ", being copied to " + words.Plural(n, "table")
	}
	if in.Uses.GetExported() {
		state += ", exported"
	}
	return state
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
	return c.with(ctx, c.connectFlags, func(vault backups) error { return c.check(ctx, out, vault) })
}

func (c *backupCheckCmd) check(ctx context.Context, out *console, vault backups) error {
	in, survey, err := surveyBackup(ctx, vault, c.Backup)
	if err != nil {
		return err
	}
	switch c.Show {
	case "missing":
		for _, path := range survey.Missing {
			fmt.Fprintln(out.stdout, words.Printable(path))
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
		in.ID, words.Plural(s.Tables, "table"), words.Plural(s.Rows, "row"), words.Plural(s.Files, "file"), words.Count(len(s.Missing)))
	var bytes uint64
	for _, object := range s.Unknown {
		bytes += uint64(object.Bytes)
	}
	if len(s.Unknown) > 0 {
		fmt.Fprintf(out.stdout, "Objects newer than the backup, or unknown to it: %s (%s).\n"+
			"To list them: tamp backup check %s --show newer\n", words.Count(len(s.Unknown)), byteSize(bytes), in.ID)
	}
}

func missingFiles(s *backup.Survey) error {
	if len(s.Missing) == 0 {
		return nil
	}
	return fmt.Errorf("the store lacks %s that the backup names, or has another size, such as:\n  %s",
		words.Plural(len(s.Missing), "file"), strings.Join(s.Missing[:min(len(s.Missing), maxNamedFiles)], "\n  "))
}

type backupDeleteCmd struct {
	Backup   string `arg:"" help:"A backup's id; or the 16 digits that start it, for all such backups."`
	Exported bool   `commandLineOnly:"" help:"Allow deleting one that was exported, although the cluster may then delete files that the manifest names."`
	Cloned   bool   `commandLineOnly:"" help:"Allow deleting one that a cluster was cloned from, although the clone may then lose files."`
	Copying  bool   `commandLineOnly:"" help:"Allow deleting one that a table is being restored from, although that can then never finish."`
	Yes      bool   `short:"y" commandLineOnly:"" help:"Allow deleting all of a cluster's backups."`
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
			if err := c.delete(ctx, vault, in); err != nil {
				return err
			}
			fmt.Fprintf(out.stdout, "Deleted %s.\n", in.ID)
		}
		for _, in := range kept {
			fmt.Fprintf(out.stdout, "Kept %s, which was exported. Delete it once nothing reads the manifest's files.\n", in.ID)
		}
		return nil
	})
}

func (c *backupDeleteCmd) request(in backup.Info) *tampv1.DeleteBackupRequest {
	return &tampv1.DeleteBackupRequest{Id: in.ID.String(), Exported: c.Exported, Cloned: c.Cloned, Copying: c.Copying}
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

func (c *backupDeleteCmd) delete(ctx context.Context, vault backups, in backup.Info) error {
	if vault.conn == nil {
		return advise(vault.DeleteAlone(ctx, in, c.request(in)))
	}
	ctx, cancel := vault.conn.Bound(ctx)
	defer cancel()
	return vault.conn.DeleteBackup(ctx, c.request(in))
}
