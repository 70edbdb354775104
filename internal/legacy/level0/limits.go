package level0

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// The limits that docs/limits.md states.
const (
	// MaxShards is the most shards in a cluster.
	MaxShards = 1 << shardBits

	shardBits         = 6
	maxTables         = 1_000_000 // In a shard.
	maxProducers      = 100_000   // In a table.
	maxRefusedResults = 64        // Under one ingest lease.
	maxLabelBytes     = 256
	maxOptionsBytes   = 64 << 10
	maxShardFormats   = 256
	maxFanIn          = 100
	maxJobPackedBytes = 1 << 20
	maxDurationMs     = 366 * 24 * 3_600_000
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

// CheckTableName reports why a table cannot have this name.
func CheckTableName(name string) error { return checkName("the table's name", name) }

func checkSpec(spec *tampv1.TableSpec) error {
	if _, known := tampv1.MergeRule_name[int32(spec.GetMergeRule())]; !known {
		return fmt.Errorf("merge rule %d is unknown", spec.GetMergeRule())
	}
	return cmp.Or(CheckTableName(spec.GetName()), checkName("the format", spec.GetFormat()),
		checkText("the format's options", spec.GetFormatOptions(), maxOptionsBytes), checkPolicy(spec.GetPolicy()))
}

func checkPolicy(p *tampv1.Policy) error {
	if p.GetFanIn() == 1 {
		return errors.New("the fan-in is 1, and a merge needs at least 2 runs")
	}
	return cmp.Or(atMost("the fan-in", p.GetFanIn(), maxFanIn), atMost("the quiet time in ms", p.GetQuietMs(), maxDurationMs))
}
