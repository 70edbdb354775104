package catalog

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAFileKeepsEveryMixOfItsOptionalFields(t *testing.T) {
	for mix := range 16 {
		f := &tampv1.File{Path: "f", Bytes: 9, Rows: 5, Blob: []byte("b")}
		if mix&1 != 0 {
			f.Digest = new(uint64(1 << 60))
		}
		if mix&2 != 0 {
			f.Checksum = new(uint32(0))
		}
		if mix&4 != 0 {
			f.ColumnDigest = new(uint64(7))
		}
		if mix&8 != 0 {
			f.Tombstones = new(uint64(3))
		}
		packed := rules.PackImported([]*tampv1.Run{{Files: []*tampv1.File{f}}}...)
		if got := Unpack(packed, "", 0)[0].GetFiles()[0]; !proto.Equal(got, f) {
			t.Errorf("{%v} came back as {%v}", f, got)
		}
	}
}

func TestEachDigestThatBothSidesHaveMustAddUp(t *testing.T) {
	// Each side is one file with a row digest and a column digest. Zero stands for none.
	for _, c := range []struct {
		in, out [2]uint64
		valid   bool
	}{
		{[2]uint64{1, 0}, [2]uint64{1, 9}, true},
		{[2]uint64{1, 0}, [2]uint64{0, 9}, false},
		{[2]uint64{1, 2}, [2]uint64{0, 2}, true},
		{[2]uint64{1, 2}, [2]uint64{1, 0}, true},
		{[2]uint64{1, 2}, [2]uint64{1, 3}, false},
		{[2]uint64{1, 2}, [2]uint64{3, 2}, false},
		{[2]uint64{0, 2}, [2]uint64{9, 0}, true},
		{[2]uint64{0, 2}, [2]uint64{0, 3}, false},
		{[2]uint64{0, 2}, [2]uint64{0, 0}, false},
		{[2]uint64{0, 0}, [2]uint64{0, 9}, true},
	} {
		side := func(digests [2]uint64) *contents {
			f := &tampv1.File{Path: "f", Bytes: 1, Rows: 1}
			if digests[0] != 0 {
				f.Digest = &digests[0]
			}
			if digests[1] != 0 {
				f.ColumnDigest = &digests[1]
			}
			return new(sumRuns(rules.PackImported([]*tampv1.Run{{Files: []*tampv1.File{f}}}...)))
		}
		job := &Job{Table: &Table{}}
		if fault := checkConservation(job, side(c.in), side(c.out), wire.Drops{}); (fault == nil) != c.valid {
			t.Errorf("digests %v in and %v out: the verdict is {%v}", c.in, c.out, fault)
		}
	}
}

func TestOverwrittenRowsNeedASurvivor(t *testing.T) {
	job, in := &Job{Table: &Table{}, mayDropTombstones: true}, &contents{size: size{rows: 2}, lacking: ^runstore.FileFlags(0)}
	if checkConservation(job, in, &contents{}, wire.Drops{Overwritten: 2}) == nil {
		t.Error("every row was overwritten, by none")
	}
	if fault := checkConservation(job, in, &contents{}, wire.Drops{Overwritten: 1, Tombstones: 1}); fault != nil {
		t.Errorf("a row and its tombstone could not both go: %v", fault)
	}
}
