package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has Iceberg catalogs that answer a load and are never heard of again. Each load's files and manifest must stay for the
// table's time, whichever history goes on, and every manifest must go in the end.

// publishTables precedes the start of a run.
func (w *world) publishTables() {
	for _, table := range w.plan.tables {
		table.Iceberg = &tampv1.Iceberg{KeepMs: pick[uint64](w, 1000, 2500, 8000)}
	}
	var next func()
	next = func() {
		if by := pick(w, w.worlds...); !by.ended && !by.weather.healed {
			by.operate("a load", by.load)
		}
		if w.now < w.plan.faultsFor {
			w.later(w.between(0, pick(w, 200*ms, 2*time.Second)), next)
		}
	}
	w.later(500*ms, next)
}

type tableInHistory struct {
	table       uint64
	incarnation uint32
}

// tableOfLease also takes a lease from a block, whose token names the table.
func tableOfLease(lease *tampv1.Lease) tableInHistory {
	return tableInHistory{cmp.Or(lease.GetToken().GetTableId(), lease.GetTableId()), lease.GetToken().GetIncarnation()}
}

// guard makes every other ingest into a published table an engine's append. That is based on the writer's own last one, if it knows of any.
func (w *writer) guard(lease *tampv1.Lease, request *tampv1.CommitRequest) {
	if spec := lease.GetTable(); spec.GetIceberg() != nil && spec.GetSafeDefaults() && lease.GetToken().GetCounter()%2 == 0 {
		request.ReadVersion = new(cmp.Or(w.guarded[tableOfLease(lease)], math.MaxUint64))
	}
}

func (w *writer) noteGuarded(lease *tampv1.Lease, request *tampv1.CommitRequest, verdict *tampv1.Verdict) {
	if request.ReadVersion != nil {
		w.guarded[tableOfLease(lease)] = verdict.GetVersion()
	}
}

func (w *world) load(ctx context.Context, by agent) error {
	name, granted, jumped := w.anyTable().GetName(), w.now, w.jumped
	shard := rules.ShardOf(name, w.plan.genesis.GetShards())
	outcome, err := by.Log(ctx, shard, &wire.Command{Op: &wire.Command_BeginEdition{BeginEdition: &tampv1.BeginEditionRequest{Table: name}}})
	if err == nil {
		err = chores.Settle(ctx, by, shard)
	}
	edition := outcome.GetEdition()
	usedFor := time.Duration(edition.GetUseMs()) * ms
	if err == nil {
		err = w.sleep(pick(w, 0, w.between(0, usedFor), max(0, granted+usedFor-w.now-ms)))
	}
	asked, hosts := w.now, w.hostsOf(w.groups[shard])
	if err != nil || asked > granted+usedFor || len(hosts) == 0 {
		return err
	}
	var paths []string
	var in *store
	err = w.block(func(done func()) {
		readCatalog(w.running.process, pick(w, hosts...), func(c *catalog.Reader) func() *store {
			t := c.Table(name)
			if t == nil || uint64(t.ID()) != edition.GetTableId() || c.Incarnation() != edition.GetIncarnation() || c.RefuseRead() != nil {
				return func() *store { return nil }
			}
			for path := range t.Image().LiveSizes {
				paths = append(paths, path)
			}
			listed := w.storeAt(c.Settings().GetStore())
			return func() *store { return listed }
		}, func(listed *store) {
			in = listed
			done()
		})
	})
	if err != nil || in == nil {
		return err
	}
	manifest := fmt.Sprint(edition.GetFolder(), w.Uint64())
	if err := (bucket{store: in, w: w}).Put(ctx, manifest, strings.NewReader("m"), 1); err != nil {
		return err
	}
	// Like the delete delay, the time is short by what a clock that runs fast has gained, beyond an edition's slack.
	const slack = 2 * time.Second
	until := asked + time.Duration(edition.GetKeepMs())*ms
	for at := until; at > w.now; at -= 100 * ms {
		w.later(at-w.now, func() {
			if at+max(0, w.jumped-jumped-slack) <= until {
				in.checkLoad(w, granted, manifest, paths)
			}
		})
	}
	return nil
}

// checkLoad comes at a moment for which a load was promised.
func (s *store) checkLoad(by *world, granted time.Duration, manifest string, paths []string) {
	if s.rolledBackAt >= granted {
		return
	}
	if s.reach("checked: loads"); by.ended {
		s.reach("checked: loads of a history that has ended")
	}
	if s.own[manifest] == nil {
		s.fail("Edition: the manifest %s is gone from %v before its time", manifest, s)
	}
	for _, path := range paths {
		if s.objects[path] == nil && s.had[path] && !s.mayLack(path) {
			s.fail("Edition: %s is gone from %v before the time of %s", path, s, manifest)
		}
	}
}

// leftoverManifests leaves out those of incarnations that only another history had.
func (w *world) leftoverManifests() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.store.own)), func(path string) bool {
		name, ours := rules.ParseEditionPath(root, path)
		return !ours || !slices.Contains(w.leaderOf(w.groups[rules.ShardOfTableID(name.Table)]).shard.Catalog().Reader().Incarnations(), name.Incarnation)
	})
}
