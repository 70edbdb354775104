package runstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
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
			list.flushCell(at.Cell)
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
