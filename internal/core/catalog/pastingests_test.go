package catalog

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// deleteEveryFile leaves a history with no trace of its ingests' files.
func (c *backedUp) deleteEveryFile(t *testing.T) {
	t.Helper()
	c.ship()
	c.applier.endHolds(func(*wire.BackupHold) bool { return true })
	c.end(0)
	c.do(dropOf(c, &tampv1.Cells{}))
	c.finishTidying()
	condemnAll(c.Catalog)
	c.do(&wire.Command{Op: &wire.Command_Collected{Collected: collectedThrough(c.Catalog, math.MaxUint64)}})
	if info := c.Reader().Table("t").Info(); info.GetFiles()+info.GetGarbageFiles()+info.GetBackupBytes() > 0 {
		t.Fatalf("files are left: %v", info)
	}
}

// Copies end with entries that never committed. Clients send those again, to the original or to the copy.
func TestNoSalvageCommitsAnIngestThatTheHeadHadAndHasDeleted(t *testing.T) {
	t.Parallel()
	type history struct {
		*backedUp
		// Those that it has listed come from other histories, which it may no longer be able to compare.
		had, acknowledged, listed []uint64
	}
	sure, doubtful := 0, 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		all := []*history{{backedUp: newBackedUp()}}
		all[0].do(all[0].coldStart(1))
		commit := func(h *history, result *wire.Command) {
			if h.do(result).GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
				h.had = append(h.had, counterOf(result))
			}
		}
		for range 20 {
			switch h := all[random.IntN(len(all))]; random.IntN(6) {
			case 0:
				h.ship()
				h.acknowledged = nil
			case 1:
				first, second := h.beginIngest(1), h.beginIngest(1)
				image := &history{h.fork(t), slices.Clone(h.had), slices.Clone(h.acknowledged), h.listed}
				for _, result := range []*wire.Command{first, second}[:random.IntN(3)] {
					commit(image, result)
				}
				image.do(image.coldStart(random.Uint64()))
				commit(image, second)
				commit(h, second)
				all, h.acknowledged = append(all, image), append(h.acknowledged, counterOf(second))
			case 2:
				head := all[random.IntN(len(all))]
				heir := &history{head.fork(t), slices.Clone(head.had), nil, without(slices.Concat(h.acknowledged, h.listed), head.had)}
				heir.applier.inheritLost(h.fork(t).Catalog)
				heir.do(heir.coldStart(random.Uint64()))
				all = append(all, heir)
			default:
				result := h.beginIngest(1)
				commit(h, result)
				h.acknowledged = append(h.acknowledged, counterOf(result))
			}
		}
		for _, head := range all {
			emptied := head.fork(t)
			emptied.do(emptied.coldStart(random.Uint64()))
			emptied.deleteEveryFile(t)
			for _, loser := range all {
				adopted := emptied.fork(t)
				adopted.applier.inheritLost(loser.Catalog)
				var committed, refused []uint64
				for _, list := range salvage.get(adopted.state.parts).GetLists() {
					for _, in := range list.Ingests {
						if _, obstacle := adopted.applier.judgeLost(adopted.applier.prospectOf(list, &wire.SalvageStep{}), in); strings.Contains(obstacle, "may have had it") {
							refused, doubtful = append(refused, in.Counter), doubtful+1
						} else {
							committed, sure = append(committed, in.Counter), sure+1
						}
					}
				}
				found := slices.Concat(head.had, committed)
				if len(without(committed, head.had)) < len(committed) || len(without(loser.acknowledged, found)) > 0 || len(without(loser.listed, slices.Concat(found, refused))) > 0 {
					t.Fatalf("seed %d: a salvage commits %v and refuses %v; the head had %v, and the loser acknowledged %v and listed %v",
						seed, committed, refused, head.had, loser.acknowledged, loser.listed)
				}
			}
		}
	}
	if sure == 0 || doubtful == 0 {
		t.Errorf("%d ingests were listed for sure, and %d in doubt", sure, doubtful)
	}
}
