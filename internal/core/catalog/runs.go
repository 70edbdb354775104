package catalog

import "github.com/quarrystone/tamp/internal/core/runstore"

// The values in which the catalog speaks of runs.
type (
	Cell       = runstore.Cell
	Place      = runstore.Place
	Span       = runstore.Span
	Run        = runstore.Run
	File       = runstore.File
	Origin     = runstore.Origin
	Facts      = runstore.Facts
	Weight     = runstore.Weight
	Tombstones = runstore.Tombstones
)
