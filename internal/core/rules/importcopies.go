package rules

import (
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/internal/wire"
)

// ImportCopies returns the folder for a table's copies of imported files. An import makes such a copy when a file's path has
// columns that the file lacks. The copy's path is this folder and then the original's whole path. It is outside the root, as every imported path is.
func ImportCopies(root string, table wire.TableID) string {
	return AllImportCopies(root) + strconv.FormatUint(uint64(table), 10) + "/"
}

// AllImportCopies returns the folder that has every table's ImportCopies.
func AllImportCopies(root string) string { return root + "-imports/" }

// CommonFolder returns the longest folder that has two paths in it, with its final slash, or "".
func CommonFolder(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:strings.LastIndexByte(a[:n], '/')+1]
}
