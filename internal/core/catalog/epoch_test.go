package catalog

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func recordLives(c *Catalog, lives ...uint64) {
	c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: lives}}}}})
}

// abandonIngest returns a path under a new token, which it closes.
func abandonIngest(c *Catalog) string {
	o := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
	applyOne(c, &wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: o.Lease.Token}}})
	return rules.Prefix(o.Root, TableID(o.TableId), o.Lease.Token) + "file"
}

func TestACopyNeitherReusesNorSweepsItsOriginalsTokens(t *testing.T) {
	original := New(0, 1, nil)
	recordLives(original, 1, 2, 3)
	create := &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "test"}}
	applyOne(original, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: create}})
	shared := abandonIngest(original)
	copied := reloaded(t, original)

	// The original's machines reboot in turn, and the copy's all start without markers.
	recordLives(original, 4, 5, 3)
	recordLives(original, 4, 5, 6)
	recordLives(copied, 7, 8, 9)
	if ours, theirs := original.Reader().Chain().GetEpoch(), copied.Reader().Chain().GetEpoch(); ours != nil || theirs.GetNumber() != 1 {
		t.Fatalf("the original is in epoch %v, and the copy in %v", ours, theirs)
	}
	own := abandonIngest(copied)
	paths := []string{shared, own}
	for range 2 * verdictsPerPage {
		paths = append(paths, abandonIngest(original))
	}
	if slices.Contains(paths[2:], own) {
		t.Errorf("both write %s", own)
	}
	orphans := func(c *Catalog) []string {
		return collect.NewSweep(c.Reader().Sweep([]TableID{c.Reader().Table("t").ID()})).Orphans(paths)
	}
	if got := orphans(reloaded(t, copied)); !slices.Equal(got, []string{own}) {
		t.Errorf("the copy sweeps %v", got)
	}
	if slices.Contains(orphans(original), own) {
		t.Error("the original sweeps the copy's object")
	}
}

func TestANewIncarnationIsNoColdStart(t *testing.T) {
	c := New(0, 1, nil)
	recordLives(c, 1)
	c.applier.reincarnate(&wire.Reincarnate{Incarnation: 2})
	if recordLives(c, 2); c.Reader().Chain().GetEpoch() != nil {
		t.Error("an override counts as a cold start")
	}
}

func TestTwoStartsOfADiskThatWasCopiedJustAfterInitShareNoName(t *testing.T) {
	twins := []*Catalog{newBackedUp().Catalog, newBackedUp().Catalog}
	var paths []string
	for i, c := range twins {
		recordLives(c, uint64(i+1))
		paths = append(paths, abandonIngest(c))
	}
	for i, c := range twins {
		if got := collect.NewSweep(c.Reader().Sweep([]TableID{c.Reader().Table("t").ID()})).Orphans(paths); paths[0] == paths[1] || !slices.Equal(got, paths[i:i+1]) {
			t.Errorf("of %v, twin %d sweeps %v", paths, i, got)
		}
	}
}
