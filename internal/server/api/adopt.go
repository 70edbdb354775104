package api

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Import implements tampv1.TampServer.
func (s *Service) Import(ctx context.Context, req *tampv1.ImportRequest) (*tampv1.ImportResponse, error) {
	if len(req.Declare) > 0 && !req.DryRun {
		if refusal := s.judgeNewColumns(&req.Declare); refusal != nil {
			return nil, statusOfRefusal(refusal)
		}
	}
	var last *uint64
	for checked, incarnation := req.CheckedRuns, req.Incarnation; ; last, req.CheckedRuns, req.Incarnation = req.CheckedRuns, nil, incarnation {
		// A check that was the door's own is repeated for as long as it finds something new.
		resp, err := s.tryImport(ctx, req)
		if checked != nil || last != nil && *last == req.GetCheckedRuns() || !strings.HasSuffix(status.Convert(err).Message(), catalog.CheckAgain) {
			return resp, err
		}
	}
}

func (s *Service) tryImport(ctx context.Context, req *tampv1.ImportRequest) (*tampv1.ImportResponse, error) {
	call, err := s.route(&wire.Command{Op: &wire.Command_Import{Import: req}})
	if err != nil {
		return nil, err
	}
	switch only, notRelayed := strconv.ParseUint(relayed(ctx), 10, 32); {
	case req.Undo && req.DryRun:
		return s.judgeImportIn(ctx, req, call.Shard, call.Shard)
	case req.Undo:
		return s.undoImport(ctx, call)
	case req.DryRun && notRelayed == nil:
		return s.judgeImportIn(ctx, req, call.Shard, uint32(only)%s.node.Genesis().GetShards())
	}
	// A reservation lasts, so none is made for an import that is sure to be refused. A dry run also has the rules
	// of a level that is not yet in force.
	judged, incarnations, err := s.judgeImport(ctx, req, call.Shard)
	if err != nil || req.DryRun {
		return judged, err
	}
	if err := guardOldProgram(req, judged); err != nil {
		return nil, err
	}
	reservation := catalog.Reservation(req)
	if reservation.Incarnations = incarnations; incarnations != nil {
		req.Incarnation = incarnations[call.Shard] // The reservation lapses with it.
	}
	// That shard's own tables need a reservation only to end one that has lapsed.
	if call.Shard == catalog.LedgerShard {
		if resp, err := s.performImport(ctx, req); status.Code(err) != codes.AlreadyExists {
			return resp, err
		}
	}
	if _, err := s.command(ctx, &wire.Command{Op: &wire.Command_ReservePaths{ReservePaths: reservation}}); err != nil {
		return nil, err
	}
	return s.performImport(ctx, req)
}

func (s *Service) performImport(ctx context.Context, req *tampv1.ImportRequest) (*tampv1.ImportResponse, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_Import{Import: req}})
	return &tampv1.ImportResponse{Table: outcome.GetTable(), Present: outcome.GetPresent()}, err
}

func mayBeOldProgram(req *tampv1.ImportRequest) bool {
	return req.CheckedRuns == nil && req.Borrowed == nil && req.Incarnation == 0
}

// guardOldProgram lets an early release's import of an export or a folder add only to a table that has imported nothing.
// That program compares its runs with the table's, but does not say what it saw, so another import could get in between.
func guardOldProgram(req *tampv1.ImportRequest, judged *tampv1.ImportResponse) error {
	table := judged.GetTable()
	mayHide := strings.HasPrefix(req.Name, "folder of ") && table.GetSpec().GetMergeRule() != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	switch {
	case req.CheckedRuns != nil:
		return nil
	case mayBeOldProgram(req) && (mayHide || rules.Borrows(req)):
	case judged.Hiding != "":
		return conflict(`%q may hide rows that table %q has imported before: use a newer "tamp import", or if that is meant, give "checked_runs" or a "name"`, judged.Hiding, req.Table)
	case req.Name == "" && len(req.Runs) > 0 && table.GetSpec().GetMergeRule() != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY:
		req.CheckedRuns = new(table.GetImportedRuns()) // The door has compared them for it.
		return nil
	default:
		return nil
	}
	req.CheckedRuns = new(uint64)
	if goesOn := req.Name != "" && req.Name == table.GetImportName(); goesOn || table.GetImportedRuns() == 0 || !slices.Contains(judged.Present, false) {
		return nil
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, fmt.Sprintf(
		`table %q has imported before, and nothing shows that these runs were compared with those: use a newer "tamp import", or give "checked_runs"`, req.Table))
}

// undoImport frees the paths in the ledger only once their table is gone. Repeating it finishes either step.
func (s *Service) undoImport(ctx context.Context, call door.Call) (*tampv1.ImportResponse, error) {
	outcome, err := s.perform(ctx, call)
	if err == nil && call.Shard != catalog.LedgerShard {
		undo := catalog.Reservation(&tampv1.ImportRequest{Id: outcome.GetTable().GetId(), Undo: true})
		if _, err := s.command(ctx, &wire.Command{Op: &wire.Command_ReservePaths{ReservePaths: undo}}); err != nil {
			// The table is dropped, so this must not look like a refusal.
			return nil, status.Errorf(codes.Unavailable, "the table is dropped, but its paths are not yet free: %v", err)
		}
	}
	return &tampv1.ImportResponse{Table: outcome.GetTable()}, err
}

// judgeImport asks the table's shard, and then the others about the runs that are new to it. It logs nothing.
func (s *Service) judgeImport(ctx context.Context, req *tampv1.ImportRequest, home uint32) (_ *tampv1.ImportResponse, incarnations []uint32, _ error) {
	if !req.DryRun {
		req = proto.CloneOf(req)
		req.DryRun = true
	}
	judged, err := s.judgeImportIn(ctx, req, home, home)
	if err != nil {
		return nil, nil, err
	}
	var fresh []*tampv1.Run
	for i, present := range judged.Present {
		if !present {
			fresh = append(fresh, req.Runs[i])
		}
	}
	if len(req.Runs) > 0 {
		incarnations, err = s.askLedgers(ctx, req.Table, req.Id, fresh)
	}
	if incarnations != nil {
		incarnations[home] = judged.GetTable().GetIncarnation()
	}
	return judged, incarnations, err
}

func (s *Service) judgeImportIn(ctx context.Context, req *tampv1.ImportRequest, home, shard uint32) (resp *tampv1.ImportResponse, err error) {
	err = read[tampv1.ImportResponse]{
		method: tampv1.Tamp_Import_FullMethodName, request: req,
		local: func(uint32) error {
			var outcome *wire.Outcome
			var uncompared *table.Image
			cmd, judge := &wire.Command{Op: &wire.Command_Import{Import: req}}, func(c *catalog.Reader) {
				if outcome = c.JudgeImport(req); outcome.GetTable().GetImportedRuns() > 0 && len(req.Runs) > 0 && req.Name == "" && req.CheckedRuns == nil {
					uncompared = c.Table(req.Table).Image()
				}
			}
			if shard != home {
				cmd.Op = &wire.Command_ReservePaths{ReservePaths: catalog.Reservation(req)}
				judge = func(c *catalog.Reader) { outcome = c.JudgeOwnPaths(cmd.GetReservePaths()) }
			}
			err := s.readWhenReady(ctx, shard, cmd, judge)
			if refusal := outcome.GetRefusal(); refusal != nil {
				return statusOfRefusal(refusal)
			}
			resp = &tampv1.ImportResponse{Table: outcome.GetTable(), Present: outcome.GetPresent()}
			if uncompared != nil {
				resp.Hiding = uncompared.FirstHiding(req.Runs, resp.Present)
			}
			return err
		},
		send: func(r *tampv1.ImportResponse) error { resp = r; return nil },
	}.ofShard(ctx, s, shard)
	return resp, err
}

// readWhenReady is withTables once all that a command needs is in memory, so that the shard's loop waits for no read.
func (s *Service) readWhenReady(ctx context.Context, shard uint32, cmd *wire.Command, f func(*catalog.Reader)) error {
	const longestRest = 50 * time.Millisecond
	for rest, ready := time.Millisecond, false; ; rest = min(2*rest, longestRest) {
		err := s.withTables(ctx, shard, func(c *catalog.Reader) {
			if ready = c.ReadyFor(cmd.Step()); ready {
				f(c)
			}
		})
		if err != nil || ready {
			return err
		}
		if !(chores.Machine{}).Sleep(ctx, rest) {
			return statusOfFault(ctx.Err())
		}
	}
}

// ListUnneeded implements tampv1.TampServer.
func (s *Service) ListUnneeded(req *tampv1.ListUnneededRequest, stream tampv1.Tamp_ListUnneededServer) error {
	ctx := stream.Context()
	caller, filter := access.CallerOf(ctx), unneededFilter{service: s, send: stream.Send}
	send := func(part *tampv1.Unneeded) error {
		if !caller.Sees(part.Table) {
			return nil
		} else if relayed(ctx) != "" {
			return stream.Send(part)
		}
		return filter.add(ctx, part)
	}
	r := read[tampv1.Unneeded]{
		method: tampv1.Tamp_ListUnneeded_FullMethodName, request: req, send: send,
		local: func(shard uint32) error { return s.sendUnneeded(ctx, shard, req.Table, send) },
	}
	if req.Table != "" {
		return cmp.Or(r.ofTable(ctx, s, req.Table), filter.flush(ctx))
	}
	return cmp.Or(r.ofAllShards(ctx, s), filter.flush(ctx))
}

func (s *Service) sendUnneeded(ctx context.Context, shard uint32, name string, send func(*tampv1.Unneeded) error) error {
	var after uint64
	for seen := tablesPerVisit; seen == tablesPerVisit; {
		var lists []iter.Seq[*tampv1.Unneeded]
		seen = 0
		err := s.walkTables(ctx, shard, func(c *catalog.Reader) {
			for t := range c.WithUnneeded(catalog.TableID(after)) {
				if name == "" || name == t.Spec().GetName() {
					lists = append(lists, c.Releasable(t, partBytes))
				}
				seen, after = seen+1, uint64(t.ID())
				if seen == tablesPerVisit {
					break
				}
			}
		})
		if err != nil {
			return err
		}
		for _, list := range lists {
			for part := range list {
				if err := send(part); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// ReleaseUnneeded implements tampv1.TampServer.
func (s *Service) ReleaseUnneeded(ctx context.Context, req *tampv1.ReleaseUnneededRequest) (*tampv1.Table, error) {
	for {
		outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_ReleaseUnneeded{ReleaseUnneeded: req}})
		if !outcome.GetUnfinished() {
			return outcome.GetTable(), err
		}
	}
}

// SubmitJob implements tampv1.TampServer.
func (s *Service) SubmitJob(ctx context.Context, req *tampv1.SubmitJobRequest) (*tampv1.SubmitJobResponse, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_SubmitJob{SubmitJob: req}})
	return &tampv1.SubmitJobResponse{Job: outcome.GetJob()}, err
}
