package chaos

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
)

// parsePeriods reads faults that came from outside. Each line is "FROM TO EFFECT [KIND [TARGET]]", in Unix seconds.
func parsePeriods(text string, epochUnixNs int64) ([]*check.Event, error) {
	var events []*check.Event
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		fields = append(fields, "", "", "", "")
		from, fromOK := parseTime(fields[0], epochUnixNs)
		to, toOK := parseTime(fields[1], epochUnixNs)
		effect, known := check.Effect_value["EFFECT_"+strings.ToUpper(fields[2])]
		if !fromOK || !toOK || to < from || !known {
			return nil, fmt.Errorf("line %d is %q; give the start and the end in Unix seconds, within a month of the run, "+
				"then none, failover, outage, overload or client, then any name", i+1, line)
		}
		// An end of 0 would mean no end.
		events = append(events, faultEvent(cmp.Or(fields[3], fields[2]), fields[4], check.Effect(effect), from, cmp.Or(to, 1)))
	}
	return events, nil
}

func parseTime(text string, epochUnixNs int64) (int64, bool) {
	seconds, err := strconv.ParseFloat(text, 64)
	since := seconds*float64(time.Second) - float64(epochUnixNs)
	return int64(since), err == nil && math.Abs(since) < float64(31*24*time.Hour)
}
