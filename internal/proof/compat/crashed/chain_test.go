package crashed

import (
	"reflect"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Every disk is lost before the upgrade, so this release has only what the earlier one put in the store.
func TestEachReleasesChainRestores(t *testing.T) {
	t.Parallel()
	for _, name := range withTheChain {
		for _, from := range []string{"latest", "plain"} {
			t.Run(name+"/"+from, func(t *testing.T) {
				r := open(t, name)
				want, source := r.Backups[from].Tables, r.Backups[from].ID
				if from == "latest" { // The last writes had not reached the store, and none of them was to these tables.
					want, source = map[string]contents{"exported": r.Tables["exported"]}, from
					for _, table := range []string{"copy", "packed"} {
						if had, ok := r.Tables[table]; ok {
							want[table] = had
						}
					}
				}
				r.start("empty")
				r.tamp("init", strings.Join(r.Addresses, ","), "--restore", source, "--store-endpoint", r.Endpoint, "--accept-data-loss", "--old-credentials", "keep")
				r.wantTables(want)
				r.wantCredentials()
				// None of these histories is above level 5, so the sixth release can still have the cluster back.
				r.awaitShards("a level", func(s *tampv1.ShardStatus) bool {
					if s.GetLevel() > wire.Level5 {
						t.Fatalf("the restore has raised shard %d to level %d", s.GetShard(), s.GetLevel())
					}
					return s.GetLevel() == wire.Level5
				})
				r.finishUpgrade()
				must(t, r.put("unsure"))
				r.tamp("backup", "create")
				r.wantTables(want)
				for _, b := range r.Backups {
					r.wantTables(b.Tables, "--backup", b.ID)
				}
			})
		}
	}
}

// The deletion was requested at level 4 or 5, and a worker of this release carries it out after the upgrade.
func TestAnEarlierReleasesOpenDeletionEnds(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"fifth", "sixth"} {
		t.Run(name, func(t *testing.T) {
			r := open(t, name)
			r.upgradeBesideAWorker()
			r.tamp("resume", "copy", "--merging")
			// The copy has three rows from each of the steps 1 to 8, and one of each step's has the step as its value.
			if before := len(r.Tables["copy"].Rows); before != 24 {
				t.Fatalf("the copy had %d rows", before)
			}
			r.await("the rows above 6 to go", func() bool { return len(r.contents("copy").Rows) == 22 })
		})
	}
}

// The producer "log" had committed the offsets 0 to 40, ten at a time, and its last commit is still in a pack.
func TestAnEarlierReleasesPacksMergeAndItsOffsetsGoOn(t *testing.T) {
	r := open(t, "sixth")
	r.upgradeBesideAWorker()
	if err := r.put("packed", "--producer", "log", "--from", "30", "--to", "40"); err == nil || !strings.Contains(err.Error(), "was committed with 3 rows") {
		t.Errorf("other rows for the last offsets gave %v", err)
	}
	if err := r.put("packed", "--producer", "log", "--from", "50", "--to", "60"); err == nil {
		t.Error("a commit could leave a gap after the stored offset")
	}
	r.tamp("resume", "packed", "--merging")
	r.tamp("table", "merge", "packed")
	r.await("each cell to have one file", func() bool { return len(r.contents("packed").paths()) == 3 })
	if got, want := r.contents("packed").Rows, r.Tables["packed"].Rows; len(want) != 12 || !reflect.DeepEqual(got, want) {
		t.Errorf("the table has\n%v\nand had\n%v", got, want)
	}
	must(t, r.put("packed", "--producer", "log", "--from", "40", "--to", "50"))
}

func (r *rig) upgradeBesideAWorker() {
	r.startOriginals()
	r.awaitChain()
	r.finishUpgrade()
	_, err := r.children.Spawn("worker", "worker", "--cluster", strings.Join(r.Addresses, ","))
	must(r.t, err)
}
