package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// The marker names a process's records as soon as any of its replicas runs. Another may wait in its census all the while,
// as on a wrong folder. It neither votes nor acknowledges, so a disk that lacks those records has missed nothing of that shard.
//
// A second file therefore names, for each shard that waits, the record that a disk must have instead. It has the marker's form.
// Its first pair names the marked writer, and it counts only beside a marker of that writer. So if it is missing, or was left
// behind by an earlier release, every shard is judged by the marker. It can spare a shard a verdict
// of old, but never vouches for one: the shard still needs its census.

// notWaiting is in place of the record of a shard that is judged by the marked writer.
const notWaiting = math.MaxUint64

// has reports whether the log includes a record. Every log has that of no writer.
func (l *Log) has(record *wire.LogWriter) bool { return record.Id == 0 || l.placeOf(record) >= 0 }

// beginWait takes the record that a disk must have for the shard so far, and raises it to the end of a log that includes it.
// A replica that began empty and never ran says nothing of what other disks hold.
func (l *Log) beginWait(shard uint32, needed *wire.LogWriter) {
	state := l.shards[shard].state
	empty := state != nil && state.Origin == wire.Origin_ORIGIN_EMPTY && state.Marker == nil && state.Tenure == wire.Tenure_TENURE_HOLDING
	switch n := len(l.index.Writers); {
	case !l.has(needed) && state.GetOrigin() == wire.Origin_ORIGIN_RECOVERED:
		return // It has run from this disk since, on another machine.
	case l.has(needed) && n > 0 && !empty:
		needed = l.index.Writers[n-1]
	}
	l.waiting[shard] = &wire.LogWriter{Id: needed.Id, LastRecord: needed.LastRecord}
}

// onlyArrives reports whether a replica is still outside its group, and so waits too. A lone one's request may be all that is left of its seat.
func (l *Log) onlyArrives(state *wire.DiskState) bool {
	return !l.cfg.Lone && state.GetTenure() == wire.Tenure_TENURE_ARRIVING
}

// endWait is for a shard that is about to run, or whose seat is gone. Nobody may hear of that before storeWaiting.
func (l *Log) endWait(shard uint32) {
	if l.waiting[shard] != nil {
		l.waiting[shard], l.waitingFor = nil, nil
	}
}

// storeWaiting writes the file if it has changed.
func (l *Log) storeWaiting() error {
	if l.cfg.Marker == nil || l.waitingFor == l.marked {
		return nil
	}
	l.waitingFor = l.marked
	m := l.cfg.Marker
	if l.inMarker == l.marked.Id {
		return errors.Join(l.writeWaiting(m.waiting, l.marked.Id), m.dropWaitingBefore())
	}
	// A third file stands in for as long as the second is ahead of the marker, since a kill may leave them so.
	if err := l.writeWaiting(m.waitingBefore, l.inMarker); err != nil {
		return err
	}
	return l.writeWaiting(m.waiting, l.marked.Id)
}

func (m *Marker) dropWaitingBefore() error {
	if err := unlessMissing(os.Remove(m.waitingBefore.path)); err != nil {
		return fmt.Errorf("%w: %w", ErrMarker, err)
	}
	return nil
}

func (l *Log) writeWaiting(m *Marker, writer uint64) error {
	b := slices.Clone(m.binding)
	for _, record := range append([]*wire.LogWriter{{Id: writer}}, l.waiting...) {
		if record == nil {
			record = &wire.LogWriter{LastRecord: notWaiting}
		}
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, record.Id), record.LastRecord)
	}
	return errors.Join(m.finish(b), m.close())
}

// readWaiting returns nil for each shard that is not known to have waited while the marked writer ran.
func (m *Marker) readWaiting(marked *wire.LogWriter, shards uint32) ([]*wire.LogWriter, error) {
	waiting := make([]*wire.LogWriter, shards)
	if marked.GetId() == 0 {
		return waiting, nil
	}
	pairs, err := m.waiting.readPairs(1 + int(shards))
	if err == nil && pairs != nil && pairs[0][0] != marked.Id {
		pairs, err = m.waitingBefore.readPairs(1 + int(shards))
	}
	if pairs == nil || pairs[0][0] != marked.Id {
		return waiting, err
	}
	for shard, pair := range pairs[1:] {
		if pair[1] != notWaiting {
			waiting[shard] = &wire.LogWriter{Id: pair[0], LastRecord: pair[1]}
		}
	}
	return waiting, nil
}
