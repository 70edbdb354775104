package rules

import (
	"fmt"
	"path"
	"strings"
)

const deletedInputMark = "deleted."

// UnnamedInput returns the path that stands, in a trace, for an input which Tamp has deleted and no longer names. No object has it,
// so a rebuild finds that input lost. The prefix is that of the merge's outputs.
func UnnamedInput(prefix string, index int) string {
	folder, name := path.Split(prefix)
	// With a dash, it would pass for an output.
	token, _, _ := strings.Cut(name, "-")
	return fmt.Sprintf("%s%s%d.of.%s", folder, deletedInputMark, index+1, token)
}

// IsUnnamedInput reports whether UnnamedInput may have returned a path. An imported object can have such a name too.
func IsUnnamedInput(file string) bool {
	name := path.Base(file)
	return strings.HasPrefix(name, deletedInputMark) && strings.Contains(name, ".of.")
}
