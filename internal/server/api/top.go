package api

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/server/top"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Top implements tampv1.TampServer. The access check has narrowed the prefix to the caller's tables, and the other members go by it.
func (s *Service) Top(ctx context.Context, req *tampv1.TopRequest) (*tampv1.TopResponse, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	if err := top.Complete(req); err != nil {
		return nil, badRequest(err)
	}
	if req.Local {
		return s.ownTop(ctx, req), nil
	}
	question := proto.CloneOf(req)
	question.Local = true
	current := s.node.Placement().Current()
	members := make([]top.Member, len(current))
	var asking sync.WaitGroup
	for i, m := range current {
		asking.Go(func() { members[i] = s.askForTop(ctx, m, question) })
	}
	asking.Wait()
	return top.Join(req, genesis.Shards, members), nil
}

func (s *Service) ownTop(ctx context.Context, req *tampv1.TopRequest) *tampv1.TopResponse {
	answer := top.NewCount(req, s.node.Placement().Name(s.node.ID()), s.node.Usage(ctx)).Answer(req.Sort)
	s.node.DescribeLoads(ctx, answer.Tables)
	if req.Prefix == "" {
		answer.Coordinators = s.watch.requests.Load(req)
	}
	return answer
}

func (s *Service) askForTop(ctx context.Context, m *tampv1.Member, req *tampv1.TopRequest) top.Member {
	ctx, cancel := context.WithTimeout(ctx, memberPatience)
	defer cancel()
	if m.Id == s.node.ID() {
		return top.Member{Name: m.Name, Answer: s.ownTop(ctx, req)}
	}
	answer, err := tampv1.NewTampClient(s.node.Conn(m.Id)).Top(ctx, req)
	if status.Code(err) == codes.Unimplemented {
		return top.Member{Name: m.Name, Trouble: "it runs an earlier release, which counts no table's load"}
	}
	return top.Member{Name: m.Name, Answer: answer, Trouble: describeSilence(err, s.node.Address(m.Id))}
}
