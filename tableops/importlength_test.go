package tableops_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestAnExportsRetentionGoesOnAfterOneThatGaveOnlyALength(t *testing.T) {
	ctx, from := t.Context(), startCluster()
	to := tableops.Cluster{Client: must(client.New(client.Config{Addresses: []string{servertest.Start(t, 1, 1, 1, nil)[0].Address}})), Timeout: time.Minute}
	defer to.Client.Close()
	for _, altered := range []bool{false, true} {
		table, _ := weeklyTable(t)
		retention := must(from.Client.GetTable(ctx, table)).Retention
		putBack(table, table)
		move := func() {
			var lines strings.Builder
			must(from.Export(ctx, &lines, tableops.ExportOptions{Tables: []string{table}, Unpaused: true}))
			must(to.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(strings.ReplaceAll(lines.String(), `"tamp/`, `"other/tamp/`)), Edited: true}))
		}
		move()
		move()
		if altered {
			setRetention(t, to.Client, table, &tampv1.Retention{WindowSeconds: retention.WindowSeconds})
		}
		setRetention(t, from.Client, table, retention)
		move()
		if has := must(to.Client.GetTable(ctx, table)).Retention; (has == nil) != altered {
			t.Errorf("with altered=%v, the importer's retention is %v", altered, has)
		}
	}
}

func setRetention(t *testing.T, c *client.Client, name string, retention *tampv1.Retention) {
	table := must(c.GetTable(t.Context(), name))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: name, Id: table.Id, Revision: table.Revision, Retention: retention}))
}

func TestKnownBugTurningRetentionOffForgetsTheLengthOfWindows(t *testing.T) {
	c := startCluster().Client
	table, inside := weeklyTable(t)
	setRetention(t, c, table, &tampv1.Retention{})
	var wrong error
	if listing, err := c.List(t.Context(), &tampv1.ListFilesRequest{Table: table, MinWindow: &inside}); err == nil && len(listing.Runs) == 0 {
		wrong = errors.New("a range that starts inside the week is answered with no runs")
	} else if err != nil && !strings.Contains(err.Error(), "is inside the window") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}
