package merging

import (
	"fmt"
	"math/rand/v2"
)

// A Block describes rows that a file stores together, and that a merge may copy without decoding them.
// Its writer recorded all this as it saw the rows.
type Block struct {
	First, Last []byte
	Sum
	// Repeats is set if two of the rows have the same key.
	Repeats bool
	// Checksum is of the stored bytes. It ties the rest to them.
	Checksum uint32
}

// MayCopy reports whether the job keeps all of a block's rows as they are, in one output, provided that no other input has a
// key in the block's range. deleted has the keys that the job takes out of the block's run, and must not have passed the first.
func (l *Ledger) MayCopy(b *Block, deleted *KeySieve) bool {
	switch {
	case l.folds, b.Repeats && !l.AppendOnly, b.Tombstones > 0 && (l.DropsTombstones || l.AppendOnly):
		return false
	case l.Slice.Below(b.First), l.Slice.Beyond(b.Last):
		return false
	case len(deleted.Filters) > 0 && (deleted.Has(b.First) || !deleted.Holds(b.Last)):
		return false
	}
	cuts := l.cuts
	cuts.Pass(b.First)
	return !cuts.Reached(b.Last)
}

// SpotCheck reports whether a block that is being copied should also be decoded, and compared with its description.
// A checksum cannot show that the block's writer was faulty.
func SpotCheck() bool { return rand.N(oneIn) == 0 }

// Copies checks the blocks that were copied into one output. A copied block's rows are never seen, so its sum is only carried over,
// and would be right even if the writer had left the block out. So the finished output's own blocks are read, and compared with these.
type Copies struct {
	noted []copied
	found int
}

type copied struct {
	Sum
	checksum uint32
}

// Note adds a block that was given to the output's writer.
func (c *Copies) Note(b *Block) { c.noted = append(c.noted, copied{b.Sum, b.Checksum}) }

// Len returns how many blocks were noted.
func (c *Copies) Len() int { return len(c.noted) }

// Found takes each of the output's blocks in order, and reports whether it is the next of those that were copied.
// The caller compares the block's stored bytes with its checksum, and the sum of all blocks with the output's.
func (c *Copies) Found(b *Block) bool {
	if c.found == len(c.noted) || c.noted[c.found] != (copied{b.Sum, b.Checksum}) {
		return false
	}
	c.found++
	return true
}

// End fails unless every block that was noted has been found.
func (c *Copies) End() error {
	if c.found < len(c.noted) {
		return fmt.Errorf("it lacks block %d of the %d that were copied into it", c.found+1, len(c.noted))
	}
	return nil
}
