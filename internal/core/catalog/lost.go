package catalog

import (
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Past this, the ingests that a takeover leaves out are only counted.
	maxLostBytes = 2 * maxUnsettledBytes
	// So many that have left the lists are remembered, in case another copy of the shard brings them again.
	maxEndedIngests = 1 << 17
)

var salvage = registerRecord[wire.Salvage]("salvage", nil)

// inheritLost lists, in a state that is being adopted, the ingests that only the local one has.
func (c *Catalog) inheritLost(local *Catalog) {
	had, brought, u := salvage.get(c), salvage.get(local), unsettled.of(local)
	shared := u.sharedWith(c)
	// Other copies of the shard may be compared with this history later, when its epoch has ended.
	unsettled.of(c).epochs = c.epochsInALink()
	tail := u.ingests[u.after(shared):]
	next := &wire.Salvage{
		Lists: slices.Clone(had.GetLists()), LastNumber: had.GetLastNumber(), Ended: had.GetEnded(),
		Unlisted: max(had.GetUnlisted(), brought.GetUnlisted()) + u.count - shared - uint64(len(tail)),
	}
	listed, bytes := map[uint64]bool{}, 0
	for _, id := range next.Ended {
		listed[id] = true
	}
	for _, list := range next.Lists {
		for _, in := range list.Ingests {
			listed[in.Id], bytes = true, bytes+in.SizeVT()
		}
	}
	for _, list := range slices.Concat(brought.GetLists(), local.byTable(tail)) {
		fresh, has := &wire.LostIngests{Spec: list.Spec, WritesGivenUp: list.WritesGivenUp}, c.originsOf(list.Ingests)
		for _, in := range list.Ingests {
			switch {
			case listed[in.Id] || has[Origin{Incarnation: in.Incarnation, Counter: in.Counter}]:
			case bytes >= maxLostBytes:
				next.Unlisted++
			default:
				fresh.Ingests, listed[in.Id], bytes = append(fresh.Ingests, in), true, bytes+in.SizeVT()
			}
		}
		if len(fresh.Ingests) > 0 {
			next.LastNumber++
			fresh.Number, next.Lists = next.LastNumber, append(next.Lists, fresh)
		}
	}
	if next.SizeVT() > 0 {
		salvage.set(c, next)
	}
}

// byTable leaves out the ingests of tables that have been dropped since.
func (c *Catalog) byTable(ingests []*wire.Ingest) (lists []*wire.LostIngests) {
	of := map[uint64][]*wire.Ingest{}
	for _, in := range ingests {
		of[in.Table] = append(of[in.Table], in)
	}
	for _, id := range slices.Sorted(maps.Keys(of)) {
		if t := c.tables.Get(TableID(id)); t != nil && !t.dropped {
			lists = append(lists, &wire.LostIngests{Spec: t.spec, Ingests: of[id]})
		}
	}
	return lists
}

// originsOf returns the tokens of some ingests, all into one table, whose files this state knows. If it has had any
// other of them, it has deleted the files, and so no salvage can copy them.
func (c *Catalog) originsOf(ingests []*wire.Ingest) map[Origin]bool {
	has := map[Origin]bool{}
	for _, in := range ingests {
		has[Origin{Incarnation: in.Incarnation, Counter: in.Counter}] = false
	}
	if t := c.tables.Get(TableID(ingests[0].Table)); t != nil {
		for from := range t.Image().known {
			if _, asked := has[from]; asked {
				has[from] = true
			}
		}
	}
	return has
}

// unsalvaged returns how many ingests are listed.
func (c *Catalog) unsalvaged() (ingests uint64) {
	for _, list := range salvage.get(c).GetLists() {
		ingests += uint64(len(list.Ingests))
	}
	return ingests
}

// endLost takes the first ingest out of a list.
func (c *Catalog) endLost(index int, writesGivenUp uint64) {
	had := salvage.get(c)
	list := had.Lists[index]
	next := &wire.Salvage{
		Lists: slices.Clone(had.Lists), LastNumber: had.LastNumber, Unlisted: had.Unlisted,
		// Snapshots share the array, and see none of what is added to it.
		Ended: append(had.Ended[max(0, len(had.Ended)+1-maxEndedIngests):], list.Ingests[0].Id),
	}
	next.Lists[index] = &wire.LostIngests{Number: list.Number, Spec: list.Spec, Ingests: list.Ingests[1:], WritesGivenUp: list.WritesGivenUp + writesGivenUp}
	if len(list.Ingests) == 1 {
		next.Lists = slices.Delete(next.Lists, index, index+1)
	}
	salvage.set(c, next)
}
