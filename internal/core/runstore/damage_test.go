package runstore

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/pager"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARunWithAFlippedBitIsNeverListedSavedOrCopied(t *testing.T) {
	at := func(position Position) Place { return Place{Cell{"p", 1}, position} }
	record := func(position Position, path string, blobBytes int) []byte {
		return AppendRun(nil, at(position), Origin{1, 1}, []*tampv1.File{{Path: path, Blob: make([]byte, blobBytes)}}, 0)
	}
	add := func(l *List, record []byte) {
		run := First(string(record))
		l.SlabFor(&Pool{}, 1, run.Cell, false).Add(nil, new(firstRecord(run.Record)).Rest(), run.Position, run.Bytes, new(run.Facts()))
	}
	flip := func(packed string) string { return strings.Replace(packed, "file-2", "file-3", 1) }
	inPage := func(blobBytes int) func(*List) {
		return func(l *List) {
			l.Splice(at(1), at(1), string(record(1, "file-2", blobBytes)))
			l.pages.root.data = flip(l.pages.root.data)
		}
	}
	damages := map[string]func(*List){
		"a page":       inPage(0),
		"a large page": inPage(2 * MaxPageBytes),
		"a slab": func(l *List) {
			add(l, record(1, "file-2", 0))
			s := l.slabOf(at(1).Cell)
			packed := flip(s.packed.String())
			s.packed.Reset()
			s.packed.WriteString(packed)
		},
	}
	uses := map[string]func(*List){
		"listed":   func(l *List) { new(l.Frozen()).PackedIn(&tampv1.Cells{}, func(string) bool { return true }) },
		"followed": func(l *List) { new(l.Frozen()).InCell(at(1))(func(*Run) bool { return true }) },
		"saved":    func(l *List) { new(l.Frozen()).FullPages(nil, func([]byte) bool { return true }) },
		"spliced":  func(l *List) { l.Splice(at(2), at(2), string(record(2, "next", 0))) },
		"edited":   func(l *List) { l.Put(at(1), string(record(1, "edited", 2*MaxPageBytes))) },
		"checked":  func(l *List) { l.Check(at(1).Span()) },
		"flushed":  func(l *List) { add(l, record(2, "next", 0)); l.FlushAll() },
	}
	for where, damage := range damages {
		for how, use := range uses {
			t.Run(where+" "+how, func(t *testing.T) {
				l := NewList(new(pager.Pager))
				damage(&l)
				defer func() {
					if got := recover(); got != intact.Complaint("a table's runs") {
						t.Errorf("it ended with %v", got)
					}
				}()
				use(&l)
			})
		}
	}
}
