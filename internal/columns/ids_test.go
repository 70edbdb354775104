package columns

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The fourth release stored this spec both for rows with the ids 1 and 2, and for rows with none.
func TestKnownBugAColumnThatTheFourthReleaseDeclaredMayBeAddedAgain(t *testing.T) {
	load := func(fields string) *Schema {
		s, err := Load(&tampv1.TableSpec{FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","v":"INT64"}}`, Schema: fields})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	var wrong error
	if _, err := load(`{"fields":[1,2]}`).Admit(&Schema{Columns: load(`{"fields":[1,3]}`).Columns}, Converted); err == nil {
		wrong = errors.New("the new column shows the old one's values")
	}
	known.Bug(t, wrong)
}
