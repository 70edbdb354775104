package catalog

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func importOfPath(path string) *tampv1.ImportRequest {
	return &tampv1.ImportRequest{Table: "t", Id: rules.MaxShards, Borrowed: new(false), Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}}}}
}

// A merged file of another cluster's may have the rows of a path that this one has never seen.
func TestACopyOfAMergedTableDoesNotImportItsSourcesFolderAgain(t *testing.T) {
	c := newBackedUp()
	c.state.cluster.Level = wire.Level4
	c.do(&wire.Command{Op: &wire.Command_Import{Import: importOfPath("other/a7682351/64/1-0.sst")}})
	clone, err := c.Offline().Clone(&tampv1.Genesis{Level: wire.Level4, Shards: 1, Settings: &tampv1.Settings{Root: "clone"}, ClonedFrom: &tampv1.Parent{Root: "tamp"}})
	if err != nil {
		t.Fatal(err)
	}
	for _, copied := range []*Catalog{reloaded(t, c.Catalog), clone} {
		if got := copied.Reader().JudgeImport(importOfPath("old/1.sst")); !strings.Contains(got.GetRefusal().GetReason(), "another cluster") {
			t.Errorf("the folder's import gives %v", got)
		}
		if refusal := copied.Reader().JudgeImport(importOfPath("other/a7682351/64/2-0.sst")).GetRefusal(); refusal != nil {
			t.Errorf("a fresh export gives %v", refusal)
		}
	}
}
