package migration

import (
	"fmt"
	"time"
)

// The third release's shard 0 stamps every 4 s, and the second's every 30 s, so that one is watched so many times as long.
const slowStamps = 4

// A watch has the pulses of some clusters at its start.
type watch struct {
	tenure uint64
	until  time.Time
	pulses map[uint64]uint64
}

// isAlone reports whether nothing that shares the cluster's files still runs an earlier release. If something does, it says so.
func (m *migrator) isAlone(v view, r *records, relatives map[uint64]uint64) (why string, alone bool) {
	now, next := m.env.Now(), m.newWatch(v, r, relatives)
	if m.watch.pulses == nil || m.watch.tenure != v.GetTenure() {
		m.watch = next
	}
	for _, id := range r.ids() {
		if next.pulses[id] > m.watch.pulses[id] {
			m.watch = next
			return fmt.Sprintf("cluster %016x, which shares this one's files, still runs an earlier release. Stop it, or upgrade it too", id), false
		}
	}
	if now.Before(m.watch.until) {
		return v.GetHeldUp(), false
	}
	return "", true
}

func (m *migrator) newWatch(v view, r *records, relatives map[uint64]uint64) watch {
	w := watch{tenure: v.GetTenure(), pulses: map[uint64]uint64{}}
	for _, id := range r.ids() {
		other, from, length := r.of(id), m.env.Now(), m.cfg.Watch*3/2
		_, related := relatives[id]
		switch own := id == v.chainID; {
		case other.pulse == 0, !own && (!related || v.accepted):
			continue
		case own && v.GetEpoch().GetNumber() == 0:
			continue // Without a cold start these are the cluster's own disks, so there is no original to watch for.
		case own && !v.accepted:
			from = m.startedAt // Any stamp that an original has written since then is one that the log never named.
		}
		if !other.hasOrigin {
			length *= slowStamps
		}
		if w.pulses[id] = other.pulse; from.Add(length).After(w.until) {
			w.until = from.Add(length)
		}
	}
	return w
}
