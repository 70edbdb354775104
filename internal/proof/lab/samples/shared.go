package samples

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Several machines can write and check one cell, if it has no late rows. Each makes a Cell with the same seed, writes some
// of its files, and later reads some of the merged ones. What they wrote and what they read must add up to the same.

// A Portion stands for the rows of one file.
type Portion struct {
	Rows, Hash uint64
	// First and Last are set only for a file that was read.
	First, Last Key
}

// Only returns a Cell whose next file is the cell's ith, and which has written nothing yet. It is safe for concurrent use.
func (c *Cell) Only(i int) *Cell {
	return &Cell{Kind: c.Kind, seed: c.seed, names: c.names, nameHashes: c.nameHashes, files: i}
}

// Written returns the rows of the files that this Cell has made.
func (c *Cell) Written() Portion { return Portion{Rows: c.want.rows, Hash: c.want.hash} }

// ReadPortion reads every row of one file, as Check does. It is safe for concurrent use.
func (c *Cell) ReadPortion(data []byte) (p Portion, err error) {
	var found sum
	err = c.read(data, func(name []byte, ms int64, value float64) error {
		if found.rows == 0 {
			p.First = Key{slices.Clone(name), ms}
		}
		found.add(keyHash(xxhash.Sum64(name), ms), value)
		return c.advance(&p.Last, name, ms)
	})
	p.Rows, p.Hash = found.rows, found.hash
	return p, err
}

// CheckPortions compares all that was written with the files of each run, which are in the listing's order.
func (c *Cell) CheckPortions(written []Portion, runs [][]Portion) (rows uint64, err error) {
	for i, run := range runs {
		var last Key
		for j, file := range run {
			if err := c.advance(&last, file.First.Name, file.First.Ms); err != nil {
				return 0, fmt.Errorf("file %d of run %d: %w", j, i, err)
			}
			last = Key{slices.Clone(file.Last.Name), file.Last.Ms}
		}
	}
	found := sumOf(slices.Concat(runs...))
	return found.rows, found.compare(sumOf(written))
}

func sumOf(portions []Portion) (s sum) {
	for _, p := range portions {
		s.rows, s.hash = s.rows+p.Rows, s.hash+p.Hash
	}
	return s
}
