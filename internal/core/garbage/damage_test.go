package garbage

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestAHeldRecordWithAFlippedBitIsNeverReadSavedOrCollected(t *testing.T) {
	flip := func(packed string) string { return strings.Replace(packed, "file-1", "file-3", 1) }
	hold := func(l *Log) { l.Collect(&wire.Collected{Through: 1, Hold: []uint64{1}}, func(Record) {}) }
	damages := map[string]func(*Log){
		"a held name":   func(l *Log) { hold(l); l.held[0].Record = []byte(flip(string(l.held[0].Record))) },
		"a held number": func(l *Log) { hold(l); l.held[0].Number ^= 2 },
		"a loaded name": func(l *Log) {
			hold(l)
			*l = Resume(&pager.Pager{}, 1, l.SavedHeld())
			l.held[0].Record = []byte(flip(string(l.held[0].Record)))
		},
	}
	uses := map[string]func(*Log){
		"read":      func(l *Log) { l.All(func(Record) bool { return true }) },
		"saved":     func(l *Log) { l.SavedHeld(); l.Packed(func(uint64, string) bool { return true }) },
		"collected": func(l *Log) { l.Collect(&wire.Collected{Through: 2, Freed: []uint64{1, 3}}, func(Record) {}) },
	}
	for where, damage := range damages {
		for how, use := range uses {
			t.Run(where+" "+how, func(t *testing.T) {
				l := Resume(&pager.Pager{}, 0, nil)
				l.Append(AppendFile(AppendHead(nil, Record{}), runstore.Origin{}, "file-1"), 1, 0)
				damage(&l)
				defer func() {
					if got := recover(); got != intact.Complaint("a table's garbage records") {
						t.Errorf("it ended with %v", got)
					}
				}()
				use(&l)
			})
		}
	}
}
