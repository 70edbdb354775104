package crashed

import (
	"strings"
	"testing"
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
					if copied, ok := r.Tables["copy"]; ok {
						want["copy"] = copied
					}
				}
				r.start("empty")
				r.tamp("init", strings.Join(r.Addresses, ","), "--restore", source, "--store-endpoint", r.Endpoint, "--accept-data-loss", "--old-credentials", "keep")
				r.wantTables(want)
				r.wantCredentials()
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

// The deletion was requested at level 4, and a worker of this release carries it out after the upgrade.
func TestAnEarlierReleasesOpenDeletionEnds(t *testing.T) {
	r := open(t, "fifth")
	r.startOriginals()
	r.awaitChain()
	r.finishUpgrade()
	_, err := r.children.Spawn("worker", "worker", "--cluster", strings.Join(r.Addresses, ","))
	must(t, err)
	r.tamp("resume", "copy", "--merging")
	// The copy has three rows from each of the steps 1 to 8, and one of each step's has the step as its value.
	if before := len(r.Tables["copy"].Rows); before != 24 {
		t.Fatalf("the copy had %d rows", before)
	}
	r.await("the rows above 6 to go", func() bool { return len(r.contents("copy").Rows) == 22 })
}
