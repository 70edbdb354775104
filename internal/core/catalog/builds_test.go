package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARunNamesItsBuildAcrossASnapshot(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 6)
	for _, c := range []*Catalog{c, reloaded(t, c)} {
		var builds []string
		listing.Runs(c.Reader().Table("t").Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
			builds = append(builds, run.GetBuild())
			return true
		})
		// The last two are ingested runs.
		if want := []string{"", "v1", "v2", "", "v1", "", ""}; !slices.Equal(builds, want) {
			t.Fatalf("got %q, want %q", builds, want)
		}
	}
}

func TestBuildsPastTheLimitGoUnnamed(t *testing.T) {
	var l buildList
	for i := range maxBuilds {
		l.number(fmt.Sprint(i))
	}
	if l.number("one more") != table.NoBuild || l.number("7") != 8 {
		t.Fatal("a full list must keep its numbers, and give no more")
	}
}

func TestAGrantPlannedBeforeABlockIsRefusedAfterIt(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 1)
	applyOne(c, &wire.Command{Op: &wire.Command_CancelJob{CancelJob: &tampv1.CancelJobRequest{Table: "t", Job: 1}}})
	for _, step := range []struct {
		blocked []string
		granted bool
	}{{[]string{"bad"}, false}, {[]string{"worse", "bad"}, false}, {nil, true}} {
		change := &tampv1.Settings{Blocked: &tampv1.BuildList{Builds: step.blocked}}
		applyOne(c, &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: change}}})
		c = reloaded(t, c)
		grant := &wire.Grant{Table: uint64(c.Reader().Table("t").ID()), Positions: []uint64{1, 2}, Call: 9, Build: "bad"}
		o := c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Grant{Grant: grant}}}})[0]
		if (o.GetLease() != nil) != step.granted {
			t.Fatalf("with %q blocked: %v", step.blocked, o)
		}
	}
}
