package overview

import (
	"fmt"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Unmended returns the shards that have a damaged replica, and no sound one that is up to date.
func Unmended(c *tampv1.ClusterStatus) (ids []uint32) {
	for _, m := range c.Members {
		for _, s := range m.Status.GetShards() {
			if s.Unmended != "" {
				ids = append(ids, s.Shard)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Readiness says whether a member can answer for all its shards: "yes", "no", or "not for shard 2".
func Readiness(c *tampv1.ClusterStatus, node *tampv1.NodeStatus) string {
	var unable []uint32
	unmended := Unmended(c)
	for _, s := range node.GetShards() {
		if s.Damaged || whyStopped(s) != "" || slices.Contains(unmended, s.Shard) {
			unable = append(unable, s.Shard)
		}
	}
	switch {
	case node == nil || node.Unfit != "":
		return "no"
	case len(unable) > 0:
		return "not for " + shards(unable)
	}
	return "yes"
}

func damageWarnings(m *tampv1.MemberStatus) (warnings []string) {
	var outlooks []string
	damaged := map[string][]uint32{}
	for _, s := range m.Status.GetShards() {
		if !s.Damaged {
			continue
		}
		if damaged[s.Unmended] == nil {
			outlooks = append(outlooks, s.Unmended)
		}
		damaged[s.Unmended] = append(damaged[s.Unmended], s.Shard)
	}
	for _, outlook := range outlooks {
		text := fmt.Sprintf("%s cannot read all of %s from its disk.", m.Name, shards(damaged[outlook]))
		if outlook != "" {
			text += " No other replica is both sound and up to date, so calls fail or wait. This one " + outlook + "."
		}
		warnings = append(warnings, text+` See "A replica is damaged" in the runbook.`)
	}
	return warnings
}
