package collector

import (
	"sort"
	"sync"
)

const (
	// A rate is taken over at least this much shard time.
	leastSpanMs = 2000
	// That is half an hour of steady merging, or more.
	maxMergeCounts = 4096
)

// A mergeRate remembers how fast a shard's merges have replaced files. The records of garbage cannot tell: when a backup ends,
// the inputs of an hour's merges all become garbage at the same moment.
type mergeRate struct {
	mu sync.Mutex
	// counts has the total at the times between which it changed, in order.
	counts []mergeCount
}

type mergeCount struct {
	atMs  int64
	files uint64
}

// note takes the shard's time, and its total of merged inputs.
func (m *mergeRate) note(atMs int64, files uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch n := len(m.counts); {
	case n > 0 && (atMs < m.counts[n-1].atMs || files < m.counts[n-1].files): // The shard has taken another history.
		m.counts = nil
	case n > 1 && m.counts[n-2].files == files:
		m.counts = m.counts[:n-1]
	case n == maxMergeCounts:
		m.counts = m.counts[1:]
	}
	m.counts = append(m.counts, mergeCount{atMs, files})
}

// toKeepUpWith returns the files a second that merges replaced while a round's files became garbage, or that they do now if that is more.
func (m *mergeRate) toKeepUpWith(round *Round) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.counts) == 0 || len(round.removals) == 0 {
		return 0
	}
	first, last := round.removals[0].RemovedMs, round.removals[0].RemovedMs
	for i := range round.removals {
		first, last = min(first, round.removals[i].RemovedMs), max(last, round.removals[i].RemovedMs)
	}
	now := m.counts[len(m.counts)-1].atMs
	return max(m.between(first, last), m.between(now, now))
}

// between knows of no merges from before the first count.
func (m *mergeRate) between(fromMs, toMs int64) float64 {
	fromMs = min(fromMs, toMs-leastSpanMs)
	filesAt := func(atMs int64) uint64 {
		after := sort.Search(len(m.counts), func(i int) bool { return m.counts[i].atMs > atMs })
		return m.counts[max(after-1, 0)].files
	}
	return 1000 * float64(filesAt(toMs)-filesAt(fromMs)) / float64(toMs-fromMs)
}
