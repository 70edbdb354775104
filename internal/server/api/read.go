package api

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A part of a listing has more than this in runs only if it is a single one. With their framing,
	// most parts then fit the codec's buffers of 128 KiB.
	partBytes = 120 << 10
	// ListTables lets the shard's loop go on after looking at this many.
	tablesPerVisit = 512

	defaultJobs = 1000
	maxJobs     = 10_000
	// Below the 4 MiB that gRPC clients accept by default.
	maxJobsBytes = 3 << 20
)

var errSequencesInDoubt = status.Error(codes.Unavailable,
	"an ingest from before the cluster's restart is not yet saved to the store, so no sequence is given; ask again, or see tamp status")

// GetTable implements tampv1.TampServer.
func (s *Service) GetTable(ctx context.Context, req *tampv1.GetTableRequest) (resp *tampv1.GetTableResponse, err error) {
	err = read[tampv1.GetTableResponse]{
		method: tampv1.Tamp_GetTable_FullMethodName, request: req,
		local: func(shard uint32) error {
			var image *catalog.JobImage
			var described catalog.Descriptions
			var inDoubt bool
			var sequence func() uint64
			err := s.withTable(ctx, shard, req.Table, func(c *catalog.Reader, t *catalog.Table) {
				inDoubt, sequence = !c.MayTellSequences(), c.SequenceLater(t, req.Producer)
				resp = &tampv1.GetTableResponse{Table: described.Add(t, atLevel(t.Info(), c.Level())), DroppedId: uint64(c.DroppedID(req.Table))}
				resp.Table.OffsetsInDoubt = c.OffsetsInDoubt(t)
				if req.Sketch {
					image = t.JobImage()
				}
			})
			if err != nil {
				return err
			}
			if resp.Sequence = sequence(); inDoubt && resp.Sequence != 0 {
				return errSequencesInDoubt
			}
			described.Finish()
			if req.Sketch {
				resp.Sketch = image.Sketch(req.FirstCell)
			}
			return nil
		},
		send: func(r *tampv1.GetTableResponse) error { resp = r; return nil },
	}.ofTable(ctx, s, req.Table)
	return resp, err
}

// ListTables implements tampv1.TampServer. It includes every table that exists throughout the call.
func (s *Service) ListTables(req *tampv1.ListTablesRequest, stream tampv1.Tamp_ListTablesServer) error {
	return s.listTables(stream.Context(), req, stream.Send)
}

func (s *Service) listTables(ctx context.Context, req *tampv1.ListTablesRequest, send func(*tampv1.ListTablesResponse) error) error {
	return read[tampv1.ListTablesResponse]{
		method: tampv1.Tamp_ListTables_FullMethodName, request: req, send: send,
		local: func(shard uint32) error {
			if req.Search != "" {
				return s.searchTables(ctx, shard, req, send)
			}
			return s.sendTables(ctx, shard, req, send)
		},
	}.ofAllShards(ctx, s)
}

func isListed(req *tampv1.ListTablesRequest, t *catalog.Table) bool {
	switch {
	case !strings.HasPrefix(t.Spec().Name, req.Prefix):
		return false
	case req.DroppedAndPaused:
		return t.DroppedAndPaused()
	}
	return !t.Dropped() || req.DroppedAfterExport && t.DroppedAfterExport()
}

func (s *Service) sendTables(ctx context.Context, shard uint32, req *tampv1.ListTablesRequest, send func(*tampv1.ListTablesResponse) error) error {
	part := &tampv1.ListTablesResponse{}
	var described catalog.Descriptions
	prefix := req.Prefix
	if req.DroppedAndPaused || req.DroppedAfterExport {
		prefix = "" // Dropped tables cannot be found by name.
	}
	return s.visitTables(ctx, shard, prefix, func(t *catalog.Table) int {
		if !isListed(req, t) {
			return 0
		}
		info := t.Info()
		info.Dropped = t.Dropped()
		part.Tables = append(part.Tables, described.Add(t, info))
		return t.Spec().SizeVT()
	}, func() error {
		if len(part.Tables) == 0 {
			return nil
		}
		described.Finish()
		full := part
		part, described = &tampv1.ListTablesResponse{}, catalog.Descriptions{}
		return send(full)
	})
}

// visitTables shows gather each of a shard's tables, on the shard's loop. It returns how many bytes it has added to a part.
// Between visits, and after the last, flush sends that part.
func (s *Service) visitTables(ctx context.Context, shard uint32, prefix string, gather func(*catalog.Table) int, flush func() error) error {
	var after catalog.TableID
	// Each visit is a read of its own. The seat may leave and come back between two, and its new replica starts empty.
	for more := true; more; {
		err := s.walkTables(ctx, shard, func(c *catalog.Reader) {
			seen, size := 0, 0
			more = false
			for t := range c.TablesUnder(prefix, after) {
				more = seen == tablesPerVisit || size >= partBytes
				if more {
					break
				}
				seen, after, size = seen+1, t.ID(), size+gather(t)
			}
		})
		if err == nil {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListJobs implements tampv1.TampServer.
func (s *Service) ListJobs(ctx context.Context, req *tampv1.ListJobsRequest) (*tampv1.ListJobsResponse, error) {
	if req.Limit > maxJobs {
		return nil, badRequest(fmt.Errorf("the limit is %d jobs, and may be at most %d", req.Limit, maxJobs))
	}
	list := jobList{limit: int(cmp.Or(req.Limit, defaultJobs)), ranked: req.Failing}
	r := read[tampv1.ListJobsResponse]{
		method: tampv1.Tamp_ListJobs_FullMethodName, request: req,
		local: func(shard uint32) (err error) {
			var jobs iter.Seq[*tampv1.JobStatus]
			var more bool
			describe := func(c *catalog.Reader, t *catalog.Table) {
				jobs, more = c.Jobs(t, req, list.room())
			}
			if req.Table != "" {
				err = s.withTable(ctx, shard, req.Table, describe)
			} else {
				err = s.walkTables(ctx, shard, func(c *catalog.Reader) { describe(c, nil) })
			}
			if err == nil {
				list.add(jobs, more)
			}
			return err
		},
		send: func(part *tampv1.ListJobsResponse) error { list.add(slices.Values(part.Jobs), part.More); return nil },
	}
	if req.Table != "" {
		return &list.ListJobsResponse, r.ofTable(ctx, s, req.Table)
	}
	return &list.ListJobsResponse, r.ofAllShards(ctx, s)
}

// jobList joins the shards' answers, up to a count and a size.
type jobList struct {
	tampv1.ListJobsResponse
	limit int
	// In a ranked list, a later shard's jobs may displace an earlier one's.
	ranked bool
}

// room returns how many of the next shard's jobs may be listed.
func (l *jobList) room() int {
	if l.ranked {
		return l.limit
	}
	return l.limit - len(l.Jobs)
}

func (l *jobList) add(jobs iter.Seq[*tampv1.JobStatus], more bool) {
	l.More = l.More || more
	l.Jobs = append(l.Jobs, l.fit(jobs)...)
	if l.ranked {
		slices.SortStableFunc(l.Jobs, catalog.WorstFirst)
	}
	l.Jobs = l.fit(slices.Values(l.Jobs))
}

// fit returns the first jobs, as many as one answer holds.
func (l *jobList) fit(jobs iter.Seq[*tampv1.JobStatus]) (fitting []*tampv1.JobStatus) {
	bytes := 0
	for job := range jobs {
		bytes += job.SizeVT()
		if len(fitting) == l.limit || bytes > maxJobsBytes && len(fitting) > 0 {
			l.More = true
			break
		}
		fitting = append(fitting, job)
	}
	return fitting
}

// readShard runs f on the shard's loop, once this replica has everything acknowledged so far. It does so even in a
// cluster that has been replaced, so it is only for settings. Whatever tells of tables or backups must use withTables.
func (s *Service) readShard(ctx context.Context, shard uint32, f func(*catalog.Reader)) error {
	return s.readShardBy(ctx, shard, s.node.Read, f)
}

// A shardRead is the node's Read or its Walk.
type shardRead func(ctx context.Context, shard uint32, f func(*catalog.Reader)) error

func (s *Service) readShardBy(ctx context.Context, shard uint32, how shardRead, f func(*catalog.Reader)) error {
	reaches := func() bool { return s.node.Reaches(shard) }
	return whileLed(ctx, reaches, func(ctx context.Context) error { return how(ctx, shard, f) })
}

// withTable is withTables for a table that must exist.
func (s *Service) withTable(ctx context.Context, shard uint32, name string, f func(*catalog.Reader, *catalog.Table)) error {
	if err := rules.CheckTableName(name); err != nil {
		return badRequest(err)
	}
	var fault error
	err := s.withTables(ctx, shard, func(c *catalog.Reader) {
		switch t := c.Table(name); {
		case t == nil:
			fault = refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, fmt.Sprintf("there is no table %q", name))
		case c.HasChangedInMemory(t):
			fault = status.Error(codes.Unavailable, "ask another node: "+intact.Complaint("this one's records of the table"))
		default:
			f(c, t)
		}
	})
	return cmp.Or(err, fault)
}
