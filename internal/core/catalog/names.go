package catalog

import "github.com/quarrystone/tamp/internal/core/rules"

// Folder returns the start of every path of the current incarnation. Other shards may have the same one.
func (c *Catalog) Folder() string {
	return string(rules.AppendIncarnationFolder(nil, c.Settings().GetRoot(), c.Incarnation()))
}

// TableFolder returns the start of a table's paths in the current incarnation.
func (c *Catalog) TableFolder(table TableID) string {
	return string(rules.Folder{Root: c.Settings().GetRoot(), Table: table}.AppendFolder(nil, c.Incarnation()))
}

func (c *Catalog) tableID(number uint64) TableID { return rules.NewTableID(c.shard, number) }
