package compat

import (
	"path/filepath"
	"testing"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A replacement goes through if the versions that it read are the cluster's. The first release kept none.
func TestAListingOfAFirstReleaseBackupGuardsNoReplacement(t *testing.T) {
	vault, err := backup.Open(&tampv1.Settings{Store: oldStore(t, filepath.Join("testdata", "v1"))})
	must(t, err)
	defer vault.Close()
	list, err := vault.List(t.Context())
	must(t, err)
	runs := 0
	for shard := range list[0].Shards {
		upgraded, err := vault.Load(t.Context(), list[0], shard)
		must(t, err)
		for table := range upgraded.Reader().TablesAfter(0) {
			if table.Dropped() {
				continue
			}
			inCluster := map[uint64]bool{}
			listing.Runs(table.Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
				inCluster[run.GetWritten()] = true
				return true
			})
			past, err := vault.LoadTable(t.Context(), list[0], table.Spec().GetName())
			must(t, err)
			listing.Runs(past.Image, &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
				if runs++; inCluster[run.GetWritten()] {
					t.Errorf("the backup and the cluster agree on %v", run)
				}
				return true
			})
		}
	}
	if runs == 0 {
		t.Error("the backup has no runs")
	}
}
