package runstore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestStretchesAgreesWithASearchForEach(t *testing.T) {
	for seed := range uint64(500) {
		r, list := rand.New(rand.NewPCG(seed, 1)), NewList(new(pager.Pager))
		for position := range r.IntN(300) {
			at := Place{Cell{fmt.Sprint(r.IntN(30)), r.Int64N(8)}, Position(position + 1)}
			list.Splice(at, at, string(AppendRun(nil, at, Origin{1, 1}, []*tampv1.File{{Path: "f"}}, 0)))
		}
		cells := &tampv1.Cells{MinWindow: new(r.Int64N(5)), MaxWindow: new(4 + r.Int64N(5))}
		if seed%3 == 0 {
			cells.Partition = new(fmt.Sprint(r.IntN(30)))
		}
		var got, want []Place
		most, searches, end := 1+r.IntN(80), 0, StretchEnd{Next: FirstPlaceIn(cells), More: true}
		for ; end.More && searches < most; searches++ {
			end = list.Stretch(cells, math.MaxUint64, end.Next, func(run *Run) bool { want = append(want, run.Place); return true })
		}
		begun, whole := list.Stretches(cells, most, func(run *Run) bool { got = append(got, run.Place); return true })
		if begun != searches || whole == end.More || !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %d, %v and %v; want %d, %v and %v", seed, begun, whole, got, searches, !end.More, want)
		}
	}
}
