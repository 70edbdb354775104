// Package builtin lists the formats that come with Tamp.
package builtin

import (
	"fmt"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Formats are those that tamp itself can write, scan and merge.
var Formats = []format.Format{sstable.Format, parquet.Format}

// Of returns a table's format, or an error if that is not built in.
func Of(table *tampv1.TableSpec) (format.Format, error) {
	var names []string
	for _, f := range Formats {
		if f.Name() == table.Format {
			return f, nil
		}
		names = append(names, f.Name())
	}
	return nil, fmt.Errorf("the format of table %q is %q, and only %q are built in, so it needs your own writers, readers and workers", table.Name, table.Format, names)
}
