package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/ageing"
)

// The tables of package ageing stay out of the history, and are judged by their rows. An ordinary "tamp worker" serves them.

// drillAgeing kills that worker every few seconds.
func (r *run) drillAgeing(ctx, loading context.Context) error {
	c, err := r.plan.Logins.Root.Dial(client.Config{Addresses: r.plan.Addresses, FixedAddresses: r.plan.Proxied, Capabilities: []string{parquet.TiedCells}})
	if err != nil {
		return err
	}
	defer c.Close()
	merger, err := r.cluster.Spawn("ageing-worker", append([]string{"worker", "--cluster", strings.Join(r.plan.Addresses, ",")}, r.plan.Logins.Workers[0].Args()...)...)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, kind := range ageing.ParquetKinds {
		table := &ageing.ParquetTable{Client: c, Store: r.plan.direct(r.store), Name: r.plan.ageingTable(i)}
		group.Go(func() error {
			return r.age(ctx, loading, ageing.NewDriver(table, kind, r.plan.random(streamAgeing, uint64(i), 0)))
		})
	}
	group.Go(func() error {
		for random := r.plan.random(streamAgeing, 0, 1); sleep(loading, between(random, 2*time.Second, 8*time.Second)); {
			if err := merger.Restart(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(group.Wait(), stopAll([]*local.Process{merger}))
}

func (p *plan) ageingTable(i int) string { return fmt.Sprint("ageing", i, "-", p.Name) }

func (r *run) prepareAgeing(ctx context.Context) error {
	r.facts.Ageing = map[string]int{}
	for i, kind := range ageing.ParquetKinds {
		table, err := (&ageing.ParquetTable{Client: r.operator, Name: r.plan.ageingTable(i)}).Create(ctx, kind)
		if err != nil {
			return err
		}
		r.cluster.tap.leaveOut(table.GetId())
	}
	return nil
}

func (r *run) age(ctx, loading context.Context, d *ageing.Driver) (err error) {
	limited, cancel := context.WithTimeout(ctx, r.duration+settleTime)
	defer cancel()
	for err == nil && sleep(loading, 30*time.Millisecond) {
		err = d.Step(limited)
	}
	if err == nil {
		err = d.Finish(limited)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for what, n := range d.Counts {
		r.facts.Ageing["ageing: "+what] += n
	}
	if err != nil && ctx.Err() == nil {
		return found(3, "ageing went wrong", "in the table of %+v: %v", d.Kind, err)
	}
	return err
}
