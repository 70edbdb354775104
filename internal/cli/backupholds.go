package cli

import (
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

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
	return `past its time, because it was exported or cloned, is a recovery's, or later ones are overdue; see "tamp backup list"`
}

// describeHold says until when backups keep the rows that have left a table.
func describeHold(t *tampv1.Table, settings *tampv1.Settings) string {
	return "a backup keeps removed and replaced rows in the store until it is deleted if it is a recovery's, or else " + backupExpiry(time.UnixMilli(int64(t.GetHeldByBackupUnixMs())), settings)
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
