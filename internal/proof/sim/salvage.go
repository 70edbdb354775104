package sim

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/chores/salvage"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func (a agent) salvager() salvage.Salvager {
	open := func(address *tampv1.Store) (salvage.Store, error) { return a.s.openBucket(address) }
	return salvage.Salvager{Env: a, Shards: a.s.plan.genesis.GetShards(), Cluster: a, Open: open}
}

// Copy is a put of a data object. A salvage may bring its rows to another table of the same name.
func (b bucket) Copy(_ context.Context, from, to string, size int64) error {
	var refusal error
	err := b.change(func() {
		switch o := b.objects[from]; {
		case o == nil:
			refusal = fs.ErrNotExist
		case !b.hasRoomFor(int(size)):
			refusal = s3store.ErrFull
		case b.uploaded[to] != o:
			b.objects[to] = o
			b.noteUpload(to, o)
			name, _ := rules.ParsePath(root, to)
			for _, row := range o.rows {
				if owed := b.owed[row.GetValue()]; owed != nil {
					owed.tables = append(owed.tables, uint64(name.Table))
				}
			}
		}
	})
	return cmp.Or(err, refusal)
}

// salvage asks for one. If it gives up what cannot be committed, it leaves nothing.
func (w *world) salvage(giveUp bool) *task {
	w.judge()
	return w.operate("a salvage", func(ctx context.Context, a agent) error {
		run := func(req *tampv1.SalvageRequest) (stoppedAtDrops []string, _ error) {
			report, err := a.salvager().Salvage(ctx, req)
			w.logf("history %d hears %v", w.id, report)
			for _, table := range report.GetTables() {
				for _, forgotten := range table.GetForgotten() {
					if found := outdatedUpsert.FindStringSubmatch(forgotten); found != nil && req.GetGiveUp() {
						w.upsertsGivenUp = append(w.upsertsGivenUp, found[1])
					}
				}
				if w.reached["ingests salvaged"] += int(table.GetCommitted()); stopsAtDrop.MatchString(table.GetObstacle()) && slices.Contains(w.droppedFrom, table.GetTable()) {
					stoppedAtDrops = append(stoppedAtDrops, table.GetTable())
				}
			}
			return stoppedAtDrops, err
		}
		// This operator repeats no drop, and wants every row.
		tables, err := run(&tampv1.SalvageRequest{})
		if err == nil && len(tables) > 0 {
			_, err = run(&tampv1.SalvageRequest{TableNames: tables, UndoDeletions: true, GiveUp: giveUp})
		} else if err == nil && giveUp {
			_, err = run(&tampv1.SalvageRequest{GiveUp: true})
		}
		return err
	})
}

var (
	stopsAtDrop    = regexp.MustCompile(`drop.*--undo-deletions`)
	outdatedUpsert = regexp.MustCompile(`^the ingest of (\S+)\*: its rows depend on what its writer read`)
)

func (w *world) noteDrop(cmd *wire.Command) {
	if alter := cmd.GetAlterTable(); alter.GetDrop() != nil || alter.GetRetention() != nil || cmd.GetDropTable() != nil {
		w.droppedFrom = append(w.droppedFrom, catalog.TableNameOf(cmd))
	}
}

// awaitSalvage has the operator salvage until status shows nothing left.
func (w *world) awaitSalvage() {
	var salvaging *task
	w.await(recoverWithin, func() string {
		for _, g := range w.groups {
			if h := w.leaderOf(g); h == nil || h.shard.Status().GetUnsalvagedIngests() > 0 {
				if !salvaging.underWay() && w.untended() == nil {
					// The first may meet a drop that had timed out, so only later ones give anything up.
					salvaging = w.salvage(salvaging != nil)
				}
				return fmt.Sprintf("shard %d has ingests to salvage", g.id)
			}
		}
		return ""
	})
}

// removeEarlierUploads is the operator's last step. The store must then hold no upload of any epoch that the history knows of.
func (w *world) removeEarlierUploads() {
	var removing *task
	w.await(resumeWithin, func() string {
		if what := w.leaderless(); what != "" {
			return what
		}
		left := w.leftovers(true)
		if len(left) == 0 && removing.underWay() {
			return "the removal of earlier uploads has not ended"
		} else if len(left) == 0 {
			return ""
		}
		if w.uploadsGivenUp = true; !removing.underWay() {
			w.reach("uploads of earlier epochs removed")
			removing = w.operate("a removal of earlier uploads", func(ctx context.Context, a agent) error {
				_, err := a.salvager().EarlierUploads(ctx, true)
				return err
			})
		}
		return fmt.Sprintf("the store holds %d uploads of earlier epochs, such as %s", len(left), left[0])
	})
}

func (w *world) leaderless() string {
	if slices.ContainsFunc(w.groups, func(g *group) bool { return w.leaderOf(g) == nil }) {
		return "a shard lacks a leader"
	}
	return ""
}

// checkRowsAtTheEnd demands that the last history has each row that it has acknowledged itself, and no row twice.
func (w *world) checkRowsAtTheEnd() {
	if w.await(catchUpWithin, w.leaderless); w.err != nil {
		return
	}
	live := map[string]uint64{}
	for _, g := range w.groups {
		maps.Copy(live, liveFiles(w.leaderOf(g).shard.Catalog().Reader()))
	}
	counts := w.rowsOf(live)
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		if counts[value] > 1 {
			w.fail("Row: a row of %s is in its table %d times", w.holders[value][0], counts[value])
		}
	}
	for _, value := range slices.Sorted(maps.Keys(w.owed)) {
		row := w.owed[value]
		if !w.mustEndWith(row) {
			continue
		}
		if w.reach("checked: rows at the end"); counts[value] == 0 {
			w.fail("Row: history %d acknowledged %s at %v, and lacks its rows", w.id, row.upload, row.at)
		}
	}
}

// mustEndWith reports whether the last history owes a row. No salvage can bring back what a rollback or a fork has left
// behind, or a sequence that another history has used, or an upsert whose table another history's upsert has changed.
func (w *world) mustEndWith(row *owedRow) bool {
	outdated := row.guarded && slices.ContainsFunc(w.upsertsGivenUp, func(prefix string) bool { return strings.HasPrefix(row.upload, prefix) })
	return row.by == w && !w.mayBeGone(row) && (row.at > w.adoptedAt || !w.forked && !row.sequenced && !outdated)
}
