package server_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/columns"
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
	_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "rows", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64"}}`})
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

func TestAnAdminsOptionsMustFitTheFilesOfATable(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	const options = `{"sort_by":["k"],"columns":{"k":"INT64","x":"DOUBLE","i":"INT32"},"marks":{"i":"one"},"field_ids":{"x":7}}`
	_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "rows", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: options})
	check(t, err)
	ingest, err := s.root.BeginIngest(t.Context(), "rows")
	check(t, err)
	_, err = ingest.Commit(t.Context(), &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("a"), Bytes: 1, Rows: 1}}})
	check(t, err)
	alter := func(from, to string) error {
		_, err := s.root.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "rows", FormatOptions: strings.Replace(options, from, to, 1)})
		return err
	}
	for _, c := range []struct{ from, to, refusal string }{
		{"DOUBLE", "FLOAT", `the type of column "x"`},
		{"INT32", "BOOLEAN", `the type of column "i"`},
		{`"x":"DOUBLE",`, "", `leave out column "x"`},
		{`"x":7`, `"x":70`, `the field id or the mark of column "x"`},
		{"one", "two", `the field id or the mark of column "i"`},
		{`"i":"INT32"`, `"i":"INT32","n":"INT32 NOT NULL"`, `column "n", which allows no nulls`},
		{"marks", "typo", "unusable"},
	} {
		if err := alter(c.from, c.to); err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Fatalf("%s for %s gives %v, want %q", c.to, c.from, err, c.refusal)
		}
	}
	check(t, alter(`"i":"one"`, `"i":"one","x":"the first"`))
}

func arrowSchema(t *testing.T, names ...string) []byte {
	var fields []arrow.Field
	for _, name := range names {
		fields = append(fields, arrow.Field{Name: name, Type: arrow.PrimitiveTypes.Int64, Nullable: true})
	}
	message, err := columns.EncodeArrow(arrow.NewSchema(fields, nil))
	check(t, err)
	return message
}

func TestWritersThatDeclareAtOnceEachGetTheIDsThatTheTableKeeps(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "rows", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"]}`})
	check(t, err)
	writer, answers := s.client("writer", s.addresses...), make([]*tampv1.TableSchema, 16)
	var group errgroup.Group
	for i := range answers {
		request := &tampv1.DeclareSchemaRequest{Table: "rows", ArrowSchema: arrowSchema(t, "k", strconv.Itoa(i))}
		group.Go(func() (err error) {
			answers[i], err = writer.DeclareSchema(t.Context(), request)
			return err
		})
	}
	check(t, group.Wait())
	whole, err := writer.GetSchema(t.Context(), "rows")
	check(t, err)
	table, err := columns.DecodeArrow(whole.GetArrowSchema())
	check(t, err)
	for i, answer := range answers {
		own, err := columns.DecodeArrow(answer.GetArrowSchema())
		check(t, err)
		if kept, _ := table.FieldsByName(strconv.Itoa(i)); len(kept) != 1 || own.NumFields() != 2 || !own.Field(1).Equal(kept[0]) {
			t.Errorf("writer %d was told %v, and the table has %v", i, own, kept)
		}
	}
}

func TestOnlyAnAdminDropsAColumnAndThatEndsOpenIngests(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "rows", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","v":"INT64"}}`})
	check(t, err)
	ingest, err := s.root.BeginIngest(t.Context(), "rows")
	check(t, err)
	drop, add := &tampv1.DeclareSchemaRequest{Table: "rows", Drop: []string{"v"}}, &tampv1.DeclareSchemaRequest{Table: "rows", ArrowSchema: arrowSchema(t, "k", "w")}
	for role, request := range map[string]*tampv1.DeclareSchemaRequest{"writer": drop, "reader": add} {
		if _, err := s.client(role, s.addresses...).DeclareSchema(t.Context(), request); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
			t.Errorf("a %s got %v", role, err)
		}
	}
	add.DryRun = true
	if answer, err := s.client("reader", s.addresses...).DeclareSchema(t.Context(), add); !answer.GetChanged() {
		t.Errorf("a reader's dry run gave %v: %v", answer, err)
	}
	answer, err := s.root.DeclareSchema(t.Context(), drop)
	if want := `{"sort_by":["k"],"columns":{"k":"INT64"},"window_seconds":0}`; answer.GetFormatOptions() != want {
		t.Errorf("the drop gave %v: %v", answer, err)
	}
	if _, err := ingest.Commit(t.Context()); err == nil {
		t.Error("an ingest from before the drop committed")
	}
}

func TestATableIsNotPublishedWhileItIsRestored(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: "rows", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"]}`, Restoring: "restorer",
	})
	check(t, err)
	_, err = s.root.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "rows", Iceberg: &tampv1.IcebergChange{}})
	if err == nil || !strings.Contains(err.Error(), "finish its restore") {
		t.Errorf("publishing gives %v", err)
	}
}
