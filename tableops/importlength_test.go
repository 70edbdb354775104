package tableops_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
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

func TestTurningRetentionOffKeepsTheLengthOfWindows(t *testing.T) {
	c := startCluster().Client
	table, inside := weeklyTable(t)
	for _, length := range []uint64{0, 0, 1} {
		setRetention(t, c, table, &tampv1.Retention{WindowSeconds: length})
		_, err := c.List(t.Context(), &tampv1.ListFilesRequest{Table: table, MinWindow: &inside})
		if length == 0 && !strings.Contains(fmt.Sprint(err), "is inside the window") || length == 1 && err != nil {
			t.Errorf("after off with a length of %d, a range that starts inside the week gives %v", length, err)
		}
	}
}
