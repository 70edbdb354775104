package overview

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/placement"
)

func TestStatusNamesAZoneWhoseLossWouldStopAShard(t *testing.T) {
	for _, c := range []struct {
		zones    string
		replicas uint32
		want     string
	}{
		{"a,b,c", 3, ""},
		{",,", 3, ""},
		{"a", 1, ""},
		{"a,a,b,b,c", 5, ""},
		{"a,a,b", 3, `"a" would stop shards 0 and 1`},
		{"a,,a", 3, `"a" would stop shards 0 and 1`},
		{"a,b,b,b,c", 5, `"b" would stop shards 0 and 1`},
		{"a,b,c,a,c,c", 3, `"c" would stop shard 1`},
	} {
		zones := strings.Split(c.zones, ",")
		genesis, all := healthy(len(zones), 2, c.replicas)
		p := placement.Initial(genesis)
		for i, zone := range zones {
			all[i].Status.Zone = zone
		}
		// One that is down counts where it last was.
		p.Member(all[len(all)-1].Id).Zone = zones[len(zones)-1]
		all.down(len(all))
		status, _ := Join(genesis, p, all, "")
		got := slices.DeleteFunc(status.Warnings, func(w string) bool { return !strings.Contains(w, "zone") })
		if len(got) != min(len(c.want), 1) || !strings.Contains(strings.Join(got, ""), c.want) {
			t.Errorf("zones %s gave %q, want %q", c.zones, got, c.want)
		}
	}
}
