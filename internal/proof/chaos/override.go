package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// override reboots every node, keeps the victim down, and tells the others not to wait for it. Their disks are a
// majority and intact, so no acknowledged change may be lost. The mending follows the runbook.
func (v victim) override() (func() error, error) {
	from := v.history.now()
	v.overridden.Store(true)
	if _, err := onEveryNode(victim.reboot)(v); err != nil {
		return nil, err
	}
	var survivors []string
	for node, process := range v.cluster.Nodes {
		if node == v.node {
			continue
		}
		survivors = append(survivors, v.cluster.addresses[node])
		if err := (victim{run: v.run, ctx: v.ctx, process: process}).start(); err != nil {
			return nil, err
		}
	}
	err := await(v.ctx, patience, 200*time.Millisecond, 12, "override failed", func(ctx context.Context) error {
		return v.overrideOne(ctx, survivors)
	})
	return func() error {
		defer func() { v.history.fault("", "", check.Effect_EFFECT_OVERRIDE, from, v.history.now()) }()
		if err := v.start(); err != nil {
			return err
		}
		if _, err := v.cluster.awaitWhole(v.ctx); err != nil {
			return err
		}
		if err := await(v.ctx, patience, 200*time.Millisecond, 12, "no takeover", v.takeOver); err != nil {
			return err
		}
		if err := await(v.ctx, patience, 100*time.Millisecond, 0, "credentials not resumed", v.resumeCredentials); err != nil {
			return err
		}
		return await(v.ctx, patience, 100*time.Millisecond, 11, "deleting not resumed", v.resumeDeleting)
	}, err
}

// takeOver finishes an override whose own takeover met a store that was down, or not the right one.
func (v victim) takeOver(ctx context.Context) error {
	if v.store == nil {
		return nil
	}
	report, err := v.operator.Takeover(ctx, &tampv1.TakeoverRequest{AcceptDataLoss: true}, nil)
	if err == nil && len(report.GetUnreached()) > 0 {
		return fmt.Errorf("the shards %v did not answer", report.GetUnreached())
	}
	return err
}

// overrideOne overrides on one survivor that waits, and returns nil once none does. It first lets the survivors
// hear from each other, since an override gives up what any member that it has not heard from may have.
func (v victim) overrideOne(ctx context.Context, survivors []string) error {
	statuses, errs := admin.StatusOfEach(ctx, v.cluster.inspector, survivors)
	if err := errors.Join(errs...); err != nil {
		return err
	}
	waiting := ""
	for i, status := range statuses {
		if len(status.GetShards()) == 0 {
			return fmt.Errorf("%s is loading", survivors[i])
		}
		for _, shard := range status.GetShards() {
			if shard.GetState() != tampv1.ReplicaState_REPLICA_STATE_RECOVERING {
				continue
			}
			if !slices.Equal(shard.GetWaitingFor(), []uint64{status.GetPlacement().Named(v.process.Name).GetId()}) {
				return fmt.Errorf("%s waits for members %v in shard %d", survivors[i], shard.GetWaitingFor(), shard.GetShard())
			}
			waiting = survivors[i]
		}
	}
	if waiting == "" {
		return nil
	}
	_, err := v.cluster.inspector.Override(ctx, waiting)
	return errors.Join(fmt.Errorf("%s waited for the member that is down", waiting), err)
}
