package level2

import (
	"cmp"

	"github.com/tidwall/btree"
)

// A timed puts a table, a block or a page of verdicts in order by a time, such as that of the table's oldest garbage.
type timed struct {
	timeMs int64
	id     uint64
}

func (a timed) compare(b timed) int {
	return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), cmp.Compare(a.id, b.id))
}

func (a timed) less(b timed) bool { return a.compare(b) < 0 }

func newTimedSet() *btree.BTreeG[timed] {
	return btree.NewBTreeGOptions(timed.less, btree.Options{NoLocks: true})
}
