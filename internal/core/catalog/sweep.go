package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file gives the collector the facts that it needs to find orphans: objects that were uploaded under a lease, and
// never committed.
//
// An object's path names its lease's token. If the token is closed, no commit can ever add the object. So if the token
// is closed and the table does not know the object either, the object is safe to delete. For example, a worker uploads
// an output under token 7 and dies. While lease 7 is open the output stays, since a commit may be on its way. Once the
// lease has run out, the next sweep deletes the output.
//
// Package view/collect makes the judgment from these facts, off the shard's goroutine.

// Sweep prepares to judge objects of some tables. It costs a visit to every open token.
func (rd *Reader) Sweep(tables []TableID) *table.SweepFacts {
	s := &table.SweepFacts{
		Root: rd.Settings().GetRoot(), Incarnation: rd.Incarnation(), Issued: rd.history.sweptTokens(), Doubted: rd.history.doubtedTokens(), LastTable: rd.LastTable(),
		Open: rd.openTokens(), Images: map[TableID]*table.Image{}, Claims: map[TableID]*wire.OldClaim{},
	}
	for _, id := range tables {
		if image := rd.imageOf(id); image != nil && !image.DeletingPaused() && !rd.history.deletingStopped() {
			s.Images[id], s.Claims[id] = image, rd.holds.oldClaimOn(id)
		}
	}
	return s
}

// LastTable returns the id of the last table that the shard has made.
func (sh *shared) LastTable() TableID { return sh.tableID(sh.lastTable) }

// TakeSuspects returns the tables in which a lease has closed without committing since the last
// call. It is a hint for where to sweep first, and no part of the replicated state.
func (rd *Reader) TakeSuspects() []TableID {
	tables := rd.tables.suspects.Keys()
	rd.tables.suspects.Clear()
	return tables
}

// Unknown returns the paths that a table neither uses nor will ever collect, and the uncommitted uploads too if it is asked.
// The function may run on any goroutine.
func (rd *Reader) Unknown(table TableID, paths []string, uncommitted bool) func() []string {
	paths = rd.withoutKnownPacks(paths)
	image, root, incarnation, issued := rd.imageOf(table), rd.Settings().GetRoot(), rd.Incarnation(), rd.history.sweptTokens()
	if image == nil {
		return func() []string { return paths }
	}
	// A merge may outlast a cold start, and then list the files of a token from before it.
	doubted, mayBeListed := rd.history.doubtedTokens(), map[uint64]bool{}
	for counter := range rd.jobs.stagedTokens {
		mayBeListed[counter] = true
	}
	for l := range rd.leases.open.all {
		if l.job != nil && !uncommitted {
			mayBeListed[l.counter] = true
		}
	}
	return func() []string {
		// A path under a token of this epoch is live, garbage, an orphan or still being written.
		doubtful := map[rules.ObjectName]bool{}
		var unknown []string
		for _, path := range paths {
			n, ok := rules.ParsePath(root, path)
			ok = ok && n.Table == table
			if ok && n.Incarnation == incarnation && mayBeListed[n.Counter] {
				continue
			}
			if uncommitted || !ok || n.Incarnation != incarnation || !issued.Has(n.Counter) || doubted.Has(n.Counter) {
				unknown, doubtful[n] = append(unknown, path), true
			}
		}
		if len(unknown) == 0 {
			return nil
		}
		known := map[string]bool{}
		for from, name := range image.KnownFiles {
			if doubtful[rules.ObjectName{Incarnation: from.Incarnation, Table: table, Counter: from.Counter, Name: name}] {
				known[image.Path(from, name)] = true
			}
		}
		return slices.DeleteFunc(unknown, func(path string) bool { return known[path] })
	}
}
