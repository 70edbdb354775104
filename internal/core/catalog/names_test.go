package catalog

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func FuzzUnpack(f *testing.F) {
	f.Add(string(runstore.AppendRun(nil, Place{Cell: Cell{Partition: "p", Window: -1}, Position: 7}, Origin{Incarnation: 1, Counter: 2}, []*tampv1.File{{Path: "f", Digest: new(uint64(3))}}, 0)))
	f.Add("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff")
	f.Fuzz(func(t *testing.T, packed string) {
		if runs := Unpack(packed, "root", 1); len(runs) > len(packed) {
			t.Fatalf("%d runs from %d bytes", len(runs), len(packed))
		}
	})
}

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
