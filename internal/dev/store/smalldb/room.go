package smalldb

// This file says what may be written once the disk is full. The reserve has three layers, and a change may use its own
// layer and those above it:
//
//	top:     objects that take the place of deleted ones
//	middle:  the objects of one segment, so that it can be emptied and removed
//	bottom:  a tombstone for every object, so that deletes always go on
//
// The top layer makes the store behave as a plain disk does. Say that a coordinator deletes its ballast of 64 KiB, to make room
// for the link that lets it delete garbage. That frees nothing yet, since the ballast is a small part of a segment. But the
// delete has earned the right to write 64 KiB, so the link is taken, and goes to the top layer.
type layer int

const (
	forDeletes layer = iota
	forMoves
	forPuts
)

const (
	// Room that is freed comes back to the reserve only in whole pieces. With two, one is always of use.
	topPieces = 2
	// A store that starts on a full disk has forgotten what was deleted. So it starts with the right to write this much.
	firstEarnings = pieceBytes / 4
)

func (c *change) layer() layer {
	switch c.kind {
	case put:
		return forPuts
	case move:
		return forMoves
	}
	return forDeletes
}

// piecesBelow returns how many pieces the layers below one have.
func (d *DB) piecesBelow(l layer) (pieces int64) {
	if l > forDeletes {
		pieces += 1 + d.objects.Load()*(frameHeaderBytes+tombstoneBytes)/pieceBytes
	}
	if l > forMoves {
		pieces += 1 + min(d.held.Load(), d.segmentBytes+maxFrameBytes)/pieceBytes
	}
	return pieces
}

func (d *DB) piecesNeeded() int64 { return d.piecesBelow(forPuts) + topPieces }

// mayUseReserve reports whether a frame would leave the layers below its own whole. Only the writer calls it.
func (d *DB) mayUseReserve(l layer, frameBytes int64) bool {
	left := d.reserve.pieces.Load() * pieceBytes
	if d.active != nil && d.active.wasPiece {
		left += max(0, pieceBytes-d.active.size)
	}
	may := l == forDeletes || left-frameBytes >= d.piecesBelow(l)*pieceBytes
	if l == forPuts {
		d.starved.Store(!may)
	}
	return may
}

// HasRoom reports whether the reserve is whole.
func (d *DB) HasRoom() bool { return d.reserve.fill(d.piecesNeeded()) }

// Admit reports whether so many new bytes may be written to the disk, whether to the database or to a file.
// While the reserve is short, that needs as many bytes to have been deleted.
func (d *DB) Admit(bytes int64) bool {
	if d.HasRoom() {
		d.earned.Store(0)
		return true
	}
	for earned := d.earned.Load(); earned >= bytes; earned = d.earned.Load() {
		if d.earned.CompareAndSwap(earned, earned-bytes) {
			return true
		}
	}
	return false
}

// IsShort is the opposite of HasRoom, but does not try to mend the reserve.
func (d *DB) IsShort() bool { return d.reserve.pieces.Load() < d.piecesNeeded() }

// Earn notes that an object of some size has been deleted. The database does that itself for its own objects.
func (d *DB) Earn(bytes int64) {
	// More room than this comes back to the reserve by itself.
	if d.IsShort() && d.earned.Add(bytes) > pieceBytes {
		d.earned.Store(pieceBytes)
	}
}
