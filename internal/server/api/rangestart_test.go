package api_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const someMidnight, anHour, aDay = 1_799_366_400, 3600, 24 * 3600

// nodesOfLevel4 returns a cluster whose tables lack the safe defaults. Only one node has a replica.
func nodesOfLevel4(t *testing.T, members int) (nodes []*servertest.Node) {
	for range members {
		nodes = append(nodes, servertest.StartNode(t))
	}
	return servertest.InitAtLevel(t, nodes, wire.Level4, 1, 1, longLeases)
}

// tableOfWindows gives each window a file. With a length, that has the bounds of rows from its first second to its last.
func tableOfWindows(t *testing.T, n tampv1.TampClient, name string, length int64, windows ...int64) *tampv1.Table {
	spec := &tampv1.TableSpec{Name: name, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64"}}`}
	table := must(n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: spec}))(t)
	addWindows(t, n, name, "", length, windows...)
	return table
}

func addWindows(t *testing.T, n tampv1.TampClient, name, partition string, length int64, windows ...int64) {
	lease := must(n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: name}))(t)
	req := &tampv1.CommitRequest{Token: lease.Token}
	for i, window := range windows {
		window += someMidnight
		file := &tampv1.File{Path: fmt.Sprint(lease.Prefix, i), Bytes: 100, Rows: 2, MinKey: []byte{1}, MaxKey: []byte{1}}
		if length > 0 {
			file.Bounds = predicate.Bounds{
				Column: "time", Type: predicate.Type{Kind: predicate.Timestamp, Scale: 3}, HasValues: true,
				Least: string(predicate.AppendInt(nil, window*1000)), Most: string(predicate.AppendInt(nil, (window+length)*1000-1)),
			}.Append(nil)
		}
		req.Runs = append(req.Runs, &tampv1.Run{Partition: partition, Window: window, Files: []*tampv1.File{file}})
	}
	if verdict := must(n.Commit(t.Context(), req))(t); verdict.Kind != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatal(verdict)
	}
}

func TestRowsTimesTellTablesWithTheSameWindowsApart(t *testing.T) {
	n := nodesOfLevel4(t, 1)[0]
	for name, test := range map[string]struct {
		windows            []int64
		short, long, start int64
	}{
		"first":     {[]int64{0}, anHour, aDay, 12 * anHour},
		"midnights": {[]int64{-aDay, 0}, anHour, aDay, 8 * anHour},
		"weekly":    {[]int64{0, 7 * aDay}, aDay, 7 * aDay, aDay},
		"sixes":     {[]int64{0, 6 * anHour, 12 * anHour}, anHour, 6 * anHour, 15 * anHour},
		"zoned":     {[]int64{-19 * anHour, 5 * anHour}, anHour, aDay, 0},
		"hourly":    {[]int64{anHour, 2 * anHour}, 300, anHour, anHour + 300},
	} {
		for _, length := range []int64{test.short, test.long} {
			table := tableOfWindows(t, n, fmt.Sprint(name, length), length, test.windows...).Spec.Name
			_, err := drain(must(n.ListFiles(t.Context(), &tampv1.ListFilesRequest{Table: table, MinWindow: new(someMidnight + test.start)}))(t))
			if strings.Contains(fmt.Sprint(err), "is inside the window") != (length == test.long) {
				t.Errorf("table %s gives %v", table, err)
			}
		}
	}
}

func TestRowsTimesAreAskedWhateverTheOtherWindowsAre(t *testing.T) {
	n := nodesOfLevel4(t, 1)[0]
	list := func(table *tampv1.Table, start int64) ([]*tampv1.Listing, error) {
		return drain(must(n.ListFiles(t.Context(), &tampv1.ListFilesRequest{Table: table.Spec.Name, MinWindow: new(someMidnight + start)}))(t))
	}
	if must(list(tableOfWindows(t, n, "once-hours", aDay, -2*anHour, -anHour, 0, aDay), aDay+10*anHour))(t)[0].Doubt == "" {
		t.Error("earlier hours hide that a range starts inside a day")
	}
	for name, cut := range map[string]struct {
		partition      string
		window, length int64
	}{"zone": {"b", -19 * anHour, aDay}, "week": {"b", -3 * aDay, 7 * aDay}, "year": {"b", -300 * aDay, 365 * aDay}, "longer-now": {"", 0, aDay}} {
		table := tableOfWindows(t, n, name, anHour, -2*anHour, -anHour)
		addWindows(t, n, name, cut.partition, cut.length, cut.window)
		if _, err := list(table, 2*anHour); !strings.Contains(fmt.Sprint(err), fmt.Sprint("inside the window from ", someMidnight+cut.window)) {
			t.Errorf("table %s gives %v", name, err)
		}
		must(list(table, cut.window+cut.length))(t)
	}
	// Its times run into the next window, so they are not what windows go by.
	loaded := tableOfWindows(t, n, "loaded", anHour+5, -anHour, 0, anHour)
	addWindows(t, n, "loaded", "sparse", anHour+5, 0)
	must(list(loaded, anHour))(t)
	// Its column has only each row's hour.
	_, err := list(tableOfWindows(t, n, "rounded", 1, anHour, 2*anHour), anHour+1800)
	wantCode(t, err, codes.InvalidArgument)
}

func TestARemovalOfRowsThatMayStartInsideAWindowIsRefusedInAnOldTableToo(t *testing.T) {
	for i, n := range nodesOfLevel4(t, 2) {
		ctx, table := t.Context(), tableOfWindows(t, n, fmt.Sprint("t", i), 0, -aDay, 0, 6*anHour, 12*anHour)
		remove := func(start int64) (errs [2]error) {
			cells := &tampv1.Cells{MinWindow: new(someMidnight + start)}
			_, errs[0] = n.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: table.Spec.Name, Id: table.Id, Request: uint64(start), Cells: cells, Keys: []*tampv1.KeyRange{{MinKey: []byte{1}}}})
			_, errs[1] = n.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table.Spec.Name, Id: table.Id, Revision: table.Revision, Drop: cells})
			return errs
		}
		wantRefusal := func(start int64) {
			t.Helper()
			for _, err := range remove(start) {
				wantCode(t, err, codes.InvalidArgument)
			}
			if now := must(n.GetTable(ctx, &tampv1.GetTableRequest{Table: table.Spec.Name}))(t).Table; now.Runs != 4 || now.LastDeletion != 0 {
				t.Fatalf("a refused removal left %v", now)
			}
		}
		listing := must(listFiles(t, n, &tampv1.ListFilesRequest{Table: table.Spec.Name, MinWindow: new(int64(someMidnight + anHour))}))(t)
		if listing[0].Doubt == "" {
			t.Error("a reader of the old table is not warned")
		}
		wantRefusal(anHour)
		length := &tampv1.Retention{WindowSeconds: 6 * anHour}
		table = must(n.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table.Spec.Name, Id: table.Id, Revision: table.Revision, Retention: length}))(t)
		wantRefusal(2 * anHour)
		if errs := remove(6 * anHour); errs != [2]error{} {
			t.Errorf("a window's start gives %v", errs)
		}
		addWindows(t, n, table.Spec.Name, "late", 0, 5*anHour)
		if errs := remove(6 * anHour); errs != [2]error{} {
			t.Errorf("the retries give %v", errs)
		}
	}
}
