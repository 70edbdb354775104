package table

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// GarbageFacts is what the catalog knew of one table's garbage at one moment. It never changes. Package collect judges it.
type GarbageFacts struct {
	Image      *Image
	NumberedIn uint32
	Dueness    Dueness
	// The last removal that is condemned in a settled link.
	Deletable uint64
	Claim     *wire.OldClaim
	// The shard's backups, oldest first.
	Holds []*wire.BackupHold
	// IsGivenUp reports whether an operator has gone on without a file. It is nil if there is no such file.
	IsGivenUp func(path string) bool
}

// Dueness says which of a table's removals have waited out the delete delay, every pin and every edition.
type Dueness struct {
	BeforeMs  int64
	OldestPin uint64
}

func (d Dueness) Covers(r garbage.Record) bool {
	return r.RemovedMs <= d.BeforeMs && r.Stamp < d.OldestPin
}

// SweepFacts is what the catalog knew of its tokens and of some tables at one moment. Package collect judges objects by it.
type SweepFacts struct {
	Root        string
	Incarnation uint32
	Issued      IssuedTokens
	Doubted     DoubtedTokens
	LastTable   wire.TableID
	Open        OpenTokens
	Images      map[wire.TableID]*Image
	Claims      map[wire.TableID]*wire.OldClaim
	// It judges only the paths that were not issued in this epoch. See SweepEarlier.
	Earlier bool
	// If this is set, it judges no path of another token.
	Only TokenRanges
}

// needed yields every file that is live, marked or kept for a backup.
func (t *State) needed(yield func(runstore.Origin, string) bool) {
	for run := range t.RunList.Stored(FirstPlace) {
		for f := range run.EachFile() {
			if !yield(f.Origin, f.Name) {
				return
			}
		}
	}
	t.EachKeptFile(yield)
}

// KnownFiles yields those, and every file that waits as garbage.
func (t *State) KnownFiles(yield func(runstore.Origin, string) bool) {
	for from, name := range t.needed {
		if !yield(from, name) {
			return
		}
	}
	for record := range t.Garbage.All {
		for from, name := range record.Files {
			if !yield(from, name) {
				return
			}
		}
	}
}

// OpenTokens are those under which a result may still commit. Every backup keeps a set, so the many that are
// Unspent are kept as ranges.
type OpenTokens struct {
	Leases []uint64 // Rising.
	// The first counter of each range, and then the one after its last. Rising.
	Unspent []uint64
}

func (o OpenTokens) Has(counter uint64) bool {
	_, leased := slices.BinarySearch(o.Leases, counter)
	boundsPassed, _ := slices.BinarySearch(o.Unspent, counter+1)
	return leased || boundsPassed%2 == 1
}

// IssuedTokens says which counters the shard has given out in this epoch.
type IssuedTokens struct{ First, Last uint64 }

func (t IssuedTokens) Has(counter uint64) bool { return t.First <= counter && counter <= t.Last }

// TokenRanges rise by their first counters.
type TokenRanges []*wire.TokenRange

// Has reports whether a counter is in one of them.
func (all TokenRanges) Has(counter uint64) bool {
	return slices.ContainsFunc(all, func(r *wire.TokenRange) bool { return r.First <= counter && counter <= r.Last })
}

func (all TokenRanges) With(more ...*wire.TokenRange) TokenRanges {
	all = slices.Concat(all, more)
	slices.SortFunc(all, func(a, b *wire.TokenRange) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last))
	})
	return slices.CompactFunc(all, func(a, b *wire.TokenRange) bool { return a.First == b.First })
}

// DoubtedTokens are those of a range of counters that have lapsed.
type DoubtedTokens struct {
	Lapsed       []uint64
	First, Below uint64
}

func (d DoubtedTokens) Has(counter uint64) bool {
	return d.First <= counter && counter < d.Below && OpenTokens{Unspent: d.Lapsed}.Has(counter)
}

func (d DoubtedTokens) Any() bool {
	next, _ := slices.BinarySearch(d.Lapsed, d.First+1)
	return d.Has(d.First) || next < len(d.Lapsed) && d.Has(d.Lapsed[next])
}
