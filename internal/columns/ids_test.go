package columns

import (
	"fmt"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The fourth release stored the same spec for rows with the ids 1 and 2 as for rows with none.
func TestAColumnThatTheFourthReleaseDeclaredIsNotAddedAgain(t *testing.T) {
	load := func(fields string) *Schema {
		s, err := Load(&tampv1.TableSpec{FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","v":"INT64"}}`, Schema: fields})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	for _, c := range []struct {
		table, ids string
		fits       bool
	}{
		{`{"fields":[1,2]}`, "1,3", false},
		{`{"fields":[1,2]}`, "1,2", true},
		{`{"fields":[1,2]}`, "7,9", true},
		{`{"noted":true,"fields":[1,2]}`, "1,3", true},
	} {
		rows := &Schema{Columns: load(fmt.Sprintf(`{"fields":[%s]}`, c.ids)).Columns}
		if _, err := load(c.table).Admit(rows, Converted); (err == nil) != c.fits {
			t.Errorf("%v: %v", c, err)
		}
	}
}

func TestAFieldIsNotAddedAgainHoweverItsFirstIDCame(t *testing.T) {
	load := func(columns, schema string) *Schema {
		s, err := Load(&tampv1.TableSpec{FormatOptions: `{"sort_by":["k"],"columns":{` + columns + `}}`, Schema: schema})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	declared := func(id int) *Schema {
		return load(`"k":"INT64","s":"STRUCT<\"a\" INT64, \"b\" INT64>"`, fmt.Sprintf(`{"fields":[1,{"id":2,"fields":[3,%d]}]}`, id))
	}
	rows := func(s *Schema) *Schema { return &Schema{Columns: s.Columns} }
	admit := func(table, rows *Schema, mode Mode) *Schema {
		s, err := table.Admit(rows, mode)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	empty, narrow := load("", ""), load(`"k":"INT64","s":"STRUCT<\"a\" INT64>"`, `{"fields":[1,{"id":2,"fields":[3]}]}`)
	for how, table := range map[string]*Schema{
		"the fourth release's put": admit(empty, declared(4), Converted),
		"an import":                admit(empty, rows(declared(4)), Stored),
		"a later write":            admit(admit(empty, rows(narrow), Converted), rows(declared(4)), Converted),
	} {
		admit(table, rows(declared(4)), Converted)
		if _, err := table.Admit(rows(declared(5)), Converted); err == nil {
			t.Errorf("after %s, the field shows its old values", how)
		}
	}
}
