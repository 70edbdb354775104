package api

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/server/overview"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A paused member accepts connections and never answers.
	memberPatience = time.Second
	// Clients ping with Status, so it waits only this long for settings that nobody insisted on.
	settingsPatience = 200 * time.Millisecond
)

// Status implements tampv1.TampServer.
func (s *Service) Status(ctx context.Context, req *tampv1.StatusRequest) (*tampv1.NodeStatus, error) {
	if (req.Detail || req.History) && access.CallerOf(ctx).Role == tampv1.Role_ROLE_WORKER {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_DENIED, "the detail describes tables, so it needs the role reader, writer or admin")
	}
	var settings *tampv1.Settings
	switch {
	case req.CurrentSettings:
		var err error
		if settings, err = s.readSettings(ctx, req.UnprovenSettings); err != nil {
			return nil, err
		}
	case s.node.Settings() == nil && s.node.Serving():
		brief, cancel := context.WithTimeout(ctx, settingsPatience)
		defer cancel()
		settings, _ = s.currentSettings(brief) // The last that it read serve if this fails.
	}
	// The detail comes first, since asking for it refreshes some of the shards' figures.
	var detail *tampv1.NodeDetail
	if req.Detail {
		detail = s.node.Detail(ctx, req.Table, req.Pools...)
	}
	own := s.NodeStatus()
	own.CopiedFolder, own.UnixMs = s.CopiedFolder.Load(), time.Now().UnixMilli()
	own.Detail, own.Settings = detail, cmp.Or(settings, own.Settings)
	if req.History {
		own.History = s.watch.history.Own()
	}
	caller := access.CallerOf(ctx)
	if caller.Name != "" {
		own.Caller = &tampv1.Credential{Name: caller.Name, Role: caller.Role, Tables: caller.Tables}
	}
	overview.Confine(own, caller.Tables)
	return own, nil
}

// Overview implements tampv1.TampServer.
func (s *Service) Overview(ctx context.Context, req *tampv1.OverviewRequest) (*tampv1.ClusterStatus, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	if err := rules.CheckTableName(req.Table); req.Table != "" && err != nil {
		return nil, badRequest(err)
	}
	var gathering sync.WaitGroup
	defer gathering.Wait()
	if req.HistoryAfterMs != nil && *req.HistoryAfterMs == 0 {
		gathering.Go(func() { s.gatherHistory(ctx) })
	}
	prefix := access.CallerOf(ctx).Tables
	var worst []*tampv1.Table
	if prefix != "" {
		gathering.Go(func() { worst = s.worstWithin(ctx, prefix) })
	}
	placement := s.node.Placement()
	question := &tampv1.StatusRequest{Detail: true, Table: req.Table}
	members := s.askMembers(ctx, placement, question)
	if question.Pools = overview.Pools(members, prefix); len(question.Pools) > 0 {
		s.askAgain(ctx, placement, members, question)
	}
	for _, member := range members {
		overview.Confine(member.Status, prefix)
	}
	cluster, err := overview.Join(genesis, placement, members, req.Table)
	if err != nil {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, err.Error())
	}
	cluster.Id = s.node.ID()
	s.watch.history.SteadyDrain(time.Now(), cluster)
	gathering.Wait()
	if req.HistoryAfterMs != nil {
		s.watch.viewed.Store(true)
		cluster.History = s.watch.history.After(placement, *req.HistoryAfterMs)
	}
	if prefix != "" {
		cluster.Tables, cluster.WorstTables = prefix, worst
		if cluster.History != nil {
			overview.ConfineHistory(cluster.History, placement)
		}
	}
	return cluster, nil
}

func (s *Service) askMembers(ctx context.Context, placement *tampv1.Placement, req *tampv1.StatusRequest) []*tampv1.MemberStatus {
	current := placement.Current()
	members := make([]*tampv1.MemberStatus, len(current))
	var asking sync.WaitGroup
	for i, m := range current {
		asking.Go(func() { members[i] = s.askMember(ctx, m, req) })
	}
	asking.Wait()
	return members
}

// askAgain replaces the answers of the members that gave one.
func (s *Service) askAgain(ctx context.Context, placement *tampv1.Placement, members []*tampv1.MemberStatus, req *tampv1.StatusRequest) {
	var asking sync.WaitGroup
	for i, m := range members {
		if m.Status != nil {
			asking.Go(func() { members[i] = s.askMember(ctx, placement.Member(m.Id), req) })
		}
	}
	asking.Wait()
}

func (s *Service) askMember(ctx context.Context, m *tampv1.Member, req *tampv1.StatusRequest) *tampv1.MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, memberPatience)
	defer cancel()
	member := &tampv1.MemberStatus{Id: m.Id, Name: m.Name, Address: s.node.Address(m.Id)}
	var err error
	if m.Id == s.node.ID() {
		member.Status, err = s.Status(ctx, req)
	} else {
		member.Status, err = tampv1.NewTampClient(s.node.Conn(m.Id)).Status(ctx, req, grpc.MaxCallRecvMsgSize(MaxAnswerBytes))
	}
	member.Error = describeSilence(err, member.Address)
	return member
}

// describeSilence says why a member gave no answer. It is empty if there is no error.
func describeSilence(err error, address string) string {
	switch text := status.Convert(err).Message(); {
	case strings.Contains(text, syscall.ECONNREFUSED.Error()): // gRPC gives the cause only as text.
		return "nothing is listening at " + address
	case status.Code(err) == codes.DeadlineExceeded:
		return "it does not answer"
	default:
		return text
	}
}
