package columns

import (
	"strings"
	"testing"
)

func TestASchemaThatIsNestedTooDeeplyIsRefusedAsItIsRead(t *testing.T) {
	for depth, fits := range map[int]bool{MaxDepth + 1: true, 1000: false} {
		text := strings.Repeat(`{"fields":[`, depth) + "7" + strings.Repeat("]}", depth)
		if err := decodeJSON(text, &supplement{}); fits != (err == nil) {
			t.Errorf("%d levels give %v", depth, err)
		}
	}
}

func FuzzASchemasTextReadsBack(f *testing.F) {
	f.Add(`{"evolved":true,"fields":[1,{"id":2,"open":true,"fields":[3,{"id":4,"fields":[5]}]}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		rewritten := func(text string) (string, error) {
			var read supplement
			err := decodeJSON(text, &read)
			return jsonText(read), err
		}
		if first, err := rewritten(text); err == nil {
			if _, err := rewritten(first); err != nil {
				t.Fatalf("%s: %v", first, err)
			}
		}
	})
}
