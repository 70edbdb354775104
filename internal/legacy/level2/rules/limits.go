package rules

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The limits that docs/limits.md states.
const (
	// MaxShards is the most shards in a cluster.
	MaxShards = 1 << shardBits
	// MaxCommandBytes is the largest request that changes anything.
	MaxCommandBytes = 2 << 20
	// MaxJobPackedBytes is the most metadata in an ordinary job.
	MaxJobPackedBytes = 1 << 20

	// MaxBlockTokens is the most tokens in a block.
	MaxBlockTokens = 8192
	// MaxCommitFiles is the most files in a commit or an import.
	MaxCommitFiles = 10_000
	// MaxReplacedCells is the most cells that one commit replaces.
	MaxReplacedCells = 10_000
	// MaxBackupsKept is the most backups that the settings may keep.
	MaxBackupsKept = 1000

	shardBits       = 6
	maxLabelBytes   = 256
	maxOptionsBytes = 64 << 10
	maxFanIn        = 100
	maxWeight       = 1000
	maxDurationMs   = 366 * 24 * 3_600_000
)

func atMost[N int | uint32 | uint64](what string, n, limit N) error {
	if n > limit {
		return fmt.Errorf("%s is %d, and the limit is %d", what, n, limit)
	}
	return nil
}

func checkText(what, s string, limit int) error {
	if len(s) > limit {
		return fmt.Errorf("%s is %d bytes long, and the limit is %d", what, len(s), limit)
	}
	if !utf8.ValidString(s) {
		return fmt.Errorf("%s is not UTF-8: %q", what, s)
	}
	return nil
}

// checkName accepts any short text that a person can read and type.
func checkName(what, s string) error {
	if err := checkText(what, s, maxLabelBytes); err != nil {
		return err
	}
	if s == "" {
		return fmt.Errorf("%s is empty", what)
	}
	if strings.ContainsFunc(s, unicode.IsControl) {
		return fmt.Errorf("%s has a control character: %q", what, s)
	}
	return nil
}
