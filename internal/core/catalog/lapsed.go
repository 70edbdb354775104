package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file keeps the uploads of writers that vanished during an outage of the store, although they look like orphans.
//
// Two copies of a cluster can share a store. Suppose that copy A issues token 7 and then loses the store for a minute.
// Meanwhile copy B takes over the store, and the writer commits its upload there. The store is then rolled back, which
// erases B's links. When A returns, it sees no trace of B, and token 7 has lapsed: it has run out with no word from its
// writer. Sweeping that upload would destroy the last copy of acknowledged rows.
//
// B can have had the store only while A's shard 0 wrote no link, which is called a silence. So A keeps the uploads of
// lapsed tokens that were issued before a silence ended, as it keeps those of an earlier epoch. Nearly all of them are
// real garbage, so A keeps them only until a later backup has ended.

// Past this, the oldest two ranges are joined, with the tokens between them. Those were swept long ago.
const maxLapsedRanges = 256

var lapsed = registerRecord[wire.Lapsed]("lapsed", nil)

// changeLapsed replaces the record. The change must replace the lists, which a snapshot may share.
func (hist *shardHistory) changeLapsed(change func(*wire.Lapsed)) {
	had := lapsed.get(hist.parts)
	next := &wire.Lapsed{Bounds: had.GetBounds(), Silences: had.GetSilences(), FreedBelow: had.GetFreedBelow()}
	change(next)
	lapsed.set(hist.parts, next)
}

// noteLapse takes the first counter of a range, and the one after its last.
func (ap *applier) noteLapse(first, end uint64) {
	if ap.Level() < wire.Level4 || !ap.HasStore() {
		return
	}
	ap.history.changeLapsed(func(l *wire.Lapsed) {
		from, _ := slices.BinarySearch(l.Bounds, first)
		to, _ := slices.BinarySearch(l.Bounds, end+1)
		// An end that touches or lies in another range gives way to that one's.
		l.Bounds = slices.Concat(l.Bounds[:from], []uint64{first, end}[from%2:2-to%2], l.Bounds[to:])
		if len(l.Bounds) > 2*maxLapsedRanges {
			l.Bounds = slices.Delete(l.Bounds, 1, 3)
		}
	})
	if d := ap.history.doubtedTokens(); first < d.Below && end > d.First {
		ap.history.doubtAgain()
	}
}

func (ap *applier) hearOfSilence(after string) {
	ap.history.chain = ap.history.chain.HearOfSilence(after)
	ap.history.changeLapsed(func(l *wire.Lapsed) {
		news := &wire.Silence{Below: ap.lastCounter + 1, LastHold: ap.holds.Backups().GetLast()}
		l.Silences = append(slices.DeleteFunc(slices.Clone(l.Silences), func(s *wire.Silence) bool { return s.LastHold == news.LastHold }), news)
	})
	if ap.history.doubtedTokens().Any() {
		ap.history.doubtAgain()
	}
}

// forgetSilences follows the end of a hold.
func (hist *shardHistory) forgetSilences(hold uint64) {
	for len(lapsed.get(hist.parts).GetSilences()) > 0 && lapsed.get(hist.parts).Silences[0].LastHold < hold {
		if hist.doubtedTokens().Any() {
			hist.activity++ // An idle shard sweeps seldom.
			hist.countEarlierAgain()
		}
		hist.changeLapsed(func(l *wire.Lapsed) { l.FreedBelow, l.Silences = l.Silences[0].Below, l.Silences[1:] })
	}
}

func (hist *shardHistory) countEarlierAgain() {
	if earlier.get(hist.parts).GetCountedIn() != 0 {
		next := table.CloneMessage(earlier.get(hist.parts))
		next.CountedIn = 0
		earlier.set(hist.parts, next)
	}
}

func (hist *shardHistory) doubtedTokens() table.DoubtedTokens {
	l := lapsed.get(hist.parts)
	if len(l.GetSilences()) == 0 {
		return table.DoubtedTokens{}
	}
	return table.DoubtedTokens{Lapsed: l.Bounds, First: max(l.FreedBelow, hist.firstCounter()), Below: l.Silences[len(l.Silences)-1].Below}
}

// SparesLapsed reports whether a silence keeps any token's uploads from the sweep.
func (rd *Reader) SparesLapsed() bool { return rd.history.doubtedTokens().Any() }

// SparedFromSweep returns whether a later state, which may have heard of another silence, keeps a token's uploads from the sweep.
func SparedFromSweep(s *table.SweepFacts, later *Reader) func(counter uint64) bool {
	if s.Earlier {
		return table.DoubtedTokens{}.Has
	}
	return later.history.doubtedTokens().Has
}
