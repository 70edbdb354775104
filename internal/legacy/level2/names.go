package level2

import "github.com/quarrystone/tamp/internal/legacy/level2/rules"

// A folder is what a table's paths are made from.
type folder struct {
	root  string
	table TableID
}

func (f folder) names() rules.Folder { return rules.Folder{Root: f.root, Table: f.table} }

func (f folder) path(o Origin, name string) string { return f.names().Path(o, name) }

func (c *Catalog) tableID(number uint64) TableID { return rules.NewTableID(c.shard, number) }
