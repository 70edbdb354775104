package catalog

import "github.com/quarrystone/tamp/internal/core/rules"

// Folder returns the start of every path of the current incarnation. Other shards may have the same one.
func (rd *Reader) Folder() string {
	return string(rules.AppendIncarnationFolder(nil, rd.Settings().GetRoot(), rd.Incarnation()))
}

// TableFolder returns the start of a table's paths in the current incarnation.
func (sh *shared) TableFolder(table TableID) string {
	return string(rules.Folder{Root: sh.Settings().GetRoot(), Table: table}.AppendFolder(nil, sh.Incarnation()))
}

func (sh *shared) tableID(number uint64) TableID { return rules.NewTableID(sh.shard, number) }
