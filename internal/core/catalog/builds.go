package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A build's number takes at most two bytes of a run.
const maxBuilds = 1<<14 - 1

// A buildList numbers, from 1, the builds that have committed a job. It only grows, so images share it.
type buildList struct {
	names   []string
	numbers map[string]uint64
	// The number last found. Most jobs are of one build.
	recent uint64
}

func (l *buildList) number(name string) uint64 {
	if number, ok := l.numbers[name]; ok || name == "" || len(l.names) == maxBuilds {
		return number
	}
	if l.numbers == nil {
		l.numbers = map[string]uint64{}
	}
	l.names = append(l.names, name)
	l.numbers[name] = uint64(len(l.names))
	return uint64(len(l.names))
}

// numberBuild returns the number by which a new run of a table names a build.
func (ap *applier) numberBuild(t *Table, name string) uint64 {
	l := &ap.builds
	if l.recent == table.NoBuild || l.names[l.recent-1] != name {
		l.recent = l.number(name)
	}
	t.state.Builds = l.names
	return l.recent
}

// Blocked reports whether workers of a build may have no jobs.
func Blocked(settings *tampv1.Settings, build string) bool {
	return slices.Contains(settings.GetBlocked().GetBuilds(), build)
}
