package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/s3store"
)

// policyFlags shape the scenario "policy".
type policyFlags struct {
	streams  string
	shrink   uint64
	flushGap time.Duration
	noCuts   bool
	noSlices bool
	// How often the preempted stream stops half of its workers.
	preemptEvery time.Duration
}

var policy = scenario{
	name:      "policy",
	about:     "Streams of real files that test the choice of merges: write, space and read amplification, and the sharing of slots.",
	realFiles: true,
	defaults:  func(c *config) { c.tables, c.deleteDelay = 1, time.Second },
	flags: func(c *config, f *flag.FlagSet) {
		p := &c.policy
		f.StringVar(&p.streams, "streams", "", "`names` of the streams to play, separated by commas (default: all)")
		f.Uint64Var(&p.shrink, "shrink", 64, "divide the sizes of files, runs and cells, and the policy's limits, by this")
		f.DurationVar(&p.flushGap, "flush-gap", 25*time.Millisecond, "time between two flushes of the overwriting streams")
		f.BoolVar(&p.noCuts, "no-cuts", false, "use workers that do not honour cut keys")
		f.BoolVar(&p.noSlices, "no-slices", false, "use workers that take no slices, so that large merges are cut")
		f.DurationVar(&p.preemptEvery, "preempt-every", 30*time.Second, "time between two stops of half the workers, in the preempted streams")
	},
	check: func(c *config) error {
		if c.cluster != "" {
			return errors.New("policy needs a cluster of its own")
		}
		if c.policy.shrink < 1 || c.policy.shrink > 4096 {
			return errors.New("--shrink must be from 1 to 4096")
		}
		for _, name := range c.policy.chosen() {
			if streams[name] == nil {
				return fmt.Errorf("there is no stream %q; the streams are %s", name, strings.Join(slices.Sorted(maps.Keys(streams)), ", "))
			}
		}
		return nil
	},
	run: runPolicy,
}

func (p *policyFlags) chosen() []string {
	if p.streams == "" {
		return slices.Sorted(maps.Keys(streams))
	}
	return strings.Split(p.streams, ",")
}

// figures are what one stream measured.
type figures map[string]float64

type policyReport struct {
	Shrink  uint64             `json:"shrink"`
	Streams map[string]figures `json:"streams"`
}

// streams are played one after another, each in tables and with workers of its own.
var streams = map[string]func(*play, context.Context) error{
	"uneven-300":   func(p *play, ctx context.Context) error { return p.uneven(ctx, 300) },
	"uneven-3456":  func(p *play, ctx context.Context) error { return p.uneven(ctx, 3456) },
	"rising-small": func(p *play, ctx context.Context) error { return p.rising(ctx, 100_000, 10_000, 1) },
	"rising-flushes": func(p *play, ctx context.Context) error {
		return p.rising(ctx, 1600, p.size(flushBytes), p.policy.shrink)
	},
	"deep-backfill":     (*play).deepBackfill,
	"trickle":           (*play).trickle,
	"overwrite-uniform": func(p *play, ctx context.Context) error { return p.overwrite(ctx, false) },
	"overwrite-skewed":  func(p *play, ctx context.Context) error { return p.overwrite(ctx, true) },
	"delete-all":        (*play).deleteAll,
	"delete-some":       func(p *play, ctx context.Context) error { return p.deleteSome(ctx, false) },
	"delete-forced":     func(p *play, ctx context.Context) error { return p.deleteSome(ctx, true) },
	"late-row":          (*play).lateRow,
	"ten-runs":          func(p *play, ctx context.Context) error { return p.tenRuns(ctx, targetFileBytes) },
	"ten-files":         func(p *play, ctx context.Context) error { return p.tenRuns(ctx, 2*fullRunBytes) },
	"large-cell":        (*play).largeCell,
	"preempted":         func(p *play, ctx context.Context) error { return p.preempted(ctx, false) },
	"preempted-killed":  func(p *play, ctx context.Context) error { return p.preempted(ctx, true) },
	"live-flushes":      (*play).liveFlushes,
	"late-scattered":    func(p *play, ctx context.Context) error { return p.lateRows(ctx, lateFlushes) },
	"late-recent":       func(p *play, ctx context.Context) error { return p.lateRows(ctx, 5) },
	"short-jobs":        func(p *play, ctx context.Context) error { return p.shortJobs(ctx, true) },
	"short-jobs-apart":  func(p *play, ctx context.Context) error { return p.shortJobs(ctx, false) },
	"live-table":        (*play).liveTable,
	"live-cell":         (*play).liveCell,
}

func runPolicy(ctx context.Context, b *bench) error {
	store, err := openStore(b.cluster.settings.GetStore(), b.cluster.credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	r := &policyReport{Shrink: b.policy.shrink, Streams: map[string]figures{}}
	used, err := b.cluster.usageDuring(ctx, func() error {
		for _, name := range b.policy.chosen() {
			if r.Streams[name], err = b.playStream(ctx, store, name); err != nil {
				return fmt.Errorf("stream %s: %w", name, err)
			}
			b.sayf("%s: %v", name, r.Streams[name])
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.fillReport(timed{usage: used})
	b.report.policyReport, b.report.Seconds = r, round(used.seconds)
	return nil
}

// playStream plays a stream, reads back every row of its tables, and drops them.
func (b *bench) playStream(ctx context.Context, store *s3store.Store, name string) (figures, error) {
	p := newPlay(b, store, name)
	defer p.stopWorkers()
	if err := streams[name](p, ctx); err != nil {
		return nil, err
	}
	p.stopWorkers()
	for _, t := range p.tables {
		if err := t.verify(ctx); err != nil {
			return nil, fmt.Errorf("table %s: %w", t.spec.GetName(), err)
		}
		if err := p.client.DropTable(ctx, t.spec.GetName(), t.id); err != nil {
			return nil, err
		}
	}
	return p.figures, nil
}
