package overview

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Garbage usually goes within 10 s of falling due, and a dead worker or leader adds a lease or two.
const garbagePatience = time.Minute

func garbageWarnings(all []*tampv1.ShardStatus) []string {
	var (
		late  []uint32
		lag   time.Duration
		bytes uint64
	)
	for _, s := range all {
		if own := time.Duration(s.GetGarbageLagMs()) * time.Millisecond; own > garbagePatience {
			late, lag, bytes = append(late, s.GetShard()), max(lag, own), bytes+s.GetGarbageBytes()
		}
	}
	if len(late) == 0 {
		return nil
	}
	return []string{fmt.Sprintf(`Deleting is behind: by up to %v in %s, with %s of garbage. See "Garbage piles up" in the runbook.`,
		lag.Round(time.Second), shards(late), humanize.IBytes(bytes))}
}
