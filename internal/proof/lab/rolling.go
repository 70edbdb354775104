package lab

import (
	"context"
	"errors"
	"fmt"
	"time"
)

var rolling = scenario{
	name:  "rolling",
	about: "Each node in turn gets SIGTERM and is started again, as the runbook says.",
	defaults: func(c *config) {
		c.rate, c.duration, c.slots, c.jobDuration = 5000, 24*time.Second, 6000, 500*time.Millisecond
		c.runsPerIngest = 0
	},
	check: func(c *config) error {
		if c.cluster != "" || c.nodes < 3 || c.replicas == 1 || c.jobs > 0 {
			return errors.New("rolling needs a cluster of its own, with 3 replicas or more, and --duration rather than --jobs")
		}
		return nil
	},
	run: runRolling,
}

type rollingReport struct {
	RestartStallMs  float64   `json:"restart_stall_ms"`
	RestartStallAtS float64   `json:"restart_stall_at_s"`
	StoppedAtS      []float64 `json:"stopped_at_s"`
}

func runRolling(ctx context.Context, b *bench) error {
	b.tally.keeping.Store(true)
	report := &rollingReport{}
	since := func(unixNano int64) float64 { return round(time.Duration(unixNano - b.tally.began.Load()).Seconds()) }
	err := b.measure(ctx, load{feed: b.feedMetadata, during: func(ctx context.Context) error {
		for node, process := range b.cluster.local.Nodes {
			sleep(ctx, b.duration/time.Duration(b.nodes+2))
			if err := b.cluster.awaitOKToStop(ctx, node); err != nil {
				return err
			}
			b.sayf("restart %s", process.Name)
			report.StoppedAtS = append(report.StoppedAtS, since(time.Now().UnixNano()))
			if err := b.cluster.fault(ctx, faultRestart, node, nil); err != nil {
				return err
			}
		}
		return nil
	}})
	if err != nil {
		return err
	}
	stall, from := longestStall(b.tally.kept)
	report.RestartStallMs, report.RestartStallAtS = millis(stall), since(from)
	b.report.rollingReport = report
	return nil
}

func (c *cluster) awaitOKToStop(ctx context.Context, node int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("n%d never became safe to stop", node+1))
	defer cancel()
	return await(ctx, func() (bool, error) {
		status, err := c.client(0).Overview(ctx, c.addresses[node], "")
		return err == nil && status.GetMembers()[node].GetStopRisk() == "", err
	})
}
