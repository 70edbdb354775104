package overview

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A teller turns a series of readings into events.
type teller struct {
	placement *tampv1.Placement
	warnings  []string
	// By member and by shard, the last that was known. A member that is down or a shard with no leader changes neither.
	started, leaders []uint64
}

func (t *teller) tell(reading *tampv1.Reading) (events []*tampv1.Event) {
	add := func(kind tampv1.EventKind, text string) {
		events = append(events, &tampv1.Event{UnixMs: reading.UnixMs, Kind: kind, Text: text})
	}
	now := reading.Standing
	if !slices.Equal(t.warnings, now.Warnings) {
		lasting := slices.Clip(now.Warnings)
		for _, warning := range missingFrom(now.Warnings, t.warnings) {
			if t.wouldShow(now, warning) {
				add(tampv1.EventKind_EVENT_KIND_ENDED, subjectOf(warning))
			} else {
				lasting = append(lasting, warning)
			}
		}
		for _, warning := range missingFrom(t.warnings, now.Warnings) {
			add(tampv1.EventKind_EVENT_KIND_WARNING, warning)
		}
		t.warnings = lasting
	}
	for _, member := range changed(&t.started, now.StartedUnixMs) {
		add(tampv1.EventKind_EVENT_KIND_CHANGE, t.placement.Name(uint64(member)+1)+" restarted.")
	}
	taken := map[uint64][]uint32{}
	for _, shard := range changed(&t.leaders, now.Leaders) {
		taken[now.Leaders[shard]] = append(taken[now.Leaders[shard]], shard)
	}
	for _, member := range t.placement.Members {
		if ids := taken[member.Id]; len(ids) > 0 {
			add(tampv1.EventKind_EVENT_KIND_CHANGE, fmt.Sprintf("%s took the lead of %s.", member.Name, shards(ids)))
		}
	}
	return events
}

// wouldShow reports whether a warning would be there if its cause lasted. A member's need that member, and most others every leader.
func (t *teller) wouldShow(now *tampv1.Standing, warning string) bool {
	for i, m := range t.placement.GetMembers() {
		if strings.HasPrefix(warning, m.Name+" ") {
			return i >= len(now.StartedUnixMs) || now.StartedUnixMs[i] != 0 || !slices.Contains(t.placement.Current(), m)
		}
	}
	isOutage := func(other string) bool { return strings.HasPrefix(other, callsWait) }
	if strings.HasPrefix(warning, jobsAreReady) && slices.ContainsFunc(now.Warnings, isOutage) { // No worker asks for a job then.
		return false
	}
	return !now.Partial || strings.HasPrefix(warning, noLeader)
}

// changed updates known with the values that are not 0, and returns the places where it had another.
func changed(known *[]uint64, now []uint64) (places []uint32) {
	for i, value := range now {
		if i == len(*known) {
			*known = append(*known, 0)
		}
		if value == 0 {
			continue
		}
		if old := (*known)[i]; old != 0 && old != value {
			places = append(places, uint32(i))
		}
		(*known)[i] = value
	}
	return places
}

// missingFrom returns the warnings about subjects that a list does not have.
func missingFrom(list, warnings []string) []string {
	subjects := make([]string, len(list))
	for i, warning := range list {
		subjects[i] = subjectOf(warning)
	}
	return slices.DeleteFunc(slices.Clone(warnings), func(warning string) bool { return slices.Contains(subjects, subjectOf(warning)) })
}

var (
	afterSubject = regexp.MustCompile(`[:;.] |\.$|, ([^a]|a[^n]|an[^d])`) // A comma ends it too, unless "and" follows.
	// The shards that a trouble has reached change while it lasts.
	inShards = regexp.MustCompile(` in (\d+ shards|shards? \d+((,|,? and) \d+)*)$`)
	// A shard's number and a member's name are not quantities.
	quantity = regexp.MustCompile(`\b\d[\d.]*(%| ?[KMGT]i?B| ?days?| ?hours?)`)
)

// subjectOf returns what stays the same while a warning lasts. Its counts and causes follow a colon or a full stop.
func subjectOf(warning string) string {
	if end := afterSubject.FindStringIndex(warning); end != nil {
		warning = warning[:end[0]]
	}
	return strings.TrimSpace(quantity.ReplaceAllString(inShards.ReplaceAllString(warning, ""), "…"))
}

func sameStanding(a, b *tampv1.Standing) bool {
	return a.Partial == b.Partial && slices.Equal(a.StartedUnixMs, b.StartedUnixMs) && slices.Equal(a.Leaders, b.Leaders) &&
		(slices.Equal(a.Warnings, b.Warnings) || len(missingFrom(a.Warnings, b.Warnings))+len(missingFrom(b.Warnings, a.Warnings)) == 0)
}
