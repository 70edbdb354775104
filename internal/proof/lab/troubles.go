package lab

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

// A trouble is the middle part of a bad day.
type trouble struct {
	// play brings the trouble about, calls last, which returns at the end of the part, and then ends the trouble.
	play func(ctx context.Context, d *dayRun, last func() error) error
	// needsModel is set if the trouble is the distant store's, and proxiesLinks if it is in the links between the members.
	needsModel, proxiesLinks bool
}

var troubles = map[string]trouble{
	"none":           {play: func(_ context.Context, _ *dayRun, last func() error) error { return last() }},
	"outrun":         {play: outrun},
	"slow-downs":     {play: refuse(0.02), needsModel: true},
	"store-down":     {play: refuse(1), needsModel: true},
	"slow-links":     {play: slowLinks, proxiesLinks: true},
	"killed-leader":  {play: takeOut(faultKill)},
	"frozen-leader":  {play: takeOut(faultPause)},
	"cut-off-leader": {play: takeOut(faultCut), proxiesLinks: true},
	"second-failure": {play: secondFailure},
}

// outrun has the writers send ten times their usual files, which is more than the workers can merge at the defaults.
func outrun(ctx context.Context, d *dayRun, last func() error) error {
	group, ctx := errgroup.WithContext(ctx)
	for kind := range tableKinds {
		group.Go(func() error { return d.write(ctx, kind, d.began.Add(d.duration), d.duration, 9*d.day.filesPerS) })
	}
	group.Go(last)
	return group.Wait()
}

// refuse has the store answer a share of all requests with SlowDown.
func refuse(share float64) func(context.Context, *dayRun, func() error) error {
	return func(_ context.Context, d *dayRun, last func() error) error {
		d.cluster.distant.RefuseAtRandom(share)
		defer d.cluster.distant.RefuseAtRandom(0)
		return last()
	}
}

// slowLinks adds 50 ms each way between the victim and the other members.
func slowLinks(_ context.Context, d *dayRun, last func() error) error {
	set := func(delay time.Duration) {
		for other := range d.cluster.addresses {
			if other != d.victim {
				d.cluster.network.Delay(d.victim, other, delay)
				d.cluster.network.Delay(other, d.victim, delay)
			}
		}
	}
	set(50 * time.Millisecond)
	defer set(0)
	return last()
}

func takeOut(fault string) func(context.Context, *dayRun, func() error) error {
	return func(ctx context.Context, d *dayRun, last func() error) error {
		return d.cluster.fault(ctx, fault, d.victim, last)
	}
}

// secondFailure kills the victim. After a third of the part, another member's machine crashes and reboots.
func secondFailure(ctx context.Context, d *dayRun, last func() error) error {
	return d.cluster.fault(ctx, faultKill, d.victim, func() error {
		sleep(ctx, d.duration/3)
		second := (d.victim + 1) % len(d.cluster.addresses)
		d.cluster.local.Nodes[second].Kill()
		// A reboot empties the folder of sync markers, which is in memory.
		markers, err := filepath.Glob(filepath.Join(d.cluster.local.MarkerDir(second), "*"))
		for _, marker := range markers {
			err = errors.Join(err, os.RemoveAll(marker))
		}
		if err := errors.Join(err, d.cluster.local.Nodes[second].Start(ctx)); err != nil {
			return err
		}
		return last()
	})
}
