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

func (s State) findLag(shard uint32) (int, bool) {
	return slices.BinarySearchFunc(s.GetLags(), shard, func(l *wire.Lag, shard uint32) int { return cmp.Compare(l.GetShard(), shard) })
}

// hearOfLag gives the same state in whichever order a shard's leaders are heard.
func (s State) hearOfLag(news *wire.Lag) State {
	lags := slices.Clone(s.GetLags())
	i, known := s.findLag(news.GetShard())
	if !known {
		lags = slices.Insert(lags, i, nil)
	}
	lags[i] = &wire.Lag{Shard: news.GetShard(), Awaited: max(lags[i].GetAwaited(), news.GetAwaited()), SavedMs: max(lags[i].GetSavedMs(), news.GetSavedMs())}
	return s.with(func(c *wire.Chain) { c.Lags = lags })
}

// LagAfter is for shard 0. It reports whether another shard had changes beyond one of its links, and until when that link had all.
func (s State) LagAfter(link *wire.LinkHeader) (wholeMs int64, lags bool) {
	i, known := s.findLag(link.GetShard())
	if !known || link.GetName() >= s.GetLags()[i].GetAwaited() {
		return 0, false
	}
	return max(link.GetTimeMs(), s.GetLags()[i].GetSavedMs()), true
}
