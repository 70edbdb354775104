package distant

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"
)

const (
	// A range splits at the median of its latest keys.
	keysRemembered = 1024
	// An overload has ended once nothing has been refused for this long.
	calm = 5 * time.Second
)

// An allowance refills evenly, and holds a second's worth. A batch of deletes may overdraw it.
type allowance struct {
	left float64
	at   time.Time
}

func (a *allowance) refill(now time.Time, perSecond float64) {
	a.left, a.at = min(perSecond, a.left+now.Sub(a.at).Seconds()*perSecond), now
}

// A partition is the keys that share allowances.
type partition struct {
	reads, writes             allowance
	overloadedAt, lastRefusal time.Time
	latest                    []string
	seen                      int
}

type limiter struct {
	model Model

	mu sync.Mutex
	// By folder, or by the first key of a range.
	partitions btree.Map[string, *partition]
}

// admit charges a request for each of its keys, unless the partition of one has nothing left.
func (l *limiter) admit(now time.Time, writes bool, keys ...string) bool {
	if l.model.Limits != Folders && l.model.Limits != Ranges {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	charged := make([]*allowance, len(keys))
	for i, key := range keys {
		p, perSecond := l.partitionOf(key), l.model.ReadsPerSecond
		if charged[i] = &p.reads; writes {
			charged[i], perSecond = &p.writes, l.model.WritesPerSecond
		}
		p.remember(key)
		if charged[i].refill(now, perSecond); charged[i].left < 1 {
			l.refuse(now, p)
			return false
		}
	}
	for _, a := range charged {
		a.left--
	}
	return true
}

func (l *limiter) partitionOf(key string) (found *partition) {
	name := ""
	if l.model.Limits == Ranges {
		l.partitions.Descend(key, func(first string, _ *partition) bool { name = first; return false })
	} else if parts := strings.SplitAfterN(key, "/", 3); len(parts) == 3 {
		name = parts[0] + parts[1]
	}
	if found, _ = l.partitions.Get(name); found == nil {
		found = &partition{}
		l.partitions.Set(name, found)
	}
	return found
}

func (p *partition) remember(key string) {
	if len(p.latest) < keysRemembered {
		p.latest = append(p.latest, key)
	} else {
		p.latest[p.seen%keysRemembered] = key
	}
	p.seen++
}

// refuse splits a range whose overload has lasted. Keys that only rise all go to the upper half, and gain nothing.
func (l *limiter) refuse(now time.Time, p *partition) {
	if now.Sub(p.lastRefusal) > calm {
		p.overloadedAt = now
	}
	if p.lastRefusal = now; l.model.Limits != Ranges || now.Sub(p.overloadedAt) < l.model.SplitAfter {
		return
	}
	slices.Sort(p.latest)
	if middle := p.latest[len(p.latest)/2]; middle != p.latest[0] {
		l.partitions.Set(middle, &partition{reads: p.reads, writes: p.writes})
	}
	*p = partition{reads: p.reads, writes: p.writes}
}

func (l *limiter) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.partitions.Len()
}
