package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/words"
)

type backupCmd struct {
	List   backupListCmd   `cmd:"" default:"withargs" help:"List the backups in the store. This is the default."`
	Create backupCreateCmd `cmd:"" help:"Make a backup now, and print its id."`
	Check  backupCheckCmd  `cmd:"" help:"Read a backup, and compare it with the files in the store."`
	Delete backupDeleteCmd `cmd:"" help:"Delete backups, so that the files that only they name can go."`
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
	ID         string    `json:"id"`
	Time       time.Time `json:"time"`
	Complete   bool      `json:"complete"`
	Shards     uint32    `json:"shards"`
	Bytes      int64     `json:"bytes"`
	Epoch      bool      `json:"epoch,omitempty"`
	Recovery   bool      `json:"recovery,omitempty"`
	ClonedAs   []string  `json:"cloned_as,omitempty"`
	Exported   bool      `json:"exported,omitempty"`
	Exports    []string  `json:"exports,omitempty"`
	Missing    bool      `json:"missing,omitempty"`
	Unread     bool      `json:"unread,omitempty"`
	LacksFiles bool      `json:"lacks_files,omitempty"`
}

func (c *backupListCmd) Run(ctx context.Context, out *console) error {
	return c.with(ctx, c.connectFlags, func(vault backups) error {
		list := vault.List
		if c.Quick {
			list = vault.ListUnread
		}
		infos, err := list(ctx)
		switch {
		case err != nil && (len(infos) == 0 || !errors.Is(err, backup.ErrOutdated)):
			return err
		case c.JSON:
			for _, in := range infos {
				listed := listedBackup{
					ID: in.ID.String(), Time: in.ID.Time(), Shards: in.Shards, Bytes: in.Bytes, Epoch: in.Epoch, ClonedAs: clonesOf(in), Exported: in.Uses.GetExported(),
					Complete: in.Complete() && !c.Quick && !in.LacksFiles, LacksFiles: in.LacksFiles, Unread: in.Complete() && c.Quick, Missing: in.Missing(), Exports: exportsOf(in), Recovery: in.Recovery,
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

func exportsOf(in backup.Info) (times []string) {
	for _, at := range catalog.ExportsOf(in.Uses) {
		times = append(times, showExport(at))
	}
	return times
}

func showExport(unixMs int64) string {
	if unixMs == 0 {
		return "unknown"
	}
	return backup.ShowTime(time.UnixMilli(unixMs))
}

func (c *backupListCmd) stateOf(in backup.Info) string {
	state := "unfinished"
	switch {
	case in.Complete() && in.LacksFiles:
		state = "lacks files"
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
	if in.Recovery {
		state += ", kept until it is deleted"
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
	if exports := exportsOf(in); len(exports) > 1 {
		state += " at " + strings.Join(exports, " and ")
	}
	return state
}
