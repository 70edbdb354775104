package catalog_test

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Package legacy imports the catalog, so only an outside test can lend it to those inside.
func init() {
	catalog.FromLevel1 = func(settings *tampv1.Settings, entries ...*wire.Entry) (*catalog.Catalog, error) {
		old := legacy.New(&tampv1.Genesis{Incarnation: 1, Level: 1, Settings: settings}, 0)
		for _, entry := range entries {
			data := wire.EncodeEntry(entry)
			// That level's header lacks the last byte, which says that the entry is undated.
			header := len(wire.EncodeEntry(&wire.Entry{TimeMs: entry.TimeMs, AgeMs: entry.AgeMs}))
			data = slices.Concat([]byte{1}, data[1:header-1], data[header:])
			if err := old.Replay(data); err != nil {
				return nil, err
			}
		}
		return old.Convert()
	}
}
