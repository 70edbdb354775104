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
