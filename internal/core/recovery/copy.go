package recovery

import "github.com/quarrystone/tamp/internal/wire"

// Copy gathers a donor's log in memory until it covers a proof's target. The member's own log is
// not touched meanwhile, so a crash or a failed donor costs only the work.
//
// Each request names the end of what has been gathered, and the donor answers only if it holds that
// position. The result is therefore a prefix of one log, even if the donor's changes underneath.
type Copy struct {
	Proof
	// Entries follow Start.
	Start   Position
	Entries []*wire.LogEntry
	// Whole says that none of the member's own log stays. Start is then the end of the donor's
	// state, or zero if the donor has its log from the beginning. Otherwise Start is in the member's own log.
	Whole bool
	// Offer is set while the donor's state is awaited. Nothing is requested until StartFrom.
	Offer *wire.SnapshotOffer

	commit  Position
	request uint64
}

// NewCopy starts from the member's last entry. Should the donor lack that, it falls back to the
// last committed entry, and then to the donor's state.
func NewCopy(proof Proof, last, commit Position, random uint64) *Copy {
	return &Copy{Proof: proof, Start: last, commit: commit, request: random}
}

// End returns the last position gathered.
func (c *Copy) End() Position {
	if len(c.Entries) == 0 {
		return c.Start
	}
	return PositionOf(c.Entries[len(c.Entries)-1])
}

// Done reports whether the entries are all here.
func (c *Copy) Done() bool { return c.Offer == nil && c.End().Covers(c.Target) }

// Request returns the next request to the donor. It may be sent many times.
func (c *Copy) Request() *wire.Fetch { return &wire.Fetch{Id: c.request, After: c.End().Wire()} }

// Expects reports whether a message answers the current request.
func (c *Copy) Expects(from uint64, f *wire.Fetched) bool {
	return from == c.Donor && f.GetId() == c.request && !c.Done()
}

// Add takes an expected answer. It returns false if the donor no longer has the log that it reported.
func (c *Copy) Add(f *wire.Fetched) bool {
	c.request++
	c.Term = max(c.Term, f.GetTerm())
	switch {
	case f.GetFound():
		c.Entries = append(c.Entries, f.GetEntries()...)
		return len(f.GetEntries()) > 0
	case c.Whole || len(c.Entries) > 0:
		return false
	case c.Start != c.commit:
		c.Start = c.commit
	default:
		c.Whole, c.Offer, c.Start = true, f.GetOffer(), Position{}
	}
	return true
}

// StartFrom says where the donor's state ends, once it has arrived.
func (c *Copy) StartFrom(end Position) { c.Start, c.Offer = end, nil }
