package recovery

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/wire"
)

// A voucher stands in for the sync marker across a clean stop, which may be followed by a reboot or a new container.
//
//  1. The replica stops Raft, and stores a voucher that names one peer, the keeper. It promises nothing after that.
//  2. Once that write and its marker are done, it sends the voucher to the keeper, which stores it.
//  3. A boot that finds a voucher on its disk claims it, with or without a marker. The keeper grants one claim, and
//     syncs that before it says so. Only then does the replica start, in the same generation.
//
// So a disk with a voucher that is still unclaimed is the seat's latest, and of its copies only one starts. The keeper
// answers only while it runs Raft in the generation that the voucher names, so it has forgotten no claim.
//
// Two keepers would not do, nor would a marker in place of the claim: the replica could then run with one peer while
// another, which is cut off, still vouched for its old disk.

// MarkersClaim is the claim of a boot whose sync marker fits its disk. Any other boot's is random.
// The marker moves on before the replica runs, so it may be made again after a crash.
const MarkersClaim = 1

// Keep returns what a keeper holds for a seat after a voucher has been left or claimed.
func Keep(held, asked *wire.Voucher, keeper *wire.Generation) *wire.Voucher {
	if CompareGenerations(asked.GetKeeper(), keeper) != 0 {
		return held
	}
	switch order := cmp.Or(CompareGenerations(asked.GetOf(), held.GetOf()), cmp.Compare(asked.GetNumber(), held.GetNumber())); {
	case asked.GetName() == held.GetName() && held.GetClaim() == 0:
		return asked
	case order > 0 && asked.GetClaim() <= MarkersClaim:
		// If it never arrived, its write may have come just before a crash, and been undone since. Only the marker rules that out.
		return asked
	}
	return held
}

// Granted reports whether a keeper that holds one voucher has done what was asked.
func Granted(held, asked *wire.Voucher) bool {
	return asked.GetName() == held.GetName() && asked.GetClaim() == held.GetClaim()
}
