package api

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Import implements tampv1.TampServer.
func (s *Service) Import(ctx context.Context, req *tampv1.ImportRequest) (*tampv1.ImportResponse, error) {
	call, err := s.route(&wire.Command{Op: &wire.Command_Import{Import: req}})
	if err != nil {
		return nil, err
	}
	if req.Undo && req.DryRun {
		return s.judgeImportIn(ctx, req, call.Shard, call.Shard)
	}
	if req.Undo {
		return s.undoImport(ctx, call)
	}
	if req.DryRun {
		return s.judgeImport(ctx, req, call.Shard)
	}
	// A reservation is for ever, so none is made for an import that is sure to be refused. A dry run also has the rules
	// of a level that is not yet in force.
	dryRun := proto.CloneOf(req)
	dryRun.DryRun = true
	if _, err := s.judgeImportIn(ctx, dryRun, call.Shard, call.Shard); err != nil {
		return nil, err
	}
	if call.Shard != catalog.LedgerShard {
		if _, err := s.command(ctx, &wire.Command{Op: &wire.Command_ReservePaths{ReservePaths: catalog.Reservation(req)}}); err != nil {
			return nil, err
		}
	}
	outcome, err := s.perform(ctx, call)
	return &tampv1.ImportResponse{Table: outcome.GetTable(), Present: outcome.GetPresent()}, err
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

// judgeImport asks the table's shard and the ledger's. It logs nothing.
func (s *Service) judgeImport(ctx context.Context, req *tampv1.ImportRequest, home uint32) (*tampv1.ImportResponse, error) {
	only := relayed(ctx)
	if home != catalog.LedgerShard && only != strconv.FormatUint(uint64(home), 10) {
		if resp, err := s.judgeImportIn(ctx, req, home, catalog.LedgerShard); err != nil || only != "" {
			return resp, err
		}
	}
	return s.judgeImportIn(ctx, req, home, home)
}

func (s *Service) judgeImportIn(ctx context.Context, req *tampv1.ImportRequest, home, shard uint32) (resp *tampv1.ImportResponse, err error) {
	err = read[tampv1.ImportResponse]{
		method: tampv1.Tamp_Import_FullMethodName, request: req,
		local: func(uint32) error {
			var outcome *wire.Outcome
			cmd, judge := &wire.Command{Op: &wire.Command_Import{Import: req}}, func(c *catalog.Catalog) { outcome = c.JudgeImport(req) }
			if shard != home {
				cmd.Op = &wire.Command_ReservePaths{ReservePaths: catalog.Reservation(req)}
				judge = func(c *catalog.Catalog) { outcome = c.JudgeReservation(cmd.GetReservePaths()) }
			}
			err := s.readWhenReady(ctx, shard, cmd, judge)
			if refusal := outcome.GetRefusal(); refusal != nil {
				return statusOfRefusal(refusal)
			}
			resp = &tampv1.ImportResponse{Table: outcome.GetTable(), Present: outcome.GetPresent()}
			return statusOfFault(err)
		},
		send: func(r *tampv1.ImportResponse) error { resp = r; return nil },
	}.ofShard(ctx, s, shard)
	return resp, err
}

// readWhenReady is readShard once all that a command needs is in memory, so that the shard's loop waits for no read.
func (s *Service) readWhenReady(ctx context.Context, shard uint32, cmd *wire.Command, f func(*catalog.Catalog)) error {
	const longestRest = 50 * time.Millisecond
	for rest, ready := time.Millisecond, false; ; rest = min(2*rest, longestRest) {
		err := s.readShard(ctx, shard, func(c *catalog.Catalog) {
			if ready = c.ReadyFor(cmd.Step()); ready {
				f(c)
			}
		})
		if err != nil || ready {
			return err
		}
		if !(chores.Machine{}).Sleep(ctx, rest) {
			return ctx.Err()
		}
	}
}

// ListUnneeded implements tampv1.TampServer.
func (s *Service) ListUnneeded(req *tampv1.ListUnneededRequest, stream tampv1.Tamp_ListUnneededServer) error {
	ctx := stream.Context()
	caller := access.CallerOf(ctx)
	send := func(part *tampv1.Unneeded) error {
		if !caller.Sees(part.Table) {
			return nil
		}
		return stream.Send(part)
	}
	r := read[tampv1.Unneeded]{
		method: tampv1.Tamp_ListUnneeded_FullMethodName, request: req, send: send,
		local: func(shard uint32) error { return s.sendUnneeded(ctx, shard, req.Table, send) },
	}
	if req.Table != "" {
		return r.ofTable(ctx, s, req.Table)
	}
	return r.ofAllShards(ctx, s)
}

func (s *Service) sendUnneeded(ctx context.Context, shard uint32, name string, send func(*tampv1.Unneeded) error) error {
	var after uint64
	for seen := tablesPerVisit; seen == tablesPerVisit; {
		var images []*catalog.Image
		seen = 0
		err := s.withTables(ctx, shard, func(c *catalog.Catalog) {
			for t := range c.WithUnneeded(catalog.TableID(after)) {
				if name == "" || name == t.Spec().GetName() {
					images = append(images, t.Image())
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
		for _, image := range images {
			for part := range image.Unneeded(partBytes) {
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
