package takeover

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/core/ancestry"
)

func TestAForecastKnowsTheFormatsThatARebuildMerges(t *testing.T) {
	var names []string
	for _, f := range builtin.Formats {
		names = append(names, f.Name())
	}
	if !slices.Equal(names, ancestry.MergeableFormats) {
		t.Errorf("the built-in formats are %q, and a forecast knows %q", names, ancestry.MergeableFormats)
	}
}
