package catalog

import (
	"regexp"
	"strconv"
	"strings"
)

// A pack is shared, so what keeps a deletion's rows may be another table. packholders.go names that in these words.
var namedKeeper = regexp.MustCompile(`(a file of|the pause of deleting in) table ("(?:[^"\\]|\\.)*")`)

// ConfineKeeper takes the names of tables outside a prefix out of a text that says what keeps some rows.
func ConfineKeeper(text, prefix string) string {
	return namedKeeper.ReplaceAllStringFunc(text, func(words string) string {
		parts := namedKeeper.FindStringSubmatch(words)
		if name, _ := strconv.Unquote(parts[2]); strings.HasPrefix(name, prefix) {
			return words
		}
		return parts[1] + " another table"
	})
}
