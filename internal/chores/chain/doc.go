// Package chain reads and writes the objects in which the store holds each shard's history.
// It decides nothing: the shipper, a takeover and readers of the past all go through it.
//
//	ROOT/chain/ID/SHARD/TURN-RANDOM-0             a claim, which is empty
//	ROOT/chain/ID/SHARD/TURN-RANDOM-N             a link: committed log, and its parent's name and hash
//	ROOT/chain/ID/SHARD/TURN-RANDOM-N.checkpoint  a manifest of the state after that link's last entry
//	ROOT/chain/ID/SHARD/TURN-RANDOM-N.piece-K     a piece of that state
//
// No object changes, and names sort in the order of turns and numbers. A turn's first link may have any earlier parent,
// or none. Each later one's parent is the link before it. A link is whole if it has a checkpoint or its parent is
// whole, and the head is the highest whole link. A checkpoint lies beside its link, so links go on while it is written.
//
// A link with no parent usually has no entries either. One that begins an epoch may: its checkpoint is then of the state
// before them, which the epoch's tag needs.
//
// # Listings of several pages
//
// A listing is not taken at one moment, and need not be. It goes up the names, and trimming only removes what lies
// below a checkpoint that is already there. So if something ahead of a listing is trimmed, the listing comes to that
// checkpoint or a later one. For the same reason it ends at a name at least as high as any that was there when it began.
// An object that was listed and is gone when it is read proves nothing, so the search starts again.
//
// # Faults
//
// An object with any other name is a stray, and one that fails its checksums twice is damaged. Both are reported, and
// count as absent. One that a later release wrote is neither: it stops the reader.
package chain
