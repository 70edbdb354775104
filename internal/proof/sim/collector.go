package sim

import (
	"io/fs"
	"time"

	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// A sweeper drives the collector's judging for a shard, while its replica leads.
type sweeper struct{ *host }

func startCollector(h *host) {
	c := sweeper{h}
	c.repeat(c.plan.collectGap, c.collect)
	c.repeat(800*ms, c.sweep)
}

func (c sweeper) repeat(gap time.Duration, pass func(done func())) {
	again := func() { c.repeat(gap, pass) }
	c.after(c.between(gap/2, gap), func() {
		if c.leads() && c.store.outages == 0 {
			pass(again)
		} else {
			again()
		}
	})
}

// dawdle stands for a collector that is slow or paused between two of its steps.
func (c sweeper) dawdle(then func()) {
	if c.misbehaves() && c.oneIn(4) {
		c.after(c.between(0, 3*time.Second), then)
	} else {
		c.after(c.between(0, 5*ms), then)
	}
}

func (c sweeper) collect(done func()) {
	maxFiles := pick(c.world, 3, 1000)
	readCatalog(c.process, c.host, func(cat *catalog.Catalog) func() *collector.Round {
		due, held := cat.DueGarbage(100), cat.HeldGarbage()
		return func() *collector.Round {
			if len(held) == 0 || c.oneIn(2) {
				return collector.DueRound(due, maxFiles)
			}
			round, _ := collector.HeldRound(held, collector.Cursor{}, 1000)
			return round
		}
	}, func(round *collector.Round) {
		if round == nil {
			done()
			return
		}
		c.dawdle(func() {
			unsound := map[string]error{}
			for _, f := range round.Outputs() {
				if o := c.store.objects[f.GetPath()]; o == nil || o.size() != f.GetBytes() {
					c.reach("garbage held for a missing output")
					unsound[f.GetPath()] = fs.ErrNotExist
				}
			}
			c.removeAll(round.Deletable(unsound), func(undeleted map[string]error) {
				for _, report := range round.Reports(undeleted) {
					command(c.process, c.server, &wire.Command{Op: &wire.Command_Collected{Collected: report}}, func(*wire.Outcome) {})
				}
				done()
			})
		})
	})
}

func (c sweeper) removeAll(paths []string, done func(undeleted map[string]error)) {
	c.dawdle(func() {
		undeleted := map[string]error{}
		for _, path := range paths {
			if c.store.outages > 0 {
				undeleted[path] = fs.ErrClosed
			} else {
				c.remove(path)
			}
		}
		done(undeleted)
	})
}

func (c sweeper) sweep(done func()) {
	seen := collector.NewSeen(root)
	for _, path := range c.store.paths() {
		seen.Add(path)
	}
	readCatalog(c.process, c.host, func(cat *catalog.Catalog) func() *[]string {
		sweep := seen.Sweep(cat)
		return func() *[]string { return new(sweep.Orphans(seen.Paths())) }
	}, func(orphans *[]string) {
		if orphans == nil {
			done()
			return
		}
		c.reached["orphan found"] += len(*orphans)
		c.removeAll(*orphans, func(map[string]error) { done() })
	})
}
