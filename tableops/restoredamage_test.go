package tableops_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestARestoreRefusesDamageThatOnlyTheStoresChecksumShows(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	folder := parquetFolder(table, "sound")
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: folder}))
	options := tableops.RestoreOptions{Table: table, As: newName(), Backup: must(cluster.Client.CreateBackup(ctx))}
	onDisk := must(filepath.Glob(filepath.Join(storeDir, "*", folder.Prefix, "1.parquet")))[0]
	sound := must(os.ReadFile(onDisk))
	check(os.WriteFile(onDisk, bytes.ReplaceAll(sound, []byte("sound"), []byte("round")), 0o600))
	_, err := cluster.Restore(ctx, options)
	wantError(t, err, "is damaged")
	check(os.WriteFile(onDisk, sound, 0o600))
	must(cluster.Restore(ctx, options))
}

func TestARestoreNamesADamagedFileAndKeepsTheOthers(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	rotten := addRuns(cluster, table, "a", "b")[0]
	options := tableops.RestoreOptions{Table: table, As: newName(), Backup: must(cluster.Client.CreateBackup(ctx))}
	check(os.WriteFile(must(filepath.Glob(filepath.Join(storeDir, "*", rotten.Path)))[0], make([]byte, rotten.Bytes), 0o600))
	_, err := cluster.Restore(ctx, options)
	copied := must(cluster.Client.List(ctx, &tampv1.ListFilesRequest{Table: options.As})).Runs[0].Files[0].Path
	wantError(t, err, copied)
	must(cluster.RemoveFile(ctx, tableops.RemoveOptions{Table: options.As, Path: copied, Force: true}))
	requireKeys(t, options.As, "b")
}
