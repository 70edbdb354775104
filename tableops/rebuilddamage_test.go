package tableops_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/packer"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func bytesOf(t *testing.T, f *tampv1.File) []byte {
	body := must(store().Get(t.Context(), f.Path, 0, int64(f.Bytes)))
	defer body.Close()
	return must(io.ReadAll(body))
}

// The ancestor is a well-formed file, so only its mark shows that it is not the one that was merged.
func TestAnAncestorWithOtherRowsCountsAsLost(t *testing.T) {
	table := newMergedTable(t, newestWins, 0)
	write(t, table, "a=1", "c=1")
	ancestor := write(t, table, "b=2")
	lose(rewriteAll(t, table)[0])
	overwrite(t, ancestor.Path, bytesOf(t, write(t, newMergedTable(t, newestWins, 0), "b=9")))
	if got := acceptLoss(t, table)[0]; !slices.Equal(got.Damaged, []string{ancestor.Path}) {
		t.Errorf("the rebuild reports %+v", got)
	}
	requireRows(t, table, "a=1", "c=1")
}

func TestAReplayStandsInForADamagedAncestor(t *testing.T) {
	table := newMergedTable(t, newestWins, 0)
	// Only its middle is damaged, so its footer and its first and last rows can be read.
	rows := everyFifth(rand.New(rand.NewPCG(1, 0)), false)
	for i := range rows {
		rows[i] += strings.Repeat(rows[(i+1)%len(rows)][4:], 8)
	}
	ancestor := write(t, table, rows...)
	write(t, table, "z=2")
	lose(rewriteAll(t, table)[0])
	data := bytesOf(t, ancestor)
	data[len(data)/2] ^= 1
	overwrite(t, ancestor.Path, data)
	replay(t, table, rows...)
	requireRebuilt(t, table, 1)
	requireRows(t, table, append(rows, "z=2")...)
}

// One job carries out both deletions. The first covers only the first write.
func TestARebuildRepeatsTwoDeletionsOfOneJobEachOnItsOwnInputs(t *testing.T) {
	table, c := newMergedTable(t, newestWins, 0), startCluster().Client
	var deleted []*tampv1.DeleteRowsRequest
	for i, keys := range []string{"ac", "xx"} {
		write(t, table, [][]string{{"a=old", "b=old", "x=old", "z=old"}, {"a=new", "x=new"}}[i]...)
		deleted = append(deleted, &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte(keys[:1]), MaxKey: []byte(keys[1:])}}})
		must(c.DeleteRows(t.Context(), deleted[i]))
	}
	mergeAll(t, table)
	loseEveryOutput(t, table)
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, DryRun: true}))[0]; got.Obstacle == "" {
		t.Errorf("a dry run that names no deletion reports %+v", got)
	}
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, Deleted: deleted}))[0]; !got.Exact {
		t.Fatalf("the rebuild reports %+v", got)
	}
	requireRows(t, table, "a=new", "z=old")
}

// loseMergeOfDamagedImport merges so many imported files, of which the catalog has no checksums, since the store has.
// It then loses the output, and gives the second import another value.
func loseMergeOfDamagedImport(t *testing.T, imports int64) (table string, files []*tampv1.File) {
	table, c := newName(), startCluster().Client
	must(c.CreateTable(t.Context(), &tampv1.TableSpec{Name: table, Format: "parquet", MergeRule: appendOnly, FormatOptions: `{"sort_by":["k"]}`}))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	for k := range imports {
		overwrite(t, fmt.Sprintf("old-%s/%d.parquet", table, k), must(os.ReadFile(localFile(t, reading[int64]{k, "acme", 1}))))
	}
	must(startCluster().Import(t.Context(), tableops.ImportOptions{Folder: &tableops.Folder{Table: table, Prefix: "old-" + table + "/"}}))
	if files = liveFiles(t, table); files[1].Checksum != nil {
		t.Fatalf("the import has noted a checksum: %v", files[1])
	}
	lose(rewriteAll(t, table)[0])
	overwrite(t, files[1].Path, must(os.ReadFile(localFile(t, reading[int64]{1, "acme", 666}))))
	return table, files
}

func TestConsentTakesNoMismatchThatOnlyDamageCanExplain(t *testing.T) {
	table, _ := loseMergeOfDamagedImport(t, 2)
	wantRefusal(t, acceptLoss(t, table), "one must be damaged")
}

// The loss of the third import explains the mismatch.
func TestKnownBugConsentTakesADamagedImportBesideALostOne(t *testing.T) {
	table, files := loseMergeOfDamagedImport(t, 3)
	lose(files[2])
	var wrong error
	if got := acceptLoss(t, table)[0]; got.New.GetRows() == 2 {
		wrong = errors.New("the table has a value that was never written")
	}
	known.Bug(t, wrong)
}

// sender returns a function that commits the same row as a producer's first sequence each time.
func sender(t *testing.T, table string) func() (*tampv1.File, error) {
	return func() (*tampv1.File, error) {
		ingest := must(startCluster().Client.BeginIngest(t.Context(), table))
		defer ingest.Close()
		files := uploadRows(t, ingest, []string{"a=1"})
		_, err := ingest.CommitSequence(t.Context(), "p", 1, &tampv1.Run{Files: files})
		return files[0], err
	}
}

func TestAReplayTakesThePlaceOfAFileThatARebuildFoundLostOrDamaged(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		table := newMergedTable(t, newestWins, 0)
		send := sender(t, table)
		file := must(send())
		data := bytesOf(t, file)
		if lose(file); damaged {
			data[3] ^= 1
			overwrite(t, file.Path, data)
		}
		must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, Contents: damaged}))
		// This one reads no file, so it must not withdraw what the first has found.
		must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))
		if _, err := send(); err != nil {
			t.Fatalf("the table cannot be read, and the replay hears %v", err)
		}
		requireRows(t, table, "a=1")
		if _, err := send(); !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
			t.Errorf("a replay into the mended table hears %v", err)
		}
	}
}

func TestAReplayIsNoDuplicateWhileTheMergeOfItsRowsIsKnownToBeLost(t *testing.T) {
	table := newMergedTable(t, newestWins, 0)
	send := sender(t, table)
	inputs := []*tampv1.File{must(send()), write(t, table, "b=2")}
	merged := rewriteAll(t, table)[0]
	data := bytesOf(t, merged)
	for _, file := range append(inputs, merged) {
		lose(file)
	}
	must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))
	if _, err := send(); !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED) {
		t.Errorf("the table cannot be read, and the replay hears %v", err)
	}
	overwrite(t, merged.Path, data)
	must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))
	if _, err := send(); !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
		t.Errorf("the file is back, and the replay hears %v", err)
	}
}

func TestAReplayOfRemovedRowsIsNoDuplicate(t *testing.T) {
	table := newMergedTable(t, newestWins, 0)
	send := sender(t, table)
	file := must(send())
	lose(file)
	must(startCluster().RemoveFile(t.Context(), tableops.RemoveOptions{Table: table, Path: file.Path}))
	if _, err := send(); !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED) {
		t.Errorf("the replay hears %v", err)
	}
}

func TestARebuildKeepsTheSweepFromTheReplayOfADamagedFile(t *testing.T) {
	table, c := newMergedTable(t, newestWins, 0), startCluster().Client
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(false)}))
	file := write(t, table, "a=1")
	data := bytesOf(t, file)
	data[3] ^= 1
	overwrite(t, file.Path, data)
	options := tableops.RebuildOptions{Table: table, Contents: true}
	if got := must(startCluster().Rebuild(t.Context(), options))[0]; got.New != nil || !must(c.GetTable(t.Context(), table)).DeletingPaused {
		t.Fatalf("the sweep would take a replay, and the rebuild reports %+v", got)
	}
	replay(t, table, "a=1")
	must(startCluster().Rebuild(t.Context(), options))
	requireRows(t, table, "a=1")
}

// The replay lies in the folder of an incarnation between the lost file's and the present one, as after a takeover that left it out.
func TestARebuildFindsAReplayInTheFolderOfAnotherIncarnation(t *testing.T) {
	table := newMergedTable(t, newestWins, 0)
	file := write(t, table, "a=1")
	parts := strings.Split(file.Path, "/")
	parts[1] = "0badcafe"
	overwrite(t, strings.Join(parts, "/"), bytesOf(t, file))
	lose(file)
	requireRebuilt(t, table, 1)
}

func TestRemovingALostFileAsksIfItsInputsAreInPacksOrWerePutBack(t *testing.T) {
	ownCluster(t, wire.ReleaseLevel, hasty())
	putBack, packed := newMergedTable(t, newestWins, 0), newMergedTable(t, newestWins, 0)
	must(startCluster().Client.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: packed, Packs: new(true)}))
	input := write(t, putBack, "a=1")
	data := bytesOf(t, input)
	write(t, packed, "a=1")
	var inPack []*packer.File
	for _, table := range []string{putBack, packed} {
		// Its token is from before the merge. It is not used until the sweep has been paused again.
		early := must(startCluster().Client.BeginIngest(t.Context(), packed))
		defer early.Close()
		inPack = append(inPack, &packer.File{Store: store(), Token: early.GetToken(), Prefix: early.Path(""), Name: "0.sst", Data: data})
		write(t, table, "a=2")
		rewriteAll(t, table)
	}
	collect(t, putBack, packed)
	overwrite(t, input.Path, data)
	if new(packer.Packer).Upload(t.Context(), inPack); !packname.IsPacked(inPack[0].Path) {
		t.Fatalf("the upload gave %+v", inPack[0])
	}
	for _, table := range []string{putBack, packed} {
		file := liveFiles(t, table)[0]
		lose(file)
		if _, err := startCluster().RemoveFile(t.Context(), tableops.RemoveOptions{Table: table, Path: file.Path}); err == nil || !strings.Contains(err.Error(), "may have been merged from those") {
			t.Errorf("the removal from %s gives %v", table, err)
		}
	}
}

// A writer may send the report, so it must carry no other change.
func TestAReportOfLostFilesGoesAlone(t *testing.T) {
	table, c := newMergedTable(t, newestWins, 0), startCluster().Client
	request := &tampv1.AlterTableRequest{Table: table, Id: must(c.GetTable(t.Context(), table)).Id, LostFiles: &tampv1.LostFiles{}}
	must(c.AlterTable(t.Context(), request))
	request.DeletingPaused = new(false)
	if _, err := c.AlterTable(t.Context(), request); err == nil || !strings.Contains(err.Error(), "nothing else") {
		t.Errorf("a report with another change gives %v", err)
	}
}
