package overview

import (
	"fmt"
	"maps"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Zone returns the zone that a member runs in, or last did, or "".
func Zone(c *tampv1.ClusterStatus, member uint64) string {
	if status := statusOf(c, member); status != nil {
		return status.Zone
	}
	return c.Placement.Member(member).GetZone()
}

// zoneWarnings names each zone that holds a majority of some shard. A lone replica survives no loss, wherever it is.
func (c *cluster) zoneWarnings() (warnings []string) {
	needed := map[string][]uint32{}
	for shard := range c.Genesis.Shards {
		holders, seats := c.holders(shard), map[string]int{}
		for _, member := range holders {
			zone := Zone(c.ClusterStatus, member)
			if seats[zone]++; zone != "" && len(holders) > 1 && seats[zone] == len(holders)/2+1 {
				needed[zone] = append(needed[zone], shard)
			}
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(needed)) {
		warnings = append(warnings, fmt.Sprintf("The loss of zone %q would stop %s. Spread the members evenly over three zones or more.", zone, shards(needed[zone])))
	}
	return warnings
}
