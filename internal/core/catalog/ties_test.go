package catalog

import (
	"strings"
	"testing"
)

func TestATieNeedsACheckOfTheTablesPresentFiles(t *testing.T) {
	t.Parallel()
	const tie = `alter_table {table: "t" format_options: '{"sort_by":["k"],"window_by":"at","window_seconds":60}' `
	c := New(0, 1, nil)
	applyLines(t, c,
		`create_table {spec {name: "t" format: "parquet" format_options: '{"sort_by":["k"]}'}}`,
		`begin_ingest {table: "t"}`,
		`commit {#1 runs {file(1, a, 1, k, k)}}`,
		`begin_ingest {table: "t"}`)
	for _, step := range [][2]string{
		{tie + `}`, "CONFLICT"},
		{tie + `checked_version: 0}`, "CONFLICT"},
		{tie + `checked_version: 1}`, "table"},
		{`commit {#2 runs {file(2, a, 1, k, k)}}`, "LATE"},
		{`begin_ingest {table: "t"}`, "CONFLICT"},
		{`begin_ingest {table: "t" capabilities: "parquet+cells"}`, "token"},
		{`commit {#3 runs {window: 61 file(3, a, 1, k, k)}}`, "INVALID"},
		{`commit {#3 runs {window: -60 file(3, a, 1, k, k)}}`, "COMMITTED"},
	} {
		c = reloaded(t, c)
		if got := describe(applyLines(t, c, step[0])); !strings.HasPrefix(got, step[1]) {
			t.Errorf("%s got %s", step[0], got)
		}
	}
}

func TestATableWithRetentionRefusesAWindowThatWouldNeverExpire(t *testing.T) {
	t.Parallel()
	c := New(0, 1, nil)
	got := describe(applyLines(t, c,
		`create_table {spec {name: "t" format: "f"}}`,
		`alter_table {table: "t" id: 64 retention {seconds: 60 cutoff: 1800000000}}`,
		`begin_ingest {table: "t"}`,
		`commit {#1 runs {window: 1800000000000 file(1, a, 1, k, k)}}`))
	if !strings.Contains(got, "would never expire") {
		t.Error(got)
	}
}
