package cli

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// An import sends so many files in one request.
const importBatchFiles = 2000

var lineCheck = regexp.MustCompile(`,"check":"[0-9a-f]{8}"`)

type importRig struct {
	*testing.T
	address string
}

func (r importRig) run(stdin string, args ...string) (string, error) {
	var out strings.Builder
	err := Run(r.Context(), append(args, "--cluster", r.address), strings.NewReader(stdin), &out, io.Discard)
	return lineCheck.ReplaceAllString(out.String(), ""), err
}

// expect takes a failure's message as the output.
func (r importRig) expect(want, stdin string, args ...string) {
	r.Helper()
	if out, err := r.run(stdin, args...); !strings.Contains(fmt.Sprint(out, err), want) {
		r.Fatalf("%v gives %q and %v, want %q", args, out, err, want)
	}
}

func manifestOf(table string, first, end int) string {
	text := fmt.Appendf(nil, `{"spec":{"name":%q,"format":"f"}}`+"\n", table)
	for n := first; n < end; n++ {
		text = fmt.Appendf(text, `{"table":%q,"files":[{"path":"old/%d","bytes":"1","rows":"1","min_key_text":"a","max_key_text":"b"}]}`+"\n", table, n)
	}
	return string(text)
}

// Each node has one shard, so most calls are relayed.
func TestAPathIsImportedOnceAcrossShardsAndDrops(t *testing.T) {
	nodes := servertest.Start(t, 3, 3, 1, nil)
	const tables = 8
	for i := range tables {
		r, name := importRig{t, nodes[i%len(nodes)].Address}, fmt.Sprint("t", i)
		r.expect("Would import 1 file", manifestOf(name, i, i+1), "import", "--dry-run", "-")
		r.expect("there is no table", "", "table", "show", name)
		r.expect("Imported 1 file", manifestOf(name, i, i+1), "import", "-")
		r.expect("Imported 0 files", manifestOf(name, i, i+1), "import", "-")
	}
	for i := range tables {
		r, name := importRig{t, nodes[i%len(nodes)].Address}, fmt.Sprint("t", i)
		r.expect("dropped", "", "table", "drop", "--yes", name)
		for other := range tables {
			r.expect("was already imported", manifestOf(name, other, other+1), "import", "-")
		}
		r.expect("there is no table", "", "table", "show", name)
	}
}

func TestAnImportThatNothingHasUsedCanBeUndone(t *testing.T) {
	nodes := servertest.Start(t, 3, 3, 1, nil)
	// The same paths go from table to table, and so from shard to shard.
	for i := range 8 {
		r := importRig{t, nodes[i%len(nodes)].Address}
		text := manifestOf(fmt.Sprint("t", i/2), 0, 2)
		text = strings.ReplaceAll(text, `"rows":"1"`, fmt.Sprintf(`"rows":%d`, i+1))
		r.expect("Imported 2 files", text, "import", "-")
		r.expect("would drop 1 table", text, "import", "-", "--undo", "--dry-run")
		r.expect("the manifest names only 1", manifestOf(fmt.Sprint("t", i/2), 0, 1), "import", "-", "--undo")
		r.expect("was already imported", manifestOf("other", 0, 1), "import", "-")
		r.expect("Dropped 1 table", text, "import", "-", "--undo")
		r.expect("Dropped 1 table", text, "import", "-", "--undo")
		r.expect("there is no table", "", "table", "show", fmt.Sprint("t", i/2))
	}
	r := importRig{t, nodes[0].Address}
	both := manifestOf("unused", 0, 2) + manifestOf("used", 2, 4)
	r.expect("Imported 4 files", both, "import", "-")
	r.expect("Removed", "", "table", "remove-file", "used", "old/2", "--yes")
	r.expect(`nothing was changed: `, both, "import", "-", "--undo")
	r.expect("merged or removed", both, "import", "-", "--undo")
	r.expect("old/1", "", "files", "unused")
}

// interrupter cancels a command when it first reports imported files.
type interrupter struct{ cancel func() }

func (i interrupter) Write(p []byte) (int, error) {
	if strings.Contains(string(p), "imported") {
		i.cancel()
	}
	return len(p), nil
}

func TestAnInterruptedImportGoesOnWhereItStopped(t *testing.T) {
	const files = 3 * importBatchFiles
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	text := manifestOf("t", 0, files)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := Run(ctx, []string{"import", "-", "--cluster", r.address}, strings.NewReader(text), io.Discard, interrupter{cancel})
	if err == nil || !strings.Contains(err.Error(), "Run the same command again") {
		t.Fatalf("the interrupted import gives %v", err)
	}
	r.expect("unfinished", "", "table", "show", "t")
	r.expect("unfinished", "", "export", "--unpaused")
	r.expect("unfinished", "", "files", "t")
	r.expect("line 2: the run is new, but the newer one on line 4", manifestOf("t", -1, 0)+text, "import", "-")
	r.expect("Imported 4,000 files into 1 table; 2,000 had been", text, "import", "-")
	_, runs, _ := strings.Cut(text, "\n")
	r.expect(runs+`{"end":true}`, "", "export", "--unpaused")
}

func TestSequencesAndRetentionOutliveAnExport(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	sequence := func(last int) string {
		return fmt.Sprintf(`{"table":"t","sequence":{"producer":"p","last":"%d"}}`+"\n", last)
	}
	retention := func(table string, cutoff int64) string {
		return fmt.Sprintf(`{"spec":{"name":%[1]q,"format":"f"}}`+"\n"+`{"table":%[1]q,"retention":{"seconds":"31536000","cutoff":"%d"}}`+"\n", table, cutoff)
	}
	recent := retention("kept", time.Now().Unix()-31536000)
	text := manifestOf("t", 0, 3) + sequence(7) + recent + retention("old", 5)
	r.expect(`Table "old" had a retention of 365d, which is off`, text, "import", "-")
	r.expect("Imported 0 files", text, "import", "-")
	r.expect(sequence(7), "", "export", "--unpaused")
	r.expect(strings.Split(recent, "\n")[1], "", "export", "kept", "--unpaused")
	r.expect("Imported 0 files", sequence(8), "import", "-")
	c := servertest.Dial(t, r.address)
	lease, err := c.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"})
	if err == nil {
		_, err = c.Commit(t.Context(), &tampv1.CommitRequest{Token: lease.Token, Producer: "p", Sequence: 9})
	}
	if err != nil {
		t.Fatal(err)
	}
	r.expect(`has producer "p" at 9, not 10`, sequence(10), "import", "-")
	r.expect("line 1: a sequence needs", sequence(0), "import", "-")
}

var thisSecond = time.Now().Unix()

// exportOf is an export of table t, whose cluster gave each file this many rows.
func exportOf(retention *tampv1.Retention, rowsByToken ...uint64) string {
	var text strings.Builder
	w := manifest.NewWriter(&text)
	_ = w.Table(&tampv1.Table{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}, Retention: retention}, nil)
	for token, rows := range rowsByToken {
		if rows > 0 {
			file := &tampv1.File{Path: fmt.Sprintf("other/0000abcd/64/%d-0", token), Bytes: 1, Rows: rows, MinKey: []byte("a"), MaxKey: []byte("b")}
			_ = w.Run("t", &tampv1.Run{Window: thisSecond, Files: []*tampv1.File{file}})
		}
	}
	_ = w.Finish()
	return text.String()
}

func TestAFreshExportAddsNoRunBesideThoseThatItWasMergedFrom(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	r.expect("Imported 2 files", exportOf(nil, 1, 1), "import", "-")
	r.expect("Imported 1 file", exportOf(nil, 1, 1, 5), "import", "-")
	r.expect("would then count twice", exportOf(nil, 0, 0, 5, 2), "import", "-")
	r.expect("3 files", "", "table", "show", "t")
	r.expect("or come back", exportOf(nil, 1, 1), "import", "-")
	r.expect("Imported 0 files", exportOf(nil, 1, 1, 5), "import", "-")
}

func TestAFreshExportDropsNoRowsThatEitherClusterWouldKeep(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	days := func(n uint64) *tampv1.Retention {
		return &tampv1.Retention{Seconds: n * 86400, Cutoff: time.Now().Unix() - int64(n*86400)}
	}
	r.expect("Imported 1 file", exportOf(days(1), 1), "import", "-")
	r.expect("drops windows after 1d, and the manifest keeps them for 30d", exportOf(days(30), 1), "import", "-")
	r.expect("the manifest keeps them for ever", exportOf(nil, 1), "import", "-")
	longWindows, paused := days(1), days(1)
	longWindows.WindowSeconds, paused.Paused = 86400, true
	r.expect("the manifest keeps them for 2d", exportOf(longWindows, 1), "import", "-")
	r.expect("the manifest keeps them for ever", exportOf(paused, 1), "import", "-")
	// The cluster's own moves of the cutoff may get in the way.
	_, _ = r.run("", "table", "retain", "t", "off")
	r.expect("off", "", "table", "retain", "t", "off")
	r.expect("had a retention of 1d, which is off here", exportOf(days(1), 1, 1), "import", "-")
}

func TestRemovingAFileOfATableWithAVersionColumnMindsLaterFiles(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	r.expect("", "", "table", "create", "t", "--format", "parquet", "--newest-wins", "--version-column", "v", "--format-options", `{"sort_by":["k"]}`)
	_, runs, _ := strings.Cut(manifestOf("t", 0, 2), "\n")
	r.expect("Imported 2 files", runs, "import", "-")
	r.expect("lower versions would show again", "", "table", "remove-file", "t", "old/0", "--yes")
	r.expect("Removed", "", "table", "remove-file", "t", "old/0", "--yes", "--force")
}

func TestAnotherManifestDoesNotEndAnInterruptedImport(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	earlier := manifestOf("t", -2, 0)
	r.expect("Imported 2 files", earlier, "import", "-")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	text := manifestOf("t", 0, 3*importBatchFiles)
	_ = Run(ctx, []string{"import", "-", "--cluster", r.address}, strings.NewReader(text), io.Discard, interrupter{cancel})
	next := manifestOf("t", 10_000, 10_002)
	for _, other := range []string{next, earlier} {
		r.expect("an unfinished import of another manifest", other, "import", "-")
		r.expect("unfinished", "", "files", "t")
	}
	r.expect("Imported 0 files", manifestOf("t", 0, 0), "import", "-")
	r.expect("Imported 2 files", next, "import", "-")
}

func TestAManifestWithOtherTablesRunsGivesUpNoImport(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_ = Run(ctx, []string{"import", "-", "--cluster", r.address}, strings.NewReader(manifestOf("t", 0, 3*importBatchFiles)), io.Discard, interrupter{cancel})
	r.expect("an unfinished import of another manifest", manifestOf("t", 0, 0)+manifestOf("u", -2, 0), "import", "-")
	r.expect("unfinished", "", "files", "t")
	r.expect(`Gave up on the rest of the unfinished import into "t"`, manifestOf("t", 0, 0), "import", "-")
}

func TestAnotherManifestEndsNoImportOfWhichOnlyTheSequencesCame(t *testing.T) {
	node := servertest.Start(t, 1, 1, 1, nil)[0]
	r := importRig{t, node.Address}
	table, err := node.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}})
	if err != nil {
		t.Fatal(err)
	}
	var right strings.Builder
	w := manifest.NewWriter(&right)
	_ = w.Table(table, []*tampv1.Sequence{{Producer: "p", Last: 3}})
	_ = w.Run("t", &tampv1.Run{Files: []*tampv1.File{{Path: "old/1", Bytes: 1, Rows: 1}}})
	_ = w.Finish()
	read, err := manifest.Read(strings.NewReader(right.String()), "tamp", false)
	if err == nil {
		_, err = node.Import(t.Context(), &tampv1.ImportRequest{Table: "t", Id: table.GetId(), Name: read[0].ImportName(), More: true, Sequences: read[0].Sequences})
	}
	if err != nil {
		t.Fatal(err)
	}
	r.expect("an unfinished import of another manifest", manifestOf("t", 0, 1), "import", "-")
	r.expect("Imported 1 file", right.String(), "import", "-")
}

func TestARunThatAnExportLacksDoesNotStandInForOneThatTheTableLacks(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	r.expect("Imported 2 files", exportOf(nil, 1, 1), "import", "-")
	r.expect("Removed", "", "table", "remove-file", "t", "other/0000abcd/64/0-0", "--yes", "--force")
	r.expect("does not name", exportOf(nil, 1, 0, 5), "import", "-")
	r.expect("Removed", "", "table", "remove-file", "t", "other/0000abcd/64/1-0", "--yes", "--force")
	r.expect("Imported 1 file", exportOf(nil, 0, 0, 5), "import", "-")
}

func TestTheUndoThatARefusedExportAdvisesWorks(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	r.expect("Imported 3 files", exportOf(nil, 1, 1, 1), "import", "-")
	merged := exportOf(nil, 0, 0, 0, 3)
	_, err := r.run(merged, "import", "-")
	advice := regexp.MustCompile(`"tamp (.*)" on a manifest with only the line (.*)`).FindStringSubmatch(fmt.Sprint(err))
	if advice == nil {
		t.Fatalf("no command in %v", err)
	}
	r.expect("Dropped 1 table", advice[2], append(strings.Fields(advice[1]), "-")...)
	r.expect("Imported 1 file", merged, "import", "-")
}

func TestARepeatOfAnEarlierManifestEndsNoImportOfWhichOnlyTheSequencesCame(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	earlier := manifestOf("t", -2, 0)
	r.expect("Imported 2 files", earlier, "import", "-")
	c, err := client.New(client.Config{Addresses: []string{r.address}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const sequence = `{"table":"t","sequence":{"producer":"p","last":"3"}}`
	later, err := manifest.Read(strings.NewReader(manifestOf("t", -2, 1)+sequence), "tamp", false)
	if err != nil {
		t.Fatal(err)
	}
	table, err := c.GetTable(t.Context(), "t")
	if err == nil {
		_, err = c.Import(t.Context(), &tampv1.ImportRequest{Table: "t", Id: table.GetId(), Name: later[0].ImportName(), More: true, Sequences: []*tampv1.Sequence{{Producer: "p", Last: 3}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, other := range []string{earlier, earlier + sequence, manifestOf("t", -2, 1)} {
		r.expect("an unfinished import of another manifest", other, "import", "-")
		r.expect("unfinished", "", "files", "t")
	}
	r.expect("Imported 1 file", manifestOf("t", -2, 1)+sequence, "import", "-")
}

func TestAnInterruptedImportCanBeUndoneOrFinishedByALongerManifest(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	text := manifestOf("t", 0, 2*importBatchFiles)
	interrupt := func() {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_ = Run(ctx, []string{"import", "-", "--cluster", r.address}, strings.NewReader(text), io.Discard, interrupter{cancel})
		r.expect("unfinished", "", "files", "t")
	}
	interrupt()
	r.expect("Dropped 1 table", text, "import", "--undo", "-")
	interrupt()
	r.expect("Imported 4,000 files into 1 table; 2,000 had been", manifestOf("t", 0, 3*importBatchFiles), "import", "-")
	r.expect("Imported 0 files", text, "import", "-")
}

func TestABackupsManifestCanBeRepeatedOnceItsRetentionIsResumed(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	ofBackup := func(seconds uint64, runs int) string {
		var text strings.Builder
		w := manifest.NewWriter(&text)
		retention := &tampv1.Retention{Seconds: seconds, Cutoff: time.Now().Unix() - int64(seconds)}
		_ = w.TableOfBackup(&tampv1.Table{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}, Retention: retention}, nil)
		for i := range runs {
			_ = w.Run("t", &tampv1.Run{Window: 1 << 31, Files: []*tampv1.File{{Path: fmt.Sprint("old/", i), Bytes: 1, Rows: 1}}})
		}
		_ = w.Finish()
		return text.String()
	}
	r.expect("tamp resume --retention", ofBackup(86400, 1), "import", "-")
	r.expect("", "", "resume", "t", "--retention")
	r.expect("Imported 0 files", ofBackup(86400, 1), "import", "-")
	r.expect("the manifest keeps them for 2d", ofBackup(2*86400, 1), "import", "-")
	r.expect("the manifest keeps them for ever", ofBackup(86400, 2), "import", "-")
}

// endAfterMakingTable runs an import of "old/0" that makes its table and adds nothing.
func (r importRig) endAfterMakingTable(text string) *client.Client {
	r.Helper()
	c, err := client.New(client.Config{Addresses: []string{r.address}})
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = c.Close() })
	// Its first run is refused, since another table takes the path once that has been checked.
	takePath := func(tableops.Step, int, int) { _, _ = r.run(manifestOf("other", 0, 1), "import", "-") }
	if _, err := (tableops.Cluster{Client: c}).Import(r.Context(), tableops.ImportOptions{Manifest: strings.NewReader(text), Progress: takePath}); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_EXISTS) {
		r.Fatalf("the import gives %v", err)
	}
	return c
}

func TestAnImportThatEndsJustAfterItMadeItsTableLeavesThatClosed(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	text := manifestOf("t", 0, 1)
	c := r.endAfterMakingTable(text)
	r.expect("unfinished", "", "files", "t")
	if _, err := c.BeginIngest(t.Context(), "t"); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
		t.Errorf("a write gives %v", err)
	}
	r.expect("an unfinished import of another manifest", manifestOf("t", 5, 6), "import", "-")
	r.expect("", manifestOf("other", 0, 1), "import", "--undo", "-")
	r.expect("Imported 1 file", text, "import", "-")
	r.expect("old/0", "", "files", "t")
}
