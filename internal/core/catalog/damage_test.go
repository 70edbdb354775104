package catalog

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func withOneTable() (*Catalog, *Table) {
	c := New(0, 1, nil)
	applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	return c, c.Table("t")
}

func panicOf(f func()) (cause any) {
	defer func() { cause = recover() }()
	f()
	return nil
}

func TestAKeptRunWithAFlippedBitIsNeverReleasedSweptOrSaved(t *testing.T) {
	damages := map[string]func(*keptRuns){
		"its name":   func(k *keptRuns) { k.record = strings.Replace(k.record, "file-1", "file-3", 1) },
		"its backup": func(k *keptRuns) { k.last ^= 1 },
	}
	uses := map[string]func(*Catalog, *Table){
		"released": func(c *Catalog, t *Table) { c.releaseOf(t, 1) },
		"swept":    func(_ *Catalog, t *Table) { _ = slices.Collect(t.Known) },
		"saved":    func(c *Catalog, _ *Table) { _, _ = c.Freeze().WriteTo(io.Discard) },
	}
	for where, damage := range damages {
		for how, use := range uses {
			c, table := withOneTable()
			c.addKept(table, keptRuns{first: 1, last: 1}, runstore.AppendPartial(runstore.AppendSuccessor(nil, Successor{}), Place{}, []File{{Name: "file-1"}}))
			damage(&table.kept[0])
			if got := panicOf(func() { use(c, table) }); got != intact.Complaint("a table's records of files that backups keep") {
				t.Errorf("with a flip in %s, being %s ended with %v", where, how, got)
			}
		}
	}
}
