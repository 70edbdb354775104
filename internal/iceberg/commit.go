package iceberg

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func commitFailed(reason string) *failure {
	return &failure{http.StatusConflict, "CommitFailedException", reason}
}

var errDropped = commitFailed("the table that was loaded has been dropped, and another has its name; nothing was changed")

// outcomeUnknown keeps an engine from deleting its files, or from writing the same rows as a new snapshot.
func outcomeUnknown(cause error) *failure {
	return &failure{http.StatusInternalServerError, "CommitStateUnknownException", fmt.Sprintf("the commit may have been made, and the same request is safe to repeat: %v", cause)}
}

func (s *Server) commit(r *request) error {
	var body commitRequest
	if err := r.decode(&body); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), MaxRequestTime)
	defer cancel()
	var table *tampv1.Table
	wanted, err := body.change()
	switch {
	case err != nil:
	case wanted.creates:
		table, err = s.commitCreation(ctx, r, wanted)
	case wanted.appends != nil:
		table, err = s.commitAppends(ctx, r, wanted)
	default:
		table, err = s.commitSchema(ctx, r, wanted)
	}
	if err != nil {
		return err
	}
	answer, shown, err := s.load(ctx, r.caller, table, time.Now(), r.engine())
	if err == nil && metadata.UUID(shown) != metadata.UUID(table) {
		err = errChanged // A recovery may have lost the commit since.
	}
	if err != nil {
		return outcomeUnknown(err)
	}
	return r.send(http.StatusOK, answer)
}

// A verdict is what a commit comes to, once its requirements hold in some state of its table.
type verdict struct {
	// readVersion is the version of the table on which the commit is based.
	readVersion uint64
	// declaration is nil unless the table's columns must change.
	declaration *tampv1.DeclareSchemaRequest
}

// judge compares a commit with a table, and changes nothing.
func (s *Server) judge(ctx context.Context, c *caller, table *tampv1.Table, wanted *change) (v verdict, _ error) {
	shape, err := metadata.ShapeOf(table.GetSpec())
	if err != nil {
		return v, err
	}
	after, misfit := shape.Schema, error(nil)
	if wanted.schema != nil {
		after, misfit = shape.WithColumns(wanted.schema)
	}
	v.readVersion, err = s.checkRequirements(ctx, c, table, shape, wanted)
	// In a table with blind appends, a request whose columns are all there may be a repeat, and is not told that it failed.
	if isRepeat := appendsBlindly(table) && wanted.schema != nil && after == shape.Schema && isConflict(err); isRepeat && misfit != nil {
		return v, outcomeUnknown(fmt.Errorf("the table has changed since it was loaded, and has these columns and others: %w", misfit))
	} else if err != nil && !isRepeat {
		return v, err
	} else if misfit != nil {
		return v, unsupported("the schema was not changed: %v", misfit)
	}
	// An engine writes its files by the schema that it was shown, which may be looser than the table's own.
	if after != shape.Schema || shape.Looser && (wanted.schema != nil || wanted.appends != nil) {
		v.declaration = &tampv1.DeclareSchemaRequest{Table: table.GetSpec().GetName(), Id: table.GetId(), Columns: &tampv1.TableSpec{}, AsStored: true}
		v.declaration.Columns.FormatOptions, v.declaration.Columns.Schema = after.Texts()
	}
	return v, nil
}

func isConflict(err error) bool { return err != nil && failureOf(err).Code == http.StatusConflict }

// commitSchema is for a commit that adds no rows. If the table is altered while it is being judged, it is judged again.
func (s *Server) commitSchema(ctx context.Context, r *request, wanted *change) (*tampv1.Table, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	for {
		table, err := r.table()
		if err == nil {
			err = wanted.checkIdentity(table)
		}
		if err != nil {
			return nil, err
		}
		v, err := s.judge(ctx, r.caller, table, wanted)
		if err != nil || v.declaration == nil {
			return table, err
		}
		v.declaration.Revision = new(table.GetRevision())
		answer, err := r.caller.DeclareSchema(ctx, v.declaration)
		if answer.GetMisfit() != "" {
			return nil, unsupported("the schema was not changed: %s", answer.GetMisfit())
		} else if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			return table, err
		}
		if now, failure := r.table(); failure != nil || now.GetId() == table.GetId() && now.GetRevision() == table.GetRevision() {
			return nil, cmp.Or(failure, err)
		}
	}
}

// commitAppends commits the rows of some snapshots in one ingest, apart from those that an earlier request has committed.
func (s *Server) commitAppends(ctx context.Context, r *request, wanted *change) (*tampv1.Table, error) {
	table, err := r.table()
	if err != nil {
		return nil, unclaimed(err)
	} else if err := wanted.checkIdentity(table); err != nil {
		return nil, err
	}
	// The claim comes before the requirements, which a request's own first copy makes false.
	ingest, fresh, err := claim(ctx, r.caller, table, wanted.appends)
	if err != nil {
		return nil, err
	}
	defer ingest.Close()
	if len(fresh) == 0 {
		return table, nil
	}
	v, err := s.judge(ctx, r.caller, table, wanted)
	if err = cmp.Or(err, checkBlindIngest(ctx, r.caller, ingest, table)); err == nil {
		err = s.append(ctx, r.caller, ingest, table, fresh, v)
	}
	if isConflict(err) && len(fresh) < len(wanted.appends) {
		// An engine that heard of a conflict would write the committed snapshots' rows again.
		err = outcomeUnknown(fmt.Errorf("an earlier request has committed %d of its snapshots, and the others are refused: %w", len(wanted.appends)-len(fresh), err))
	}
	return table, err
}

// checkLayouts refuses a creation whose partitions or order have changed since it was staged.
func (c *change) checkLayouts(shape *metadata.Shape) error {
	var action string
	switch {
	case slices.ContainsFunc(c.specs, func(spec metadata.Layout) bool { return !shape.HasSpec(spec) }):
		action = "add-spec"
	case slices.ContainsFunc(c.orders, func(order metadata.Layout) bool { return len(order.Fields) > 0 && !shape.HasOrder(order) }):
		action = "add-sort-order"
	default:
		return nil
	}
	return unsupported("a table keeps the partitions and order that its creation began with, so %s is refused; nothing was changed. Give them from the start", action)
}
