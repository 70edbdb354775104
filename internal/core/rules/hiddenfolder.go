package rules

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A table remembers the folder that it imported from, so that an erasure can search it. But a folder's name may itself be a value
// that is deleted, as in old/customer=alice/. So the table keeps a hash of each name, and the search finds the folder by listing.

const hiddenMark = "\x00"

// HideFolder returns the hashes of the names in a folder's path. It leaves the whole bucket's, and one that is hidden, as it is.
func HideFolder(folder string) string {
	if folder == "" || IsHiddenFolder(folder) {
		return folder
	}
	var hidden strings.Builder
	for name := range strings.SplitSeq(strings.TrimSuffix(folder, "/"), "/") {
		fmt.Fprintf(&hidden, "%s%016x/", hiddenMark, xxhash.Sum64String(name))
	}
	return hidden.String()
}

// IsHiddenFolder reports whether HideFolder made a path.
func IsHiddenFolder(folder string) bool { return strings.HasPrefix(folder, hiddenMark) }
