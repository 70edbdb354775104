package door

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A saturated cluster goes at the pace of its slowest leader, while a slow follower holds nobody up. So a
// door whose member commits far more slowly than others has it give shards away, one at a time.
const (
	// A door that rests less than this has leaders that keep up.
	saturatedRest = 2 * time.Millisecond
	// A member is slow if its entries take this long, and twice as long as another's.
	slowCommit = 20 * time.Millisecond
	// It must be so at every look for this long, which a snapshot or a collection is not.
	slowFor = 600 * time.Millisecond
	// Its shards come back after this long, however busy it is: only leading shows whether it is still slow.
	reliefFor = 30 * time.Second
)

// relief is what the door remembers of its member's pace.
type relief struct {
	keptUpAt time.Duration
	until    time.Duration // It wants no shard back before then.
}

// seekRelief is called at each sweep.
func (d *Door) seekRelief() {
	var own []*link
	// A member's pace is that of its quickest shard, since a hot one would be slow anywhere.
	paces := map[uint64]time.Duration{}
	for _, l := range d.links {
		if l.silent(d.now) || l.commitTime == 0 {
			continue
		}
		if l.leader == d.member {
			own = append(own, l)
		}
		paces[l.leader] = min(cmp.Or(paces[l.leader], l.commitTime), l.commitTime)
	}
	pace := paces[d.member]
	maps.DeleteFunc(paces, func(_ uint64, other time.Duration) bool { return 2*other > pace })
	// One slow shard may only be hot, so the last goes only after others have.
	telling := len(own) > 1 || d.now < d.relief.until
	if d.rest < saturatedRest || !telling || pace < slowCommit || len(paces) == 0 {
		d.relief.keptUpAt = d.now
	}
	if d.now-d.relief.keptUpAt < slowFor {
		return
	}
	d.relief = relief{keptUpAt: d.now, until: d.now + reliefFor}
	slowest := slices.MaxFunc(own, func(a, b *link) int { return cmp.Compare(a.commitTime, b.commitTime) })
	slowest.mustPing = true
	slowest.successors = slices.SortedFunc(maps.Keys(paces), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(paces[a], paces[b]), cmp.Compare(a, b))
	})
}
