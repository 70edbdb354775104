package catalog

import (
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Sweep judges objects against one version of the catalog. It must be taken, by a linearizable
// read, after the objects were seen. No rule uses an object's age.
type Sweep struct {
	root        string
	incarnation uint32
	issued      issuedTokens
	doubted     doubtedTokens
	lastTable   TableID
	open        openTokens
	images      map[TableID]*Image
	claims      map[TableID]*wire.OldClaim
	// It judges only the paths that were not issued in this epoch. See SweepEarlier.
	earlier bool
	// If this is set, it judges no path of another token.
	only TokenRanges
}

// Sweep prepares to judge objects of some tables. It costs a visit to every open token.
func (c *Catalog) Sweep(tables []TableID) *Sweep {
	s := &Sweep{
		root: c.Settings().GetRoot(), incarnation: c.Incarnation(), issued: c.sweptTokens(), doubted: c.doubtedTokens(), lastTable: c.LastTable(),
		open: c.openTokens(), images: map[TableID]*Image{}, claims: map[TableID]*wire.OldClaim{},
	}
	for _, id := range tables {
		if image := c.imageOf(id); image != nil && !image.deletingPaused && !c.deletingStopped() {
			s.images[id], s.claims[id] = image, c.oldClaimOn(id)
		}
	}
	return s
}

// LastTable returns the id of the last table that the shard has made.
func (c *Catalog) LastTable() TableID { return c.tableID(c.lastTable) }

// TakeSuspects returns the tables in which a lease has closed without committing since the last
// call. It is a hint for where to sweep first, and no part of the replicated state.
func (c *Catalog) TakeSuspects() []TableID {
	tables := c.suspects.Keys()
	c.suspects.Clear()
	return tables
}

// Image returns the table as the sweep sees it. It is nil for one that has no orphans.
func (s *Sweep) Image(table TableID) *Image { return s.images[table] }

// Closed reports whether a path's token was issued in this epoch and is closed, so that nothing may be written there.
func (s *Sweep) Closed(path string) bool {
	_, closed := s.parse(path)
	return closed
}

func (s *Sweep) parse(path string) (n rules.ObjectName, closed bool) {
	n, ok := rules.ParsePath(s.root, path)
	// A block's token may have gone to a table that only another copy of the cluster has made.
	issued := n.Incarnation == s.incarnation && s.issued.has(n.Counter) && n.Table <= s.lastTable
	if s.earlier && s.doubted.has(n.Counter) {
		issued = false
	}
	ok = ok && (s.only == nil || s.only.Has(n.Counter))
	return n, ok && issued != s.earlier && s.images[n.Table] != nil && !s.open.has(n.Counter) && whyClaimed(s.claims[n.Table], n.Counter) == nil
}

// Orphans returns the paths that nothing can ever need: their token was issued and is closed, and
// they are neither live nor waiting as garbage. It reads through each table that the paths name.
func (s *Sweep) Orphans(paths []string) []string {
	type key struct {
		table TableID
		from  Origin
		name  string
	}
	candidates := map[key]bool{}
	keys := make([]key, len(paths))
	tables := map[TableID]*Image{}
	for i, path := range paths {
		if n, closed := s.parse(path); closed && (s.earlier || !s.doubted.has(n.Counter)) {
			keys[i] = key{n.Table, Origin{Incarnation: n.Incarnation, Counter: n.Counter}, n.Name}
			candidates[keys[i]] = true
			tables[n.Table] = s.images[n.Table]
		}
	}
	// The order of these reads decides what stays in the cache, and a simulation must repeat.
	for _, id := range slices.Sorted(maps.Keys(tables)) {
		for from, name := range tables[id].known {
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
	table TableID
	known fileset.Set
}

// Sieve reads through a table.
func (s *Sweep) Sieve(table TableID) *Sieve {
	sieve := &Sieve{sweep: *s, table: table}
	sieve.sweep.images = nil
	if image := s.images[table]; image != nil {
		sieve.sweep.images = map[TableID]*Image{table: {}}
		for path := range image.Known {
			sieve.known.Add(path, 0)
		}
	}
	return sieve
}

// Table returns the table's id.
func (s *Sieve) Table() TableID { return s.table }

// Files counts those that the table knew.
func (s *Sieve) Files() int { return s.known.Len() }

// Passes reports whether a path is worth judging.
func (s *Sieve) Passes(path string) bool { return !s.known.Has(path, 0) && s.sweep.Closed(path) }

// needed yields every file that is live, marked or kept for a backup.
func (t *tableState) needed(yield func(Origin, string) bool) {
	for run := range t.runs.Stored(firstPlace) {
		for f := range run.EachFile() {
			if !yield(f.Origin, f.Name) {
				return
			}
		}
	}
	t.keptFiles(yield)
}

// known yields those, and every file that waits as garbage.
func (t *tableState) known(yield func(Origin, string) bool) {
	for from, name := range t.needed {
		if !yield(from, name) {
			return
		}
	}
	for record := range t.garbage.All {
		for from, name := range record.Files {
			if !yield(from, name) {
				return
			}
		}
	}
}

// Unknown returns the paths that a table neither uses nor will ever collect. The function may run on any goroutine.
func (c *Catalog) Unknown(table TableID, paths []string) func() []string {
	image, root, incarnation, issued := c.imageOf(table), c.Settings().GetRoot(), c.Incarnation(), c.sweptTokens()
	if image == nil {
		return func() []string { return paths }
	}
	doubted := c.doubtedTokens()
	return func() []string {
		// A path under a token of this epoch is live, garbage, an orphan or still being written.
		doubtful := map[rules.ObjectName]bool{}
		var unknown []string
		for _, path := range paths {
			n, ok := rules.ParsePath(root, path)
			ok = ok && n.Table == table
			if !ok || n.Incarnation != incarnation || !issued.has(n.Counter) || doubted.has(n.Counter) {
				unknown, doubtful[n] = append(unknown, path), true
			}
		}
		if len(unknown) == 0 {
			return nil
		}
		known := map[string]bool{}
		for from, name := range image.known {
			if doubtful[rules.ObjectName{Incarnation: from.Incarnation, Table: table, Counter: from.Counter, Name: name}] {
				known[image.path(from, name)] = true
			}
		}
		return slices.DeleteFunc(unknown, func(path string) bool { return known[path] })
	}
}
