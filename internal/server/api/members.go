package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	maxAddressBytes = 255
	maxAddressWait  = time.Minute
)

func conflict(format string, args ...any) error {
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, fmt.Sprintf(format, args...))
}

// AddNodes implements tampv1.TampServer. The members are recorded before they are invited, and get no seat until they answer.
func (s *Service) AddNodes(ctx context.Context, req *tampv1.AddNodesRequest) (*tampv1.Placement, error) {
	if _, err := s.genesis(); err != nil {
		return nil, err
	}
	if len(req.Addresses) == 0 && req.Replicas == 0 || len(req.Addresses) > placement.MaxMembers {
		return nil, badRequest(fmt.Errorf("give 1 to %d addresses", placement.MaxMembers))
	}
	nodes, err := s.describeNodes(ctx, req.Addresses)
	if err != nil {
		return nil, err
	}
	decided, err := s.changePlacement(ctx, func(p *tampv1.Placement) (*tampv1.Placement, error) {
		members := make([]*tampv1.Member, len(nodes))
		for i, node := range nodes {
			if members[i], err = s.memberFor(p, req.Addresses[i], node); err != nil {
				return nil, err
			}
		}
		added, err := placement.Add(p, members)
		if err != nil {
			return nil, err
		}
		grown, err := placement.Grow(cmp.Or(added, p), req.Replicas)
		if grown != nil {
			grown.Version = p.Version + 1 // A proposal that skipped a version would overwrite another's.
		}
		return cmp.Or(grown, added), err
	})
	if err != nil {
		return nil, err
	}
	for i, address := range req.Addresses {
		if nodes[i].ClusterId != 0 {
			continue
		}
		if err := s.node.Invite(ctx, s.memberAt(decided, address).GetId()); err != nil {
			return nil, conflict("%s is recorded as a member, but has not been told (%s); repeat the command, or remove it", address, status.Convert(err).Message())
		}
	}
	return decided, nil
}

// describeNodes refuses unless every address has a node of its own, which is empty or of this cluster.
func (s *Service) describeNodes(ctx context.Context, addresses []string) ([]*wire.NodeDescription, error) {
	nodes := make([]*wire.NodeDescription, 0, len(addresses))
	for _, address := range addresses {
		if host, port, _ := net.SplitHostPort(address); host == "" || port == "" || net.ParseIP(host).IsUnspecified() || len(address) > maxAddressBytes {
			return nil, badRequest(fmt.Errorf("%.64q is not an address; give the HOST:PORT at which members and clients can reach the node", address))
		}
		node, err := s.node.Describe(ctx, address)
		if err != nil {
			return nil, conflict("nothing was changed, because no node answers at %s (%s). Start one there with an empty data folder, "+
				"and with this cluster's release and --secrets", address, status.Convert(err).Message())
		}
		twin := slices.IndexFunc(nodes, func(other *wire.NodeDescription) bool { return other.Process == node.Process })
		switch {
		case twin >= 0:
			return nil, conflict("%s and %s are the same node; give each once", addresses[twin], address)
		case node.ClusterId != 0 && node.ClusterId != s.node.Genesis().ClusterId:
			return nil, conflict("%s is a member of another cluster; a new node needs an empty data folder", address)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// memberFor returns the member that a node is or should become. A new one has no id yet.
func (s *Service) memberFor(p *tampv1.Placement, address string, node *wire.NodeDescription) (*tampv1.Member, error) {
	listed := s.memberAt(p, address)
	// Shard 0's leader has answered this node, which has therefore stored at least that leader's level.
	switch level := s.node.Status().StoredLevel; {
	case node.Level < level:
		return nil, fmt.Errorf("%s runs a release that knows only level %d, and the cluster is at level %d; upgrade it first", address, node.Level, level)
	case node.Member != 0 && p.Member(node.Member) == nil:
		return nil, fmt.Errorf("%s was added by a change that an override has lost; empty its data folder, and add it again", address)
	case node.Member != 0:
		return p.Member(node.Member), nil
	case listed == nil:
		return &tampv1.Member{Name: node.Name, Address: address, Zone: node.Zone}, nil
	case listed.Id <= uint64(len(s.node.Genesis().Members)):
		// Init may not have reached it yet, and only joining can tell.
		return nil, fmt.Errorf("%s is the address of %s, whose data folder is empty; restart it with --name %[2]s and --join, or remove %[2]s first", address, listed.Name)
	}
	return listed, nil
}

// memberAt returns the member that is at an address now, or nil.
func (s *Service) memberAt(p *tampv1.Placement, address string) *tampv1.Member {
	for _, m := range p.Current() {
		if s.node.AdvertisedAddress(m.Id) == address {
			return m
		}
	}
	return nil
}

// RemoveNodes implements tampv1.TampServer.
func (s *Service) RemoveNodes(ctx context.Context, req *tampv1.RemoveNodesRequest) (*tampv1.Placement, error) {
	if _, err := s.genesis(); err != nil {
		return nil, err
	}
	if len(req.Names) == 0 || len(req.Names) > placement.MaxMembers {
		return nil, badRequest(fmt.Errorf("give 1 to %d names", placement.MaxMembers))
	}
	return s.changePlacement(ctx, func(p *tampv1.Placement) (*tampv1.Placement, error) { return placement.Remove(p, req.Names) })
}

// changePlacement applies change to the latest placement, again if another change comes between. It returns the result.
func (s *Service) changePlacement(ctx context.Context, change func(*tampv1.Placement) (*tampv1.Placement, error)) (*tampv1.Placement, error) {
	// The first proposal cannot win, and only brings this node up to date.
	for next := new(tampv1.Placement); ; {
		if err := s.ProposePlacement(ctx, next); err != nil {
			return nil, err
		}
		latest := s.node.Placement()
		var err error
		switch next, err = change(latest); {
		case errors.Is(err, placement.ErrNoMember):
			return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, err.Error())
		case err != nil:
			return nil, conflict("%v", err)
		case next == nil:
			return latest, nil
		}
	}
}

// ProposePlacement offers shard 0 a placement, and has this node learn the one that it then has. No client can make this call.
func (s *Service) ProposePlacement(ctx context.Context, proposed *tampv1.Placement) error {
	proposed.Nonce = rand.Uint64()
	outcome, err := s.perform(ctx, door.Call{Shard: catalog.ClusterShard, Command: &wire.Command{Op: &wire.Command_Place{Place: proposed}}})
	if err != nil {
		return err
	}
	return statusOfFault(s.node.LearnPlacement(outcome.GetPlacement()))
}

// ListAddresses implements tampv1.TampServer.
func (s *Service) ListAddresses(ctx context.Context, req *tampv1.ListAddressesRequest) (*tampv1.AddressList, error) {
	if _, err := s.genesis(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(min(req.WaitMs, uint64(maxAddressWait.Milliseconds())))*time.Millisecond)
	defer cancel()
	for {
		changed := s.node.PlacementChanged()
		if list := s.node.Addresses(); list.Version > req.AfterVersion || ctx.Err() != nil {
			return list, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
