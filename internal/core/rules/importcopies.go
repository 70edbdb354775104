package rules

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/internal/wire"
)

// ImportCopies returns the folder for a table's copies of imported files. An import makes such a copy when a file's path has
// columns that the file lacks. The copy's path is this folder, a folder for the try, and the original's whole path.
// It is outside the root, as every imported path is.
func ImportCopies(root string, table wire.TableID) string {
	return AllImportCopies(root) + strconv.FormatUint(uint64(table), 10) + "/"
}

const tryPrefix, tryDigits = "try-", 16

// WithTry returns the path under which one try writes a copy. shared is a table's ImportCopies and then the original's path.
func WithTry(copies, shared string, try uint64) string {
	return fmt.Sprintf("%s%s%0*x/%s", copies, tryPrefix, tryDigits, try, strings.TrimPrefix(shared, copies))
}

// WithoutTry undoes WithTry. It leaves any other path as it is.
func WithoutTry(copies, path string) string {
	below, isCopy := strings.CutPrefix(path, copies)
	folder, original, _ := strings.Cut(below, "/")
	try, isTry := strings.CutPrefix(folder, tryPrefix)
	if !isCopy || !isTry || len(try) != tryDigits || strings.Trim(try, "0123456789abcdef") != "" || original == "" {
		return path
	}
	return copies + original
}

// OriginalOfCopy returns the path that a copy was made of, whichever cluster and table it was made for.
func OriginalOfCopy(path string) (original string, isCopy bool) {
	for rest := path; ; {
		var found bool
		if _, rest, found = strings.Cut(rest, copiesSuffix); !found {
			return "", false
		}
		table, below, _ := strings.Cut(rest, "/")
		if original := WithoutTry("", below); original != below && table != "" && strings.Trim(table, "0123456789") == "" {
			return original, true
		}
	}
}

// AsOwnCopy is WithoutTry for a copy that may have been made for another table, or under another root.
// It returns the path that this table's own tries at the same original would share.
func AsOwnCopy(copies, path string) string {
	if original, isCopy := OriginalOfCopy(path); isCopy && !strings.HasPrefix(path, copies) {
		return copies + original
	}
	return WithoutTry(copies, path)
}

const copiesSuffix = "-imports/"

// AllImportCopies returns the folder that has every table's ImportCopies.
func AllImportCopies(root string) string { return root + copiesSuffix }

// CommonFolder returns the longest folder that has two paths in it, with its final slash, or "".
func CommonFolder(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:strings.LastIndexByte(a[:n], '/')+1]
}
