package cli

import (
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// The merge's other outputs may have most rows of a lost ancestor.
func TestTheAdviceAfterALossRepeatsNoRow(t *testing.T) {
	var said strings.Builder
	printRebuilt(&console{stdout: &said}, "t", tableops.RebuiltFile{Old: &tampv1.File{Rows: 2}, New: &tampv1.File{Rows: 1}, Obstacle: "a loss", Lost: []string{"a"}})
	for _, want := range []string{"write only the ones that it lacks", "tamp resume t --deleting"} {
		if !strings.Contains(said.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &said)
		}
	}
}
