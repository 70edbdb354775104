package replica

import (
	"math"
	"testing"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestAnEntryWithAFlippedBitIsNeverSentWrittenOrApplied(t *testing.T) {
	damages := map[string]func(*memoryLog){
		"its data": func(l *memoryLog) { l.entries[0].Data[1] ^= 2 },
		"its term": func(l *memoryLog) { *l.entries[0].Term ^= 2 },
	}
	uses := map[string]func(*Replica){
		"sent":    func(r *Replica) { _, _ = r.log.Entries(2, 3, math.MaxUint64) },
		"written": func(r *Replica) { r.log.handed, r.disk.dirty = 1, true; r.nextWrite() },
		"applied": func(r *Replica) { r.applier.index = 1; r.log.commit = r.log.last().Index; r.applySome() },
	}
	for where, damage := range damages {
		for how, use := range uses {
			t.Run(where+" "+how, func(t *testing.T) {
				r := &Replica{}
				r.log.reset(nil)
				r.log.add(entriesFromWire([]*wire.LogEntry{{Index: 1, Term: 1}, {Index: 2, Term: 1, Data: []byte{kindMachine, 'A'}}}))
				r.log.dropThrough(1)
				damage(&r.log)
				defer func() {
					if got := recover(); got != intact.Complaint("a shard's log entries") {
						t.Errorf("it ended with %v", got)
					}
				}()
				use(r)
			})
		}
	}
}
