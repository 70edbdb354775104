package tableops

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestALargeRunIsRestoredInPiecesThatEachFitACommit(t *testing.T) {
	run := &tampv1.Run{Partition: "p", Window: 7}
	for i := range 25_000 {
		key := fmt.Appendf(nil, "%086d", i)
		run.Files = append(run.Files, &tampv1.File{Path: fmt.Sprint(i), Bytes: 1, Rows: 1, MinKey: key, MaxKey: key})
	}
	var files []*tampv1.File
	want, root := run.Files, strings.Repeat("r", 100)
	for _, piece := range piecesOf(run, root) {
		files = append(files, piece.Files...)
		piece = proto.CloneOf(piece)
		for i, f := range piece.Files {
			f.Path = fmt.Sprintf("%s/ffffffff/%d/%[2]d-%d.parquet", root, uint64(1<<63), i)
		}
		if piece.SizeVT() > rules.MaxCommandBytes || len(piece.Files) > rules.MaxCommitFiles || rules.CellOf(piece) != rules.CellOf(run) {
			t.Errorf("a piece has %d files in %d bytes", len(piece.Files), piece.SizeVT())
		}
	}
	if !slices.Equal(files, want) {
		t.Errorf("the pieces have %d files of %d, or in another order", len(files), len(want))
	}
}

func TestADigestDoesNotVouchForACopyWhoseTypesAreUnknown(t *testing.T) {
	old := &tampv1.File{ColumnDigest: new(uint64(1)), Checksum: new(uint32(1))}
	if doubtAbout(&tampv1.TableSpec{Format: "parquet", FormatOptions: `{"sort_by":["id"]}`}, old, &tampv1.File{Checksum: new(uint32(2))}) == "" {
		t.Error("a copy with other bytes was taken without --yes")
	}
}
