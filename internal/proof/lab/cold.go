package lab

import (
	"math/bits"
	"slices"
)

// residents numbers the cells that were listed before the run. Entry i counts those of the tables up to i.
type residents []uint64

// isCold reports whether the job or listing with this hash goes to a resident cell.
func (b *bench) isCold(hash uint64) bool {
	return len(b.residents) > 0 && fraction(mix(hash, 3)) < b.cold
}

// coldCell returns the nth of an order of the resident cells that is far from theirs. None comes again until all have.
func (b *bench) coldCell(n uint64) (t *table, window int64) {
	const prime = 1<<61 - 1
	high, low := bits.Mul64(n, prime)
	cell := bits.Rem64(high, low, b.residents[len(b.residents)-1])
	i, _ := slices.BinarySearch(b.residents, cell+1)
	return b.tables[i], int64(b.residents[i] - 1 - cell)
}
