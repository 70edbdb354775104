package server_test

import (
	"testing"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAWritersOptionsAreStoredAsTheyWereJudged(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	const keys = `"sort_by":["k"],"newest_wins":true,"version":"rev"`
	const columns = `"columns":{"k":"INT64","rev":"INT64"}`
	_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "rows", Format: "parquet", FormatOptions: "{" + keys + "," + columns + "}"})
	check(t, err)
	writer := s.client("writer", s.addresses...)
	for _, options := range []string{
		"{" + keys + "," + columns + `,"version":null}`,
		"{" + keys + "," + columns + `,"VERSION":null}`,
		"{" + keys + `,"columns":{"k":"DOUBLE"},` + columns + "}",
	} {
		if _, err := writer.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "rows", FormatOptions: options}); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
			t.Errorf("%s gives %v", options, err)
		}
	}
	table, err := writer.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "rows", FormatOptions: "{" + keys + `, "COLUMNS": {"k":"INT64","rev":"INT64","v":"FLOAT"}}`})
	check(t, err)
	if got := table.GetSpec().GetFormatOptions(); got != "{"+keys+`,"columns":{"k":"INT64","rev":"INT64","v":"FLOAT"}}` {
		t.Errorf("the table has the options %s", got)
	}
}

func TestOnlyAddedColumnsLeaveAnIngestOpen(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "rows", Format: "parquet", FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64"}}`})
	check(t, err)
	for _, c := range []struct {
		kind string
		late bool
	}{{"INT64", false}, {"DOUBLE", true}} {
		ingest, err := s.root.BeginIngest(t.Context(), "rows")
		check(t, err)
		_, err = s.root.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "rows", FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","v":"` + c.kind + `"}}`})
		check(t, err)
		if _, err = ingest.Commit(t.Context()); (err != nil) != c.late {
			t.Errorf("after v became %s, the commit gives %v", c.kind, err)
		}
	}
}
