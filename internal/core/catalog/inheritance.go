package catalog

import "github.com/quarrystone/tamp/internal/wire"

var inheritance = registerRecord[wire.Inheritance]("inheritance", nil)

// Inheritance returns what the shard knew of its store when it rose to level 3, or nil. It must not be changed.
func (c *Catalog) Inheritance() *wire.Inheritance { return inheritance.get(c) }
