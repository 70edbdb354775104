// Package admin makes the calls that are meant for one particular node, where the client package
// would fail over to another: init, status and override.
package admin

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A paused node accepts connections and never answers.
	callTimeout  = 5 * time.Second
	pollInterval = 20 * time.Millisecond
)

func call(ctx context.Context, address string, do func(context.Context, tampv1.TampClient) (*tampv1.NodeStatus, error)) (*tampv1.NodeStatus, error) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", address, err)
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := do(ctx, tampv1.NewTampClient(conn))
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", address, err)
	}
	return status, nil
}

// Status returns one node's view. It needs no quorum.
func Status(ctx context.Context, address string) (*tampv1.NodeStatus, error) {
	return call(ctx, address, func(ctx context.Context, c tampv1.TampClient) (*tampv1.NodeStatus, error) {
		return c.Status(ctx, &tampv1.StatusRequest{})
	})
}

// StatusOfEach asks all the nodes at once. For each, either the status or the error is set.
func StatusOfEach(ctx context.Context, addresses []string) ([]*tampv1.NodeStatus, []error) {
	statuses, errs := make([]*tampv1.NodeStatus, len(addresses)), make([]error, len(addresses))
	var wg sync.WaitGroup
	for i, address := range addresses {
		wg.Go(func() { statuses[i], errs[i] = Status(ctx, address) })
	}
	wg.Wait()
	return statuses, errs
}

// Override makes a recovering node go on without the members it waits for.
func Override(ctx context.Context, address string) (*tampv1.NodeStatus, error) {
	return call(ctx, address, func(ctx context.Context, c tampv1.TampClient) (*tampv1.NodeStatus, error) {
		return c.Override(ctx, &tampv1.OverrideRequest{})
	})
}

// WaitReady returns once every one of the nodes reaches the leader of every shard.
func WaitReady(ctx context.Context, addresses []string) error {
	for _, address := range addresses {
		for {
			status, err := Status(ctx, address)
			if status.GetReady() {
				break
			}
			if err == nil {
				err = fmt.Errorf("node %s reaches no leader", address)
			}
			select {
			case <-ctx.Done():
				return errors.Join(err, context.Cause(ctx))
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}

// Plan describes a new cluster.
type Plan struct {
	// The members get ids from 1, and names from n1, in this order.
	Addresses []string
	// Zero means 1.
	Shards uint32
	// Zero means every node in a cluster of 1, 3 or 5, and otherwise 3.
	Replicas uint32
	Settings *tampv1.Settings
}

// Init makes a cluster of the nodes. If some already belong to a cluster of these very members,
// an earlier Init is finished with its own settings, and fresh is false.
func Init(ctx context.Context, plan Plan) (genesis *tampv1.Genesis, fresh bool, err error) {
	statuses, errs := StatusOfEach(ctx, plan.Addresses)
	if err := errors.Join(errs...); err != nil {
		return nil, false, fmt.Errorf("nothing was changed, since every node must answer first: %w", err)
	}
	for i, status := range statuses {
		found := status.GetGenesis()
		if found == nil {
			continue
		}
		if !slices.Equal(Addresses(found), plan.Addresses) || genesis != nil && found.ClusterId != genesis.ClusterId {
			return nil, false, fmt.Errorf("nothing was changed: node %s already belongs to another cluster, of %v; give it an empty data folder",
				plan.Addresses[i], Addresses(found))
		}
		genesis = found
	}
	if fresh = genesis == nil; fresh {
		genesis = plan.genesis()
	}
	for i, member := range genesis.Members {
		if statuses[i].GetGenesis() != nil {
			continue
		}
		_, err := call(ctx, member.Address, func(ctx context.Context, c tampv1.TampClient) (*tampv1.NodeStatus, error) {
			return c.Init(ctx, &tampv1.InitRequest{Genesis: genesis, Id: member.Id})
		})
		if err != nil {
			return nil, false, fmt.Errorf("init is unfinished, and safe to repeat: %w", err)
		}
	}
	return genesis, fresh, nil
}

// Addresses returns the members' addresses, in the order of their ids.
func Addresses(genesis *tampv1.Genesis) []string {
	var addresses []string
	for _, member := range genesis.GetMembers() {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

func (p Plan) genesis() *tampv1.Genesis {
	var random [12]byte
	rand.Read(random[:])
	genesis := &tampv1.Genesis{
		ClusterId:   max(1, binary.LittleEndian.Uint64(random[:])),
		Incarnation: max(1, binary.LittleEndian.Uint32(random[8:])),
		Shards:      max(1, p.Shards),
		Replicas:    p.Replicas,
		Settings:    p.Settings,
	}
	if genesis.Replicas == 0 {
		genesis.Replicas = 3
		if n := len(p.Addresses); n == 1 || n == 5 {
			genesis.Replicas = uint32(n)
		}
	}
	if genesis.Settings == nil {
		genesis.Settings = &tampv1.Settings{}
	}
	for i, address := range p.Addresses {
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(i + 1), Name: fmt.Sprintf("n%d", i+1), Address: address})
	}
	return genesis
}
