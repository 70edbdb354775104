package catalog

import (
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
