package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *backedUp) fork(t *testing.T) *backedUp { return &backedUp{Catalog: reloaded(t, c.Catalog)} }

func (c *backedUp) ship() {
	c.do(c.cutNext())
	c.settle()
}

// lostTo returns the counters of the ingests that an adoption of a head lists, and how many more it counts.
func (c *backedUp) lostTo(t *testing.T, head *backedUp) (counters []uint64, unlisted uint64) {
	adopted := reloaded(t, head.Catalog)
	adopted.applier.inheritLost(reloaded(t, c.Catalog))
	lost := salvage.get(reloaded(t, adopted).state.parts)
	for _, list := range lost.GetLists() {
		for _, in := range list.Ingests {
			counters = append(counters, in.Counter)
		}
	}
	return counters, lost.GetUnlisted()
}

func counterOf(result *wire.Command) uint64 {
	token, _ := result.Token()
	return token.Counter
}

// Each history is a copy of another, taken at any time. Its log may end with ingests that its original never committed.
func TestAnAdoptionListsExactlyTheAcknowledgedIngestsThatTheHeadLacks(t *testing.T) {
	t.Parallel()
	type history struct {
		*backedUp
		// All its ingests, and those that it acknowledged since its last settled link.
		has, unsettled []uint64
	}
	listed := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := []*history{{backedUp: newBackedUp()}}
		all[0].do(all[0].coldStart(1))
		for range 30 {
			switch h := all[random.IntN(len(all))]; random.IntN(8) {
			case 0:
				h.ship()
				h.unsettled = nil
			case 1:
				h.do(h.cutNext())
			case 2:
				doubtful := h.beginIngest(1)
				image := &history{h.fork(t), slices.Clone(h.has), slices.Clone(h.unsettled)}
				if random.IntN(2) == 0 {
					image.do(doubtful)
					image.do(image.cutNext())
					image.has = append(image.has, counterOf(doubtful))
				}
				image.do(image.coldStart(random.Uint64()))
				all = append(all, image)
			default:
				result := h.beginIngest(1)
				h.do(result)
				h.has, h.unsettled = append(h.has, counterOf(result)), append(h.unsettled, counterOf(result))
			}
		}
		for _, loser := range all {
			for _, head := range all {
				got, unlisted := loser.lostTo(t, head.backedUp)
				lacked := without(loser.has, head.has)
				if listed += len(got); unlisted > 0 || len(without(got, lacked)) > 0 || len(without(without(loser.unsettled, head.has), got)) > 0 || !slices.IsSorted(got) {
					t.Fatalf("seed %d: %v and %d more are listed; the head lacks %v, and %v are unsettled", seed, got, unlisted, lacked, loser.unsettled)
				}
			}
		}
	}
	if listed == 0 {
		t.Error("no adoption listed anything")
	}
}

func TestAStaleCopyListsNothingThatItsOriginalHasSinceDeleted(t *testing.T) {
	t.Parallel()
	for _, stops := range []bool{false, true} {
		original := newBackedUp()
		original.do(original.coldStart(1))
		original.do(original.beginIngest(1))
		stale := original.fork(t)
		if stops {
			original.do(original.coldStart(2))
		} else {
			original.do(original.beginIngest(1))
		}
		if shared := unsettled.of(stale.state.parts).sharedWith(original.state.history.epochsInALink()); shared != 1 {
			t.Errorf("an original that stops (%t) shares %d ingests with its copy", stops, shared)
		}
	}
}

func TestAStaleCopyListsNothingThatAnAdoptedHeadHad(t *testing.T) {
	t.Parallel()
	original := newBackedUp()
	original.do(original.coldStart(1))
	original.do(original.beginIngest(1))
	stale := original.fork(t)
	original.do(original.beginIngest(1))
	heir := original.fork(t)
	heir.applier.inheritLost(stale.fork(t).Catalog)
	heir.do(heir.coldStart(2))
	if shared := unsettled.of(stale.state.parts).sharedWith(heir.fork(t).state.history.epochsInALink()); shared != 1 {
		t.Errorf("the heir of its original shares %d ingests with a copy", shared)
	}
}

func TestIngestsPastTheBoundAreCountedAndALinkForgetsAll(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.do(c.coldStart(1))
	head := c.fork(t)
	head.do(head.coldStart(2))
	const ingests, filesEach = 30, 1000
	for range ingests {
		lease := c.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}).GetLease()
		req := &tampv1.CommitRequest{Token: lease.GetToken()}
		for i := range filesEach {
			path := rules.Prefix("tamp", rules.MaxShards, req.Token) + linkName(uint64(i))
			req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1, Blob: make([]byte, 1000)}}})
		}
		c.do(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
		for range 3 {
			c.do(c.cutNext())
		}
	}
	got, unlisted := c.lostTo(t, head)
	if u := unsettled.of(c.state.parts); unlisted == 0 || len(got)+int(unlisted) != ingests || u.ingests.bytes > maxUnsettledBytes+rules.MaxCommandBytes {
		t.Errorf("%d are listed and %d counted, in %d bytes", len(got), unlisted, u.ingests.bytes)
	}
	c.settle()
	if u := unsettled.of(c.state.parts); len(u.ingests.chunks)+u.ingests.bytes+len(u.links) > 0 {
		t.Errorf("after a settled link, %d ingests and %d links are remembered", len(u.ingests.unpacked()), len(u.links))
	}
}
