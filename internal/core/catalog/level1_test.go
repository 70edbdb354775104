package catalog_test

import (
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
			data[0] = 1
			if err := old.Replay(data); err != nil {
				return nil, err
			}
		}
		return old.Convert()
	}
}
