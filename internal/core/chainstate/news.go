package chainstate

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// HasHeardOfSilence reports whether the silence after a link of shard 0 is "" or known.
func (s State) HasHeardOfSilence(after string) bool {
	return after == "" || after == s.GetSilentAfter()
}

// HearOfSilence makes it known.
func (s State) HearOfSilence(after string) State {
	return s.with(func(c *wire.Chain) { c.SilentAfter = after })
}

func (s State) findLull(shard uint32) (int, bool) {
	return slices.BinarySearchFunc(s.GetLulls(), shard, func(l *wire.Lull, shard uint32) int { return cmp.Compare(l.GetShard(), shard) })
}

// hearOfLull gives the same state in whichever order a shard's leaders are heard.
func (s State) hearOfLull(news *wire.Lull) State {
	lulls := slices.Clone(s.GetLulls())
	i, known := s.findLull(news.GetShard())
	if !known {
		lulls = slices.Insert(lulls, i, nil)
	}
	lulls[i] = &wire.Lull{Shard: news.GetShard(), Link: max(lulls[i].GetLink(), news.GetLink()), UntilMs: max(lulls[i].GetUntilMs(), news.GetUntilMs())}
	return s.with(func(c *wire.Chain) { c.Lulls = lulls })
}

// WholeUntil is for shard 0. It returns the time until which a link of any shard is known to have all of that shard's changes.
func (s State) WholeUntil(link *wire.LinkHeader) int64 {
	if i, known := s.findLull(link.GetShard()); known && link.GetName() >= s.GetLulls()[i].GetLink() {
		return max(link.GetTimeMs(), s.GetLulls()[i].GetUntilMs())
	}
	return link.GetTimeMs()
}
