package rules

import (
	"regexp"
	"strconv"

	"github.com/quarrystone/tamp/internal/wire"
)

// A table's restore is a producer, whose name has a backup's id or a time, and then the id of the table that it copies.
var restorer = regexp.MustCompile(`^restore \S+T\S+Z (\d+)( split)?$`)

// RestorerPrefix starts the name of such a producer.
const RestorerPrefix = "restore "

// RestoredFrom returns the table that a producer copies, or 0 if it is no restore. Entries are applied by this, so it must never change.
func RestoredFrom(producer string) wire.TableID {
	match := restorer.FindStringSubmatch(producer)
	if match == nil {
		return 0
	}
	id, _ := strconv.ParseUint(match[1], 10, 64) // One that is too large is no table's.
	return wire.TableID(id)
}
