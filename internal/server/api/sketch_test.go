package api_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestASketchAgreesWithWhatWasIngested(t *testing.T) {
	n, random := oneNode(t), rand.New(rand.NewPCG(1, 2))
	sketch := func(firstCell *uint64) *tampv1.Sketch {
		return must(n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t", Sketch: true, FirstCell: firstCell}))(t).Sketch
	}
	var depths []uint64 // By window.
	// Around each doubling of the bands.
	for _, cells := range []int{0, 1, 33, 256, 257, 512, 513, 700} {
		lease := must(n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"}))(t)
		req := &tampv1.CommitRequest{Token: lease.Token}
		for window := len(depths); window < cells; window++ {
			depths = append(depths, 1+random.Uint64N(4))
			if window == 300 {
				depths[window] = 120
			}
			for range depths[window] {
				file := &tampv1.File{Path: fmt.Sprint(lease.Prefix, len(req.Runs)), Bytes: 100, Rows: 1}
				req.Runs = append(req.Runs, &tampv1.Run{Window: int64(window), Files: []*tampv1.File{file}})
			}
		}
		must(n.Commit(t.Context(), req))(t)

		got := sketch(nil)
		var bands []uint64
		for band := range slices.Chunk(depths, int(got.CellsPerBand)) {
			bands = append(bands, slices.Max(band))
		}
		if got.CellCount != uint64(cells) || len(bands) > 256 || !slices.Equal(got.BandDepths, bands) {
			t.Fatalf("%d cells have the bands %v, want %d and %v", got.CellCount, got.BandDepths, cells, bands)
		}
		windows := make([]int, cells)
		for i := range windows {
			windows[i] = i
		}
		wantCells(t, sketch(new(uint64(cells/2))), depths, windows[cells/2:])
		slices.SortStableFunc(windows, func(a, b int) int { return int(depths[b]) - int(depths[a]) })
		wantCells(t, got, depths, windows)
	}

	job := must(n.Poll(t.Context(), pollRequest))(t).Job
	merging := 0
	for _, run := range sketch(new(uint64(job.Inputs[0].Window))).Cells[0].Runs {
		if run.State == tampv1.RunState_RUN_STATE_MERGING && run.Job == job.Id {
			merging++
		}
	}
	if merging != len(job.Inputs) {
		t.Errorf("%d runs are shown as merging, and the job has %d", merging, len(job.Inputs))
	}
}

func wantCells(t *testing.T, got *tampv1.Sketch, depths []uint64, windows []int) {
	t.Helper()
	if !slices.EqualFunc(got.Cells, windows[:min(32, len(windows))], func(cell *tampv1.CellSketch, window int) bool {
		depth := depths[window]
		return cell.Window == int64(window) && cell.Depth == depth && cell.Bytes == 100*depth && len(cell.Runs) == int(min(depth, 100))
	}) {
		t.Fatalf("got the cells %v, want the first 32 of the windows %v", got.Cells, windows)
	}
}
