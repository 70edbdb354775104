package table

import (
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

type ChangedSpan struct {
	Version runstore.Version
	runstore.Span
}

// A Cursor names one version of one table. Ids and versions may be issued again after a loss of
// history, so it has the incarnation too. The zero Cursor names none.
type Cursor struct {
	Incarnation uint32
	Table       wire.TableID
	Version     runstore.Version
	// Columns is a hash of the table's, which change without a new version. It is 0 while a member may not know of it.
	Columns uint64
}

const CursorFormat = "%08x-%d-%d-%x"

func (c Cursor) String() string {
	return strings.TrimSuffix(fmt.Sprintf(CursorFormat, c.Incarnation, c.Table, c.Version, c.Columns), "-0")
}

// An Update takes a follower from one version of a table to another. It may be used on any goroutine.
type Update struct {
	*Image
	Cursor Cursor
	// ChangesOnly is false if the follower needs the whole image.
	ChangesOnly bool
	// Level is the cluster's, which may be above that of a past image.
	Level uint32
	// Pruner is set by a reader that has a filter of rows.
	Pruner *predicate.Pruner
	// MayEncode, if it is set, is asked before Encode works on some runs. It may wait.
	MayEncode func(packedBytes int) bool
	Changes   []ChangedSpan
}
