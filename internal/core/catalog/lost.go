package catalog

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
)

// This file makes the list of ingests that a takeover has left out.
//
// When a shard adopts another history, it compares its own unsettled ingests (unsettled.go) with those that the adopted
// history has had (pastingests.go). Say that the shard has acknowledged ingests 1 to 5, and that the two histories
// parted after 3. Ingests 4 and 5 go on the list, in order and by table. If the comparison cannot tell whether the
// adopted history has had an ingest, that ingest is marked as doubtful, and a salvage stops there and asks.

// Past this, the ingests that a takeover leaves out are only counted.
const maxLostBytes = 2 * maxUnsettledBytes

var salvage = registerRecord[wire.Salvage]("salvage", nil)

// inheritLost lists, in a state that is being adopted, the ingests that only the local one has.
func (ap *applier) inheritLost(local *Catalog) {
	had, brought, u := salvage.get(ap.parts), salvage.get(local.state.parts), unsettled.of(local.state.parts)
	ingests := u.ingests.unpacked()
	tail, unlisted := u.lostTo(ap.history.epochsInALink())
	// Other copies of the shard may be compared with this history later, when its epoch has ended.
	unsettled.of(ap.parts).epochs = ap.history.epochsInALink()
	next := &wire.Salvage{
		Lists: slices.Clone(had.GetLists()), LastNumber: had.GetLastNumber(),
		Unlisted: max(had.GetUnlisted(), brought.GetUnlisted()) + unlisted,
	}
	past, contested, bytes := ap.history.pastIngests(), ap.inheritKeys(local), 0
	for _, list := range next.Lists {
		for _, in := range list.Ingests {
			past.ids[in.Id], bytes = true, bytes+in.SizeVT()
		}
	}
	lists := local.state.tables.byTable(tail)
	for _, list := range lists {
		if ap.Level() >= wire.Level4 {
			ap.compareTables(local, list)
		}
	}
	for _, list := range slices.Concat(brought.GetLists(), lists) {
		fresh := withIngests(list, nil)
		for _, in := range list.Ingests {
			switch {
			case past.has(in):
			case bytes >= maxLostBytes:
				next.Unlisted++
			default:
				if !past.lacks(in, u.settled, ingests) || contested[Origin{Incarnation: in.Incarnation, Counter: in.Counter}] {
					in = proto.CloneOf(in)
					in.Doubtful = true
				}
				fresh.Ingests, past.ids[in.Id], bytes = append(fresh.Ingests, in), true, bytes+in.SizeVT()
			}
		}
		if len(fresh.Ingests) > 0 {
			next.LastNumber++
			fresh.Number, next.Lists = next.LastNumber, append(next.Lists, fresh)
		}
	}
	if next.SizeVT() > 0 {
		salvage.set(ap.parts, next)
	}
}

// byTable leaves out the ingests of tables that have been dropped since.
func (ts *tableSet) byTable(ingests []*wire.Ingest) (lists []*wire.LostIngests) {
	of := map[uint64][]*wire.Ingest{}
	for _, in := range ingests {
		of[in.Table] = append(of[in.Table], in)
	}
	for _, id := range slices.Sorted(maps.Keys(of)) {
		if t := ts.table(TableID(id)); t != nil && !t.state.Dropped {
			lists = append(lists, &wire.LostIngests{Spec: t.state.Spec, Ingests: of[id], GuardedVersion: guardedBefore(of[id])})
		}
	}
	return lists
}

// unsalvaged returns how many ingests are listed.
func (hist *shardHistory) unsalvaged() (ingests uint64) {
	for _, list := range salvage.get(hist.parts).GetLists() {
		ingests += uint64(len(list.Ingests))
	}
	return ingests
}

// endLost takes the first ingest out of a list.
func (hist *shardHistory) endLost(index int, writesGivenUp uint64) {
	had := salvage.get(hist.parts)
	list := had.Lists[index]
	hist.knowIngests(list.Ingests[0].FirstEpoch, list.Ingests[0].Id)
	next := &wire.Salvage{Lists: slices.Clone(had.Lists), LastNumber: had.LastNumber, Unlisted: had.Unlisted}
	next.Lists[index] = withIngests(list, list.Ingests[1:])
	next.Lists[index].WritesGivenUp += writesGivenUp
	if len(list.Ingests) == 1 {
		next.Lists = slices.Delete(next.Lists, index, index+1)
	}
	salvage.set(hist.parts, next)
}
