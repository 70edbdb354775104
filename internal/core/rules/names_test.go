package rules

import (
	"fmt"
	"testing"
)

func FuzzParsePath(f *testing.F) {
	for _, path := range []string{"a/b/0000002a/64/7-0.sst", "a/b/0000002A/64/7-x", "a/b/0000002a/064/7-x", "0000002a/64/7-x", "a/b/0000002a/64/7-x/y"} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		n, ok := ParsePath("a/b", path)
		if issued := fmt.Sprintf("a/b/%08x/%d/%d-%s", n.Incarnation, n.Table, n.Counter, n.Name); ok != (issued == path && validName(n.Name)) {
			t.Fatalf("ParsePath(%q) = %+v, %v", path, n, ok)
		}
	})
}
