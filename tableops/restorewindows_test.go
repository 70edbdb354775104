package tableops_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// weeklyTable makes one that declares its windows by its retention, and returns it with a time inside its one window.
func weeklyTable(t *testing.T) (table string, inside int64) {
	const week = 7 * 86400
	ctx, c, table, start := t.Context(), startCluster().Client, newName(), time.Now().Unix()/week*week
	id := must(c.CreateTable(ctx, &tampv1.TableSpec{Name: table, Format: sstable.Name})).Id
	retention := &tampv1.Retention{Seconds: 10 * week, WindowSeconds: week, Cutoff: time.Now().Unix() - 11*week}
	must(c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, Id: id, Retention: retention}))
	putSSTables("weekly/"+table+"/", "a")
	must(startCluster().Import(ctx, tableops.ImportOptions{Folder: &tableops.Folder{Prefix: "weekly/" + table, Table: table, Window: &start}}))
	return table, start + 86400
}

func TestARestoredTableKnowsHowLongItsWindowsAre(t *testing.T) {
	ctx, c := t.Context(), startCluster().Client
	table, inside := weeklyTable(t)
	for range 2 {
		putBack(table, table)
		if _, err := c.List(ctx, &tampv1.ListFilesRequest{Table: table, MinWindow: &inside}); !strings.Contains(fmt.Sprint(err), "is inside the window") {
			t.Errorf("a range that starts inside its week gives %v", err)
		}
		if has := must(c.GetTable(ctx, table)).Retention; has != nil {
			t.Errorf("it has the retention %v", has)
		}
	}
}

func TestAnExportOfARestoredTableSaysHowLongItsWindowsAre(t *testing.T) {
	ctx := t.Context()
	table, inside := weeklyTable(t)
	putBack(table, table)
	var lines strings.Builder
	must(startCluster().Export(ctx, &lines, tableops.ExportOptions{Tables: []string{table}, Unpaused: true}))
	to := tableops.Cluster{Client: must(client.New(client.Config{Addresses: []string{servertest.Start(t, 1, 1, 1, nil)[0].Address}})), Timeout: time.Minute}
	defer to.Client.Close()
	for range 2 {
		report := must(to.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(strings.ReplaceAll(lines.String(), `"tamp/`, `"other/tamp/`)), Edited: true}))
		if imported := report.Tables[0]; imported.Retention != nil || imported.ManifestRetention != nil {
			t.Errorf("the import reports %+v", imported)
		}
	}
	if _, err := to.Client.List(ctx, &tampv1.ListFilesRequest{Table: table, MinWindow: &inside}); !strings.Contains(fmt.Sprint(err), "is inside the window") {
		t.Errorf("a range that starts inside its week gives %v", err)
	}
}
