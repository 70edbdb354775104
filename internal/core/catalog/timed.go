package catalog

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/table"
)

func newTimedSet() *btree.BTreeG[table.TimedID] {
	return btree.NewBTreeGOptions(table.TimedID.Less, btree.Options{NoLocks: true})
}
