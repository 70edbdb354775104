package catalog

import "github.com/tidwall/btree"

// A timed puts a table or a block in order by a time, such as that of the table's oldest garbage.
type timed struct {
	timeMs int64
	id     uint64
}

func newTimedSet() *btree.BTreeG[timed] {
	less := func(a, b timed) bool { return a.timeMs < b.timeMs || (a.timeMs == b.timeMs && a.id < b.id) }
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}
