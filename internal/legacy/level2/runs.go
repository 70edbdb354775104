package level2

import (
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// The values in which the catalog speaks of tables, jobs and runs.
type (
	TableID    = wire.TableID
	JobID      = wire.JobID
	Position   = runstore.Position
	Version    = runstore.Version
	Cell       = runstore.Cell
	Place      = runstore.Place
	Span       = runstore.Span
	Run        = runstore.Run
	File       = runstore.File
	Origin     = runstore.Origin
	Successor  = runstore.Successor
	Facts      = runstore.Facts
	Tombstones = runstore.Tombstones
)
