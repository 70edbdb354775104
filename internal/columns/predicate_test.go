package columns

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/predicate"
)

func TestCategoriesThatAnEarlierReleaseDeclaredAreNotComparedAsText(t *testing.T) {
	s, err := Load(optionsOnly(`{"sort_by":["v"],"columns":{"v":"BYTE_ARRAY/STRING"},"marks":{"v":"enum 1;b1;a"}}`))
	if err != nil {
		t.Fatal(err)
	}
	for text, binds := range map[string]bool{`v < 'b'`: false, `v IN ('a')`: true} {
		p, err := predicate.Parse(text)
		if err == nil {
			_, err = s.Bind(p)
		}
		if (err == nil) != binds {
			t.Errorf("%s got %v", text, err)
		}
	}
}
