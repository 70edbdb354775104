package catalog

import (
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

// queuesSaved reports whether the table's stored header leads to all that has left it.
func (t *tableState) queuesSaved() bool {
	return t.garbage.Last() == t.garbage.Collected() && t.unneeded.Last() == t.unneeded.Collected() && len(t.kept) == 0
}

func (*Catalog) saveQueues(*Table)                      {}
func (*Catalog) moveQueued(uint64, segment.Ref, string) {}
func (*Catalog) eachQueuedRef(func(segment.Ref))        {}
func (*Catalog) needsOfToken(wire.Token)                {}
