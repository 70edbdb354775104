package top

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/quarrystone/tamp/internal/core/usage"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Member is one member's own answer, or else why it gave none.
type Member struct {
	Name    string
	Answer  *tampv1.TopResponse
	Trouble string
}

// Join makes the cluster's answer of the members'.
func Join(req *tampv1.TopRequest, shards uint32, members []Member) *tampv1.TopResponse {
	answer := emptyAnswer(req)
	if req.Prefix == "" {
		answer.Coordinators = &tampv1.Load{}
	}
	// A member that was cut off may still take itself for a leader.
	newest := make([]*tampv1.ShardLoad, shards)
	for _, m := range members {
		for _, s := range m.Answer.GetShards() {
			if s.Shard < shards && s.Term > newest[s.Shard].GetTerm() {
				newest[s.Shard] = s
			}
		}
	}
	for _, m := range members {
		if m.Answer == nil {
			answer.Notes = append(answer.Notes, fmt.Sprintf("%s gave no figures: %s.", m.Name, m.Trouble))
		} else if req.Prefix == "" {
			add(answer.Coordinators, m.Answer.Coordinators)
		}
		for _, t := range m.Answer.GetTables() {
			if t.Shard < shards && slices.Contains(m.Answer.Shards, newest[t.Shard]) {
				answer.Tables = append(answer.Tables, t)
			}
		}
	}
	answer.Tables = first(answer.Tables, int(req.Limit), Orders[req.Sort])

	var missing, young, overflowed []string
	shortest := usage.Window
	for id, s := range newest {
		if s == nil {
			missing = append(missing, strconv.Itoa(id))
			continue
		}
		answer.Shards = append(answer.Shards, s)
		add(answer.Total, s.Total)
		if window := time.Duration(s.WindowMs) * time.Millisecond; window < usage.Window {
			young, shortest = append(young, strconv.Itoa(id)), min(shortest, window)
		}
		if s.Overflowed {
			overflowed = append(overflowed, strconv.Itoa(id))
		}
	}
	note := func(format string, some []string, args ...any) {
		which := english.PluralWord(len(some), "shard", "") + " " + english.WordSeries(some, "and")
		if len(some) == int(shards) {
			which = "every shard"
		}
		if len(some) > 0 {
			answer.Notes = append(answer.Notes, fmt.Sprintf(format, append([]any{which}, args...)...))
		}
	}
	note(`The tables of %s are left out, since no leader gave figures for them. See "tamp status".`, missing)
	note("The figures of %s cover less than a minute, and as little as %v. Counting began again when the leader changed or restarted.", young, shortest.Truncate(time.Second))
	if req.Prefix == "" {
		note("More tables were active in %s than a leader keeps apart. The lightest are undercounted or not listed, but the total has them.", overflowed)
	} else {
		note("More tables were active in %s than a leader keeps apart. The lightest are undercounted or not listed, so the total may be too low.", overflowed)
	}
	return answer
}
