package runstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestSomeCellsAreReadInOrderWhetherTheirRunsAreInSlabsOrPages(t *testing.T) {
	r, list, pool := rand.New(rand.NewPCG(1, 2)), NewList(&pager.Pager{}), &Pool{}
	var all []Place
	for position := range Position(4000) {
		at := Place{Cell{fmt.Sprint(r.IntN(2)), r.Int64N(200)}, position + 1}
		record := string(AppendRecord(nil, at, 1, &Facts{}, []File{{Name: "f", Blob: strings.Repeat("b", r.IntN(500))}}))
		list.SlabFor(pool, 1, at.Cell, false).Add(nil, new(firstRecord(record)).Rest(), at.Position, 1, &Facts{})
		if all = append(all, at); r.IntN(4) == 0 {
			list.FlushCell(at.Cell)
		}

		cells := &tampv1.Cells{MinWindow: new(r.Int64N(200))}
		if cells.MaxWindow = new(*cells.MinWindow - 1 + r.Int64N(8)); r.IntN(3) > 0 {
			cells.Partition = &at.Partition
		}
		var got, want []Place
		frozen, _ := list.FrozenIn(cells)
		frozen.PackedIn(cells, func(packed string) bool {
			for run := range Each(packed) {
				got = append(got, run.Place)
			}
			return true
		})
		for _, place := range all {
			if place.In(cells) {
				want = append(want, place)
			}
		}
		if slices.SortStableFunc(want, func(a, b Place) int { return a.Compare(b.Cell) }); !slices.Equal(got, want) {
			t.Fatalf("%v has %v, not %v", cells, got, want)
		}
	}
}

func TestEachPartitionsLastCellIsFoundOverManyPages(t *testing.T) {
	r, list := rand.New(rand.NewPCG(1, 2)), NewList(&pager.Pager{})
	var all []Cell
	for position := range Position(1500) {
		at := Place{Cell{fmt.Sprint(r.IntN(1 + r.IntN(20))), r.Int64N(200)}, position + 1}
		list.Put(at, string(AppendRecord(nil, at, 1, &Facts{}, []File{{Name: "f", Blob: strings.Repeat("b", r.IntN(500))}})))
		all = append(all, at.Cell)
		cells := &tampv1.Cells{MinWindow: new(r.Int64N(100)), MaxWindow: new(50 + r.Int64N(200))}
		if r.IntN(3) == 0 {
			cells.Partition = &at.Partition
		}
		want := slices.DeleteFunc(slices.Clone(all), func(c Cell) bool { return !c.In(cells) })
		slices.SortFunc(want, func(a, b Cell) int { return b.Compare(a) })
		want = slices.CompactFunc(want, func(a, b Cell) bool { return a.Partition == b.Partition })
		slices.Reverse(want)
		if got := new(list.Frozen()).LastCellsIn(cells); !slices.Equal(got, want) {
			t.Fatalf("%v ends with %v, not %v", cells, got, want)
		}
	}
}

// A slowDisk counts the reads that nobody had announced.
type slowDisk struct {
	*segment.Memory
	reads, waits int
}

type slowFile struct {
	segment.File
	disk      *slowDisk
	announced [][2]int64
}

func (d *slowDisk) Create(info segment.Info, data []byte) segment.File {
	return &slowFile{File: d.Memory.Create(info, data), disk: d}
}

func (f *slowFile) Announce(offset, bytes int64) {
	f.announced = append(f.announced, [2]int64{offset, offset + bytes})
}

func (f *slowFile) ReadAt(into []byte, offset int64) (int, error) {
	if f.disk.reads++; !slices.ContainsFunc(f.announced, func(a [2]int64) bool { return a[0] <= offset && offset+int64(len(into)) <= a[1] }) {
		f.disk.waits++
	}
	return f.File.ReadAt(into, offset)
}

func TestAColdListingAnnouncesItsPages(t *testing.T) {
	const pages = 12_000
	disk, p := &slowDisk{Memory: segment.NewMemory()}, &pager.Pager{}
	disk.SegmentBytes = 64 << 10
	p.Use(segment.NewWriter(disk))
	list, want := NewList(p), make([]Place, pages)
	for i, window := range rand.New(rand.NewPCG(1, 1)).Perm(pages) { // So neighbours lie apart.
		at := Place{Cell{Window: int64(window)}, Position(i + 1)}
		want[window] = at
		list.Splice(at, at, string(AppendRecord(nil, at, 1, &Facts{}, []File{{Name: "f", Blob: strings.Repeat("b", MaxPageBytes)}})))
		if i%500 == 0 {
			chill(&list, false)
		}
	}
	disk.reads, disk.waits = 0, 0
	if got := allPlaces(list.Frozen()); !slices.Equal(got, want) || disk.waits > disk.reads/100 {
		t.Errorf("it listed %d runs, and waited for %d of %d reads", len(got), disk.waits, disk.reads)
	}
}
