package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// An ingest's token lapses if it ends with no word from its holder. The holder has died, or has committed it in a twin.
// A twin can have won the store only while shard 0 was silent. So the uploads under tokens that were issued before the end of
// a silence, and have lapsed, count as an earlier epoch's. Nearly all are garbage, so that lasts only until a later backup has ended.

// Past this, the oldest two ranges are joined, with the tokens between them. Those were swept long ago.
const maxLapsedRanges = 256

var lapsed = registerRecord[wire.Lapsed]("lapsed", nil)

// changeLapsed replaces the record. The change must replace the lists, which a snapshot may share.
func (c *Catalog) changeLapsed(change func(*wire.Lapsed)) {
	had := lapsed.get(c)
	next := &wire.Lapsed{Bounds: had.GetBounds(), Silences: had.GetSilences(), FreedBelow: had.GetFreedBelow()}
	change(next)
	lapsed.set(c, next)
}

// noteLapse takes the first counter of a range, and the one after its last.
func (c *Catalog) noteLapse(first, end uint64) {
	if c.Level() < wire.Level4 || !c.HasStore() {
		return
	}
	c.changeLapsed(func(l *wire.Lapsed) {
		from, _ := slices.BinarySearch(l.Bounds, first)
		to, _ := slices.BinarySearch(l.Bounds, end+1)
		// An end that touches or lies in another range gives way to that one's.
		l.Bounds = slices.Concat(l.Bounds[:from], []uint64{first, end}[from%2:2-to%2], l.Bounds[to:])
		if len(l.Bounds) > 2*maxLapsedRanges {
			l.Bounds = slices.Delete(l.Bounds, 1, 3)
		}
	})
	if d := c.doubtedTokens(); first < d.Below && end > d.First {
		c.countEarlierAgain()
	}
}

func (c *Catalog) hearOfSilence(after string) {
	c.chain = c.chain.HearOfSilence(after)
	c.changeLapsed(func(l *wire.Lapsed) {
		news := &wire.Silence{Below: c.lastCounter + 1, LastHold: c.Backups().GetLast()}
		l.Silences = append(slices.DeleteFunc(slices.Clone(l.Silences), func(s *wire.Silence) bool { return s.LastHold == news.LastHold }), news)
	})
	if c.doubtedTokens().Any() {
		c.countEarlierAgain()
	}
}

// forgetSilences follows the end of a hold.
func (c *Catalog) forgetSilences(hold uint64) {
	for len(lapsed.get(c).GetSilences()) > 0 && lapsed.get(c).Silences[0].LastHold < hold {
		if c.doubtedTokens().Any() {
			c.activity++ // An idle shard sweeps seldom.
			c.countEarlierAgain()
		}
		c.changeLapsed(func(l *wire.Lapsed) { l.FreedBelow, l.Silences = l.Silences[0].Below, l.Silences[1:] })
	}
}

func (c *Catalog) countEarlierAgain() {
	if earlier.get(c).GetCountedIn() != 0 {
		next := table.CloneMessage(earlier.get(c))
		next.CountedIn = 0
		earlier.set(c, next)
	}
}

func (c *Catalog) doubtedTokens() table.DoubtedTokens {
	l := lapsed.get(c)
	if len(l.GetSilences()) == 0 {
		return table.DoubtedTokens{}
	}
	return table.DoubtedTokens{Lapsed: l.Bounds, First: max(l.FreedBelow, c.firstCounter()), Below: l.Silences[len(l.Silences)-1].Below}
}

// SparesLapsed reports whether a silence keeps any token's uploads from the sweep.
func (c *Catalog) SparesLapsed() bool { return c.doubtedTokens().Any() }

// SparedFromSweep returns whether a later state, which may have heard of another silence, keeps a token's uploads from the sweep.
func SparedFromSweep(s *table.SweepFacts, later *Catalog) func(counter uint64) bool {
	if s.Earlier {
		return table.DoubtedTokens{}.Has
	}
	return later.doubtedTokens().Has
}
