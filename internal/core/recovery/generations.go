package recovery

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/wire"
)

// Generations holds the latest generation known of each seat, by rising id. Its elements are replaced, never changed.
//
// A recovery counts only replies from members that have stored its new generation, and they refuse every
// earlier one from then on. That cuts off the seat's messages from before the recovery, however
// late they come, and its old machine, should that return with a marker that matches its own disk.
type Generations []*wire.Generation

// CompareGenerations orders generations. The nonce makes the order total, so two cannot both be the latest.
// The epoch comes last, so a recovery supersedes every handover of the generations before it.
func CompareGenerations(a, b *wire.Generation) int {
	return cmp.Or(cmp.Compare(a.GetGeneration(), b.GetGeneration()), cmp.Compare(a.GetNonce(), b.GetNonce()), cmp.Compare(a.GetEpoch(), b.GetEpoch()))
}

// SameGeneration reports whether two are one generation, under any holders. Nil is none.
func SameGeneration(a, b *wire.Generation) bool {
	return a != nil && b != nil && a.GetGeneration() == b.GetGeneration() && a.GetNonce() == b.GetNonce()
}

// CompareHolders orders generations by whose holder has the later right to the seat. Two members can
// have been given one epoch only if an override lost the record of the first.
func CompareHolders(a, b *wire.Generation) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetHolder(), b.GetHolder()))
}

// NewGenerations returns the generations of the given seats, starting from those on the disk.
func NewGenerations(seats []uint64, stored []*wire.Generation) Generations {
	g := make(Generations, len(seats))
	copy(g, stored)
	for place, seat := range seats {
		if known := g[place]; known.GetSeat() == 0 {
			g[place] = &wire.Generation{Generation: known.GetGeneration(), Nonce: known.GetNonce(), Seat: seat, Holder: seat}
		}
	}
	return g
}

// Learn records a seat's generation, and reports whether it is later than the one known.
func (g Generations) Learn(place int, generation *wire.Generation) bool {
	later := CompareGenerations(generation, g[place]) > 0
	if later {
		g[place] = generation
	}
	return later
}

// Begin gives a seat a generation that supersedes the one known.
func (g Generations) Begin(place int, nonce uint64) {
	known := g[place]
	g[place] = &wire.Generation{Generation: known.Generation + 1, Nonce: nonce, Seat: known.Seat, Holder: known.Holder, Epoch: known.Epoch}
}

// Assign continues a seat's generation under a holder and an epoch.
func (g Generations) Assign(place int, holder, epoch uint64) {
	known := g[place]
	g[place] = &wire.Generation{Generation: known.Generation, Nonce: known.Nonce, Seat: known.Seat, Holder: holder, Epoch: epoch}
}
