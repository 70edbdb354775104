package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

func TestALeaseEndsBeforeItWouldForgetAnInvalidResult(t *testing.T) {
	c := New(0, 1, nil)
	apply := func(commands string) string {
		return describe(c.Apply(parseEntry(t, &datadriven.TestData{Input: commands}))[0])
	}
	apply(`create_table {spec {name: "t" format: "f"}}`)
	apply(`begin_ingest {table: "t"}`)
	commit := func(sequence int, want string) {
		t.Helper()
		got := apply(fmt.Sprintf(`commit {#1 runs {file(1, a, 1, a, a)} producer: "p" sequence: %d}`, sequence))
		if !strings.HasPrefix(got, want) {
			t.Fatalf("sequence %d got %s, want %s", sequence, got, want)
		}
	}
	for i := range maxRefusedResults {
		commit(2+i, "INVALID")
	}
	commit(2, "INVALID")
	commit(2+maxRefusedResults, "LATE")
	commit(1, "LATE")
}
