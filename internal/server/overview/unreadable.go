package overview

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// unreadableWarnings names each table that lists a file which a recovery or a move has given up.
func unreadableWarnings(shards []*tampv1.ShardStatus) (warnings []string) {
	for _, s := range shards {
		for _, t := range s.GetUnreadableTables() {
			warnings = append(warnings, fmt.Sprintf(`Table %q cannot be read, because the store lacks %s of it. Run "tamp table rebuild %s".`,
				t.Name, words.Plural(t.MissingFiles, "file"), t.Name))
		}
	}
	return warnings
}
