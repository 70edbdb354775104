package columns

import (
	"maps"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func specOf(s *Schema) *tampv1.TableSpec {
	spec := &tampv1.TableSpec{}
	spec.FormatOptions, spec.Schema = s.Texts()
	return spec
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const olderOptions = `{"sort_by":["k"],"columns":{"k":"INT64","s":"STRUCT<\"a\" INT32>","s.a":"FLOAT"},"field_ids":{"k":7}}`

func altered(t *testing.T, spec *tampv1.TableSpec, from, to string) (*tampv1.TableSpec, bool) {
	t.Helper()
	change, err := Alter(spec, strings.Replace(spec.FormatOptions, from, to, 1))
	if err != nil {
		t.Fatal(err)
	}
	return &tampv1.TableSpec{FormatOptions: change.FormatOptions, Schema: change.Schema}, change.Extends
}

func TestTheIDsOfAnOlderTableStayAsItsOlderWritersAddFields(t *testing.T) {
	t.Parallel()
	spec := &tampv1.TableSpec{FormatOptions: olderOptions}
	want := map[int32]string{7: "k", 8: "s", 9: "s.a", 10: "s.a"}
	if got := must(Load(spec)).paths(); !maps.Equal(got, want) {
		t.Fatalf("at first the ids are %v", got)
	}
	spec, extends := altered(t, spec, `INT32>`, `INT32, \"b\" INT32>`)
	if want[11] = "s.b"; !extends || !maps.Equal(must(Load(spec)).paths(), want) || must(Load(spec)).Evolved {
		t.Fatalf("after a new field the table is %v", spec)
	}
	if _, err := Alter(spec, strings.Replace(spec.FormatOptions, `"k":7`, `"k":7,"s":9`, 1)); err == nil {
		t.Error("a writer gave a column another id than merges have written")
	}
	spec, extends = altered(t, spec, `"FLOAT"`, `"BOOLEAN"`)
	if extends || !maps.Equal(must(Load(spec)).paths(), want) {
		t.Errorf("after an admin's change of a type the table is %v", spec)
	}
}

func TestOptionsCannotAddANameThatRowsCannot(t *testing.T) {
	t.Parallel()
	for to, want := range map[string]string{
		`INT32>","__filename":"INT64"`:                         "pyarrow cannot query",
		`INT32>","K":"INT64"`:                                  "differs only in case",
		`INT32, \"A\" INT32>"`:                                 "differs only in case",
		`INT32>","l":"LIST<STRUCT<\"x\" INT32, \"X\" INT32>>"`: "differs only in case",
	} {
		_, err := Alter(optionsOnly(olderOptions), strings.Replace(olderOptions, `INT32>"`, to, 1))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", to, err)
		}
	}
	// An earlier release took such names, and their table must still gain columns.
	odd := &tampv1.TableSpec{FormatOptions: strings.Replace(olderOptions, `"s.a"`, `"K":"INT64","__filename"`, 1)}
	if _, extends := altered(t, odd, `"K"`, `"new":"INT64","K"`); !extends {
		t.Error("a table that has such names did not gain a column")
	}
}

func TestADownsamplingCanBeGivenAgainOnceOneOfItsColumnsIsDropped(t *testing.T) {
	t.Parallel()
	s := must(Load(optionsOnly(`{"sort_by":["k"],"columns":{"k":"INT64","v":"INT64","n":"INT64"}}`)))
	rule := &tampv1.Downsampling{StepSeconds: 60, Columns: []*tampv1.FoldedColumn{
		{Column: "v", Aggregate: tampv1.Aggregate_AGGREGATE_SUM}, {Column: "n", Aggregate: tampv1.Aggregate_AGGREGATE_COUNT},
	}}
	for _, name := range []string{"v", "n"} {
		left := must(s.Drop([]string{name}))
		if counted, err := left.WithCounts(rule); err != nil || counted != left {
			t.Errorf("without %s, the rule adds a column: %v", name, err)
		}
		if err := left.CheckDownsampling(rule, rule); err != nil {
			t.Errorf("without %s, the table's own rule gives %v", name, err)
		}
		if left.CheckDownsampling(rule, nil) == nil {
			t.Errorf("a first rule may name the dropped %s", name)
		}
	}
}

func TestADroppedColumnsNameAndIDAreNeverUsedAgain(t *testing.T) {
	t.Parallel()
	s := must(Load(optionsOnly(olderOptions)))
	for _, name := range []string{"k", "x"} {
		if _, err := s.Drop([]string{name}); err == nil {
			t.Errorf("%q was dropped", name)
		}
	}
	s = must(Load(specOf(must(s.Drop([]string{"s.a"})))))
	if again := must(s.Drop([]string{"s.a"})); again != s || !strings.HasPrefix(specOf(s).Schema, `{"evolved":true`) {
		t.Errorf("a repeat changed the table, or it is %v", specOf(s))
	}
	if _, err := Alter(specOf(s), olderOptions); err == nil || !strings.Contains(err.Error(), "was dropped") {
		t.Errorf("an older writer's declaration of it gave %v", err)
	}
	rows := must(LoadDeclaration(optionsOnly(`{"sort_by":["k"],"columns":{"k":"INT64","new":"FLOAT"},"field_ids":{"new":10}}`)))
	if id := must(s.Admit(rows, Converted)).Numbered().Column("new").ID; id != 11 {
		t.Errorf("a new column has the id %d", id)
	}
}

func TestSparksOwnTypesStayDescribedBesideOtherColumns(t *testing.T) {
	t.Parallel()
	rows := func(name, text string, metadata map[string]string) *Schema {
		return must(Describe([]*Field{must(ParseColumn("k", "INT64")), must(ParseColumn(name, text))}, metadata))
	}
	s := &Schema{Keys: Keys{SortBy: []string{"k"}}}
	s = must(s.Admit(rows("took", "INT64", map[string]string{sparkSchemaKey: `{"fields":[{"name":"took","type":"interval day"}]}`}), Converted))
	s = must(s.Admit(rows("days", "LIST<INT32/DATE>", nil), Converted))
	const want = `{"fields":[{"metadata":{},"name":"k","nullable":true,"type":"long"},{"metadata":{},"name":"took","nullable":true,"type":"interval day"},` +
		`{"metadata":{},"name":"days","nullable":true,"type":{"containsNull":true,"elementType":"date","type":"array"}}],"type":"struct"}`
	if got := must(Load(specOf(s))).Metadata()[sparkSchemaKey]; got != want {
		t.Errorf("got %s", got)
	}
	if _, err := s.Admit(rows("born", "INT32/DATE", map[string]string{sparkVersionKey: "2.4.8"}), Converted); err == nil || !strings.Contains(err.Error(), "calendar") {
		t.Errorf("a column in the other calendar gave %v", err)
	}
}

func TestATypeThatParquetCannotStoreIsRefused(t *testing.T) {
	t.Parallel()
	for _, kind := range []arrow.DataType{&arrow.Decimal128Type{Precision: 5, Scale: -2}, &arrow.Decimal128Type{Precision: 5, Scale: 6}, arrow.FixedWidthTypes.MonthDayNanoInterval} {
		_, err := FromArrowMessage(must(EncodeArrow(arrow.NewSchema([]arrow.Field{{Name: "v", Type: kind}}, nil))))
		if err == nil || !strings.Contains(err.Error(), `"v" has the type`) {
			t.Errorf("%v gave %v", kind, err)
		}
	}
}

func TestATableIsKeptFromOlderWorkersOnceTheyWouldChangeOrBlameItsFiles(t *testing.T) {
	t.Parallel()
	rows := func(text, pandas string) *Schema {
		return must(Describe([]*Field{must(ParseColumn("k", "INT64")), must(ParseColumn("v", text))}, map[string]string{PandasKey: pandas}))
	}
	empty := &Schema{Keys: Keys{SortBy: []string{"k"}}}
	plain, indexed := must(empty.Admit(rows("INT32", ""), Converted)), rows("INT32", `{"index_columns":["v"]}`)
	wide := must(empty.Admit(rows("INT64", ""), Converted))
	imported := must(must(empty.Admit(rows("INT32", ""), Stored)).Admit(rows("INT64", ""), Stored))
	for name, c := range map[string]struct {
		table *Schema
		want  bool
	}{
		"plain":                   {plain, false},
		"an index that is kept":   {must(plain.Admit(indexed, Stored)), false},
		"an index that is undone": {must(plain.Admit(indexed, Converted)), true},
		"a narrower import":       {must(wide.Admit(rows("INT32", ""), Stored)), true},
		"retyped by an admin":     {plain.replaced(wide), true},
		"only re-keyed":           {plain.replaced(plain), false},
		"narrower rows":           {must(wide.Admit(rows("INT32", ""), Converted)), false},
		"widened by one import":   {must(empty.Admit(must(LoadDeclaration(specOf(imported))), Stored)), true},
	} {
		if c.table.Evolved != c.want {
			t.Errorf("%s: got %v", name, c.table.Evolved)
		}
	}
}
