package cli

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/quarrystone/tamp/internal/words"
)

func TestAGridAlignsAsTabwriterDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var got, want strings.Builder
	g, reference := newGrid(&got), tabwriter.NewWriter(&want, 0, 0, gridGap, ' ', 0)
	for range gridRowsMax - 1 {
		var cells []any
		var texts []string
		for range random.IntN(5) {
			text := strings.Repeat([]string{"a", "é", "\t"}[random.IntN(3)], random.IntN(4))
			cells, texts = append(cells, text), append(texts, words.Printable(text))
		}
		g.row(cells...)
		fmt.Fprintln(reference, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
	}
	if err := reference.Flush(); err != nil || g.flush() != nil || got.String() != want.String() {
		t.Errorf("got\n%s\nwant\n%s", &got, &want)
	}
}
