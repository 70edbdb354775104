package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type mapMemo map[Piece][]byte

func (m mapMemo) Recall(piece Piece) []byte            { return m[piece] }
func (m mapMemo) Remember(piece Piece, encoded []byte) { m[piece] = encoded }

// A memo is bounded by its encoded bytes, and each piece keeps its whole page in memory.
func TestAMemoIsGivenNoSliverOfAPage(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 1)
	table := c.Table("t")
	for partition := range 100 {
		for window := range int64(100) {
			table.lastPosition++
			at := Place{Cell: Cell{Partition: string(rune('a' + partition)), Window: window}, Position: table.lastPosition}
			table.runs.Splice(at, at, string(runstore.AppendRun(nil, at, Origin{Incarnation: 1, Counter: 1}, []*tampv1.File{{Path: "f"}}, 0)))
		}
	}
	c.touch(table)
	for _, filter := range []*tampv1.ListFilesRequest{{}, {MinWindow: new(int64(99))}} {
		memo, encoded := mapMemo{}, 0
		Update{Image: table.Image()}.Encode(filter, memo, nil, func([]byte) bool { return true })
		for _, runs := range memo {
			encoded += len(runs)
		}
		if kept := len(memo) * runstore.MaxPageBytes; kept > 8*encoded || filter.MinWindow == nil && kept == 0 {
			t.Errorf("with the filter {%v}, %d encoded bytes keep %d of pages", filter, encoded, kept)
		}
	}
}
