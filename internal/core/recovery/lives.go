package recovery

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/wire"
)

// Lives holds the latest life known of each member, by rising member id.
//
// A recovery counts only replies from members that have stored its new life, and they refuse every
// earlier one from then on. That cuts off the member's messages from before the recovery, however
// late they come, and its old machine, should that return with a marker that matches its own disk.
type Lives []*wire.Life

// CompareLives orders lives. The nonce makes the order total, so two cannot both be the latest.
func CompareLives(a, b *wire.Life) int {
	return cmp.Or(cmp.Compare(a.GetGeneration(), b.GetGeneration()), cmp.Compare(a.GetNonce(), b.GetNonce()))
}

// NewLives returns the lives of a group of the given size, starting from those on the disk.
func NewLives(size int, stored []*wire.Life) Lives {
	lives := make(Lives, size)
	for i := range lives {
		lives[i] = &wire.Life{}
	}
	copy(lives, stored)
	return lives
}

// Learn records a member's life, and reports whether it is later than the one known.
func (l Lives) Learn(member int, life *wire.Life) bool {
	later := CompareLives(life, l[member]) > 0
	if later {
		l[member] = life
	}
	return later
}

// Begin gives a member a life that supersedes the one known.
func (l Lives) Begin(member int, nonce uint64) {
	l[member] = &wire.Life{Generation: l[member].GetGeneration() + 1, Nonce: nonce}
}
