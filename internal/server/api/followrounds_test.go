package api

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// After a recovery, all followers come to one round with cursors that the replica does not know.
func TestARoundOfManyCursorsTakesManyVisits(t *testing.T) {
	const tables, readers = 100, 2000
	c, entry := catalog.New(0, 1, nil), &wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_PromiseDelay{PromiseDelay: true}}}}
	for i := range tables {
		create := &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: fmt.Sprint("t", i), Format: "f"}}
		entry.Commands = append(entry.Commands, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: create}})
	}
	c.Apply(entry)
	r := &round{pages: map[tablesQuery]*tablesPage{}}
	for i := range uint64(readers) {
		r.pages[tablesQuery{since: catalog.Progress{Era: i}}] = nil
	}
	visits := uint64(0)
	for left := slices.Collect(maps.Keys(r.pages)); len(left) > 0; {
		visits++
		c.SetApplied(visits)
		var err error
		if left, err = r.fill(c.Reader(), left); err != nil {
			t.Fatal(err)
		}
	}
	if visits < tables*readers/roundWorkPerVisit || r.progress.Index != 1 {
		t.Errorf("it took %d visits, and its cursor is that of visit %d", visits, r.progress.Index)
	}
	for q, page := range r.pages {
		if len(page.changes) != tables {
			t.Fatalf("the reader at %v has %d tables", q.since, len(page.changes))
		}
	}
}
