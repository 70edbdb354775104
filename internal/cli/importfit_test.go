package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// interrupt imports the first batch of a manifest for table "t".
func (r importRig) interrupt(text string) {
	r.Helper()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	_ = Run(ctx, []string{"import", "-", "--cluster", r.address}, strings.NewReader(text), io.Discard, interrupter{cancel})
	r.expect("unfinished", "", "files", "t")
}

func TestAManifestThatOverlapsAnInterruptedOneDoesNotEndIt(t *testing.T) {
	const batch = importBatchFiles
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	text := manifestOf("t", 0, 2*batch)
	r.interrupt(text)
	for _, other := range []string{
		manifestOf("t", batch-1, batch+1),
		manifestOf("t", 0, batch),
		manifestOf("t", 0, 2*batch-1),
		manifestOf("t", 0, batch+1) + manifestOf("t", batch+2, 3*batch),
	} {
		r.expect("an unfinished import of another manifest", other, "import", "-")
		r.expect("unfinished", "", "files", "t")
	}
	mended := strings.Replace(text, `"old/3000","bytes":"1"`, `"old/3000","bytes":"2"`, 1)
	r.expect("Imported 2,000 files", mended, "import", "-")
}

func TestAnExportEndsAnInterruptedImportOnlyIfItHasAllOfIt(t *testing.T) {
	const batch = importBatchFiles
	// Each span is of the numbers of the runs, from its first to before its end.
	export := func(spans ...[2]int) string {
		var text strings.Builder
		w := manifest.NewWriter(&text)
		_ = w.Table(&tampv1.Table{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}, nil) // Finish returns the first error.
		for _, span := range spans {
			for n := span[0]; n < span[1]; n++ {
				_ = w.Run("t", &tampv1.Run{Files: []*tampv1.File{{Path: fmt.Sprint("old/", n), Bytes: 1, Rows: 1}}})
			}
		}
		if err := w.Finish(); err != nil {
			t.Fatal(err)
		}
		return text.String()
	}
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	r.interrupt(export([2]int{0, 2 * batch}))
	smaller, beforeAMerge := export([2]int{0, batch + 1}), export([2]int{0, batch}, [2]int{2 * batch, 4 * batch})
	for _, other := range []string{smaller, beforeAMerge} {
		r.expect("an unfinished import of another manifest", other, "import", "-")
		r.expect("unfinished", "", "files", "t")
	}
	// The way out that the refusal names needs only the export at hand.
	r.expect("Dropped 1 table", beforeAMerge, "import", "--undo", "-")
	r.interrupt(beforeAMerge)
	r.expect("Imported 4,001 files", export([2]int{0, batch}, [2]int{2 * batch, 4*batch + 1}), "import", "-")
}

func TestNoManifestEndsAnImportThatBeganAtLevel1(t *testing.T) {
	sequence := func(last int) string {
		return fmt.Sprintf(`{"table":"t","sequence":{"producer":"p","last":"%d"}}`, last)
	}
	for _, earlierRuns := range []int{0, 2} {
		r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
		r.expect("Imported", manifestOf("t", 0, earlierRuns), "import", "-")
		c, err := client.New(client.Config{Addresses: []string{r.address}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		table, err := c.GetTable(t.Context(), "t")
		if err == nil {
			_, err = c.Import(t.Context(), &tampv1.ImportRequest{Table: "t", Id: table.GetId(), Name: catalog.UnknownImport, More: true, Sequences: []*tampv1.Sequence{{Producer: "p", Last: 3}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, other := range []string{manifestOf("t", 0, 2), manifestOf("t", 0, 2) + sequence(2), manifestOf("t", 0, 3) + sequence(3)} {
			r.expect("that an earlier release began", other, "import", "-")
			r.expect("unfinished", "", "files", "t")
		}
		r.expect("", manifestOf("t", 0, 0), "import", "-")
		r.expect("Imported", manifestOf("t", 0, 3)+sequence(3), "import", "-")
		r.expect("old/2", "", "files", "t")
	}
}

func TestOnlyAllOfAFolderOrAnExportTakesOverAnImportOfOtherFiles(t *testing.T) {
	of := func(folder, whole bool, first, end int) *manifest.Table {
		read, err := manifest.Read(strings.NewReader(manifestOf("t", first, end)), "tamp", false)
		if err != nil {
			t.Fatal(err)
		}
		read[0].Folder, read[0].Whole = folder, whole
		return read[0]
	}
	ofFolder, byHand := of(true, false, 1, 5).ImportName(), of(false, false, 1, 5).ImportName()
	for what, c := range map[string]struct {
		name           string
		by             *manifest.Table
		edited, covers bool
	}{
		"a folder that has grown":      {ofFolder, of(true, false, 0, 5), false, true},
		"a subfolder":                  {ofFolder, of(true, false, 2, 4), false, false},
		"a folder's edited manifest":   {ofFolder, of(true, false, 2, 9), true, false},
		"a folder after a manifest":    {byHand, of(true, false, 2, 9), false, false},
		"an export of other files":     {byHand, of(false, true, 0, 3), false, false},
		"an export that has grown":     {byHand, of(false, true, 1, 6), false, true},
		"an edited export":             {byHand, of(false, true, 1, 3), true, false},
		"a manifest after a program's": {"nightly", of(false, false, 1, 5), false, false},
	} {
		if c.by.Covers(c.name, c.edited) != c.covers {
			t.Errorf("%s: it covers the import: %v", what, !c.covers)
		}
	}
}

func TestAnOverlappingManifestEndsNoImport(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	r.interrupt(manifestOf("t", 0, 2*importBatchFiles))
	r.expect("an unfinished import of another manifest", manifestOf("t", importBatchFiles-1, importBatchFiles+1), "import", "-")
	r.expect("unfinished", "", "files", "t")
}
