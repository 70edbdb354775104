package s3store

import "math"

// A store that is at a limit refuses what is sent beyond it, so sending less ends the refusals. A store in trouble refuses
// a share of whatever it gets, and sending less only stops the work. A refusalMeter tells the two apart.
// See journal/pacing-by-the-share-refused.md.

const (
	// So large a share of refusals is always tolerated, since retries cost less than a lower rate would.
	toleratedShare = 0.05
	// The share is compared between spans of so many cuts.
	cutsInASpan = 4
	// Cuts are futile once they have left this share of the rate, and as many requests as before are refused. Processes that
	// share a limit drift apart by less.
	futileShare = 0.3
	// A background share halves in so many cuts, in case a real limit has taken its place.
	backgroundCuts = 16
)

// A refusalMeter follows the answers to one pacer's requests. The zero value has seen none.
type refusalMeter struct {
	excess float64
	// background is a share that cuts did not lower, or 0.
	background float64
	// before is the span with the highest rate, of those in a row that had about the same share.
	span, before span
}

// A span is the time of a few cuts in a row.
type span struct {
	answers, refused float64
	cuts             int
	// firstRate is the rate before its first cut.
	firstRate float64
}

func (s span) share() float64 { return s.refused / s.answers }

// add takes an answer, of which a part from 0 to 1 was a refusal. It returns how many refusals there have
// lately been beyond the tolerated share.
func (m *refusalMeter) add(refused float64) (excess float64) {
	tolerated := min(toleratedShare+1.5*m.background, (1+2*m.background)/3)
	if m.excess = max(m.excess+refused-tolerated, 0); m.span.cuts > 0 || m.before.cuts > 0 {
		m.span.answers, m.span.refused = m.span.answers+1, m.span.refused+refused
	}
	return m.excess
}

// noteCut takes the rates before and after a cut. If the last cuts did not lower the share that is refused, the meter
// tolerates that share from now on, and returns the rate to go back to. Otherwise it returns 0.
func (m *refusalMeter) noteCut(from, to float64, isLeast bool) (undoTo float64) {
	m.background *= math.Exp2(-1.0 / backgroundCuts)
	if m.excess = 0; m.span.cuts == 0 {
		m.span.firstRate = from
	}
	if m.span.cuts++; m.span.cuts < cutsInASpan {
		return 0
	}
	earlier, latest := m.before, m.span
	m.span = span{}
	// Far above a limit, the share that is refused hardly falls, but the share that is accepted doubles.
	helped := latest.share() < 0.6*earlier.share() || 1-latest.share() > 1.5*(1-earlier.share()) || latest.share() > 0.75
	if earlier.cuts == 0 || helped || latest.firstRate > earlier.firstRate {
		m.before = latest
		return 0
	}
	if !isLeast && to > futileShare*earlier.firstRate {
		return 0
	}
	m.background, m.before = min(earlier.share(), latest.share()), span{}
	return earlier.firstRate
}

// forgetCuts follows a calm, after which earlier shares say nothing.
func (m *refusalMeter) forgetCuts() { m.span, m.before = span{}, span{} }
