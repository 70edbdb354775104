package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/cli/manifest"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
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

func TestOnlyAllOfAFolderOrAnExportTakesOverAnImportOfOtherFiles(t *testing.T) {
	of := func(folder, whole bool, first, end int) *manifest.Table {
		read, err := manifest.Read(strings.NewReader(manifestOf("t", first, end)), "tamp", false)
		if err != nil {
			t.Fatal(err)
		}
		read[0].Folder, read[0].Whole = folder, whole
		return read[0]
	}
	ofFolder, byHand := nameOfImport(of(true, false, 1, 5)), nameOfImport(of(false, false, 1, 5))
	for what, c := range map[string]struct {
		name           string
		by             *manifest.Table
		edited, covers bool
	}{
		"a folder that has grown":      {ofFolder, of(true, false, 0, 5), false, true},
		"a subfolder":                  {ofFolder, of(true, false, 2, 4), false, false},
		"a folder's edited manifest":   {ofFolder, of(true, false, 2, 9), true, false},
		"a folder after a manifest":    {byHand, of(true, false, 2, 9), false, false},
		"a fresh export":               {byHand, of(false, true, 0, 3), false, true},
		"an edited export":             {byHand, of(false, true, 1, 3), true, false},
		"a manifest after a program's": {"nightly", of(false, false, 1, 5), false, false},
	} {
		taker := &importing{Table: c.by, edited: c.edited, unfinished: &tampv1.Table{ImportName: c.name}}
		if taker.coversUnfinished() != c.covers {
			t.Errorf("%s: it covers the import: %v", what, !c.covers)
		}
	}
}

func TestKnownBugAtLevel1AnOverlappingManifestEndsAnImport(t *testing.T) {
	r := importRig{t, servertest.StartAtLevel(t, wire.BaseLevel, 1, 1, 1, nil)[0].Address}
	r.interrupt(manifestOf("t", 0, 2*importBatchFiles))
	_, err := r.run(manifestOf("t", importBatchFiles-1, importBatchFiles+1), "import", "-")
	var wrong error
	if err == nil {
		wrong = errors.New("two files ended an import that lacked 2,000")
	} else if !strings.Contains(fmt.Sprint(err), "unfinished import") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}
