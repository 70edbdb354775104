package collect

import (
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Sweep judges objects against one version of the catalog. It must be taken, by a linearizable
// read, after the objects were seen. No rule uses an object's age.
type Sweep struct{ table.SweepFacts }

// NewSweep returns one that judges by some facts.
func NewSweep(facts *table.SweepFacts) *Sweep { return &Sweep{*facts} }

// Image returns the table as the sweep sees it. It is nil for one that has no orphans.
func (s *Sweep) Image(table wire.TableID) *table.Image { return s.Images[table] }

// Closed reports whether a path's token was issued in this epoch and is closed, so that nothing may be written there.
func (s *Sweep) Closed(path string) bool {
	_, closed := s.parse(path)
	return closed
}

func (s *Sweep) parse(path string) (n rules.ObjectName, closed bool) {
	n, ok := rules.ParsePath(s.Root, path)
	// A block's token may have gone to a table that only another copy of the cluster has made.
	issued := n.Incarnation == s.Incarnation && s.Issued.Has(n.Counter) && n.Table <= s.LastTable
	if s.Earlier && s.Doubted.Has(n.Counter) {
		issued = false
	}
	ok = ok && (s.Only == nil || s.Only.Has(n.Counter))
	return n, ok && issued != s.Earlier && s.Images[n.Table] != nil && !s.Open.Has(n.Counter) && whyClaimed(s.Claims[n.Table], n.Counter) == nil
}

// Orphans returns the paths that nothing can ever need: their token was issued and is closed, and
// they are neither live nor waiting as garbage. It reads through each table that the paths name.
func (s *Sweep) Orphans(paths []string) []string {
	type key struct {
		table wire.TableID
		from  runstore.Origin
		name  string
	}
	candidates := map[key]bool{}
	keys := make([]key, len(paths))
	tables := map[wire.TableID]*table.Image{}
	for i, path := range paths {
		if n, closed := s.parse(path); closed && (s.Earlier || !s.Doubted.Has(n.Counter)) {
			keys[i] = key{n.Table, runstore.Origin{Incarnation: n.Incarnation, Counter: n.Counter}, n.Name}
			candidates[keys[i]] = true
			tables[n.Table] = s.Images[n.Table]
		}
	}
	// The order of these reads decides what stays in the cache, and a simulation must repeat.
	for _, id := range slices.Sorted(maps.Keys(tables)) {
		for from, name := range tables[id].KnownFiles {
			delete(candidates, key{id, from, name})
		}
	}
	var orphans []string
	for i, path := range paths {
		if candidates[keys[i]] {
			orphans = append(orphans, path)
		}
	}
	return orphans
}

// A Sieve picks out the objects of one table that were orphans at some time, for a later Sweep to judge.
// It reads nothing, and keeps none of the table's records alive.
type Sieve struct {
	sweep Sweep
	table wire.TableID
	known fileset.Set
}

// Sieve reads through a table.
func (s *Sweep) Sieve(tableID wire.TableID) *Sieve {
	sieve := &Sieve{sweep: *s, table: tableID}
	sieve.sweep.Images = nil
	if image := s.Images[tableID]; image != nil {
		sieve.sweep.Images = map[wire.TableID]*table.Image{tableID: {}}
		for path := range image.Known {
			sieve.known.Add(path, 0)
		}
	}
	return sieve
}

// Table returns the table's id.
func (s *Sieve) Table() wire.TableID { return s.table }

// Files counts those that the table knew.
func (s *Sieve) Files() int { return s.known.Len() }

// Passes reports whether a path is worth judging.
func (s *Sieve) Passes(path string) bool { return !s.known.Has(path, 0) && s.sweep.Closed(path) }
