package tableops_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
	"github.com/quarrystone/tamp/worker"
)

func replaceWith(t *testing.T, table, path string, data []byte, trusted bool) error {
	local := filepath.Join(t.TempDir(), "copy")
	check(os.WriteFile(local, data, 0o600))
	_, err := startCluster().ReplaceFiles(t.Context(), tableops.ReplaceOptions{Table: table, Copies: []tableops.Copy{{Path: path, Local: local}}, TrustCopies: trusted})
	return err
}

func stored(t *testing.T, f *tampv1.File) []byte {
	body := must(store().Get(t.Context(), f.Path, 0, int64(f.Bytes)))
	defer body.Close()
	return must(io.ReadAll(body))
}

// All files of one length that end with their own CRC32C have one checksum.
func TestARepairOverwritesNoSoundObjectWithOtherBytes(t *testing.T) {
	block := func(text string) []byte {
		return binary.LittleEndian.AppendUint32([]byte(text), crc32.Checksum([]byte(text), crc32.MakeTable(crc32.Castagnoli)))
	}
	ctx, c, table, own := t.Context(), startCluster().Client, newName(), block("k=100")
	must(c.CreateTable(ctx, &tampv1.TableSpec{Name: table, Format: "kv"}))
	ingest := must(c.BeginIngest(ctx, table))
	defer ingest.Close()
	file := &tampv1.File{
		Path: ingest.Path("a"), Bytes: uint64(len(own)), Rows: 1, MinKey: []byte("k"), MaxKey: []byte("k"), Checksum: new(must(worker.Checksum(bytes.NewReader(own)))),
	}
	check(store().Put(ctx, file.Path, bytes.NewReader(own), int64(len(own))))
	must(ingest.Commit(ctx, &tampv1.Run{Files: []*tampv1.File{file}}))

	requireKind(t, replaceWith(t, table, file.Path, block("z=999"), false), tableops.ErrUnprovenCopy)
	if got := stored(t, file); !bytes.Equal(got, own) {
		t.Errorf("the object has %q", got)
	}
	requireKind(t, replaceWith(t, table, file.Path, own, false), nil)

	lose(file)
	requireKind(t, replaceWith(t, table, file.Path, block("z=999"), false), tableops.ErrUnprovenCopy)
	requireKind(t, replaceWith(t, table, file.Path, own, true), nil)
}

func TestALostFileWithNoChecksumIsPutBackOnTrust(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: parquetFolder(table, "sound")}))
	file := must(cluster.Client.List(ctx, &tampv1.ListFilesRequest{Table: table})).Runs[0].Files[0]
	sound := stored(t, file)
	lose(file)
	wantError(t, replaceWith(t, table, file.Path, make([]byte, len(sound)), true), "no sound copy")
	requireKind(t, replaceWith(t, table, file.Path, sound, false), tableops.ErrUnprovenCopy)
	requireKind(t, replaceWith(t, table, file.Path, sound, true), nil)
	if !bytes.Equal(stored(t, file), sound) {
		t.Error("the object has other bytes")
	}
}

func TestALostFileOfAnExportedTableIsPutBack(t *testing.T) {
	cluster, table := startCluster(), newName()
	file := addRuns(cluster, table, "a")[0]
	sound := stored(t, file)
	exported := must(cluster.Client.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(true), Exported: new(true)}))
	lose(file)
	requireKind(t, replaceWith(t, table, file.Path, sound, false), nil)
	requireKeys(t, table, "a")
	must(cluster.Client.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, Revision: exported.Revision, Exported: new(false)}))
}
