package iceberg

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CREATE TABLE AS takes two requests. The first stages the table, and the engine then writes its files. The second commits.
// No table may exist in between, or a job that failed there would find an empty one when it is run again.
//
// So staging leaves only an edition's folder, with a note of the table that is planned. The commit creates the table closed, as a
// restore does, adds the rows, and opens it. If the catalog dies on the way, engines do not see the closed table, and the next
// creation of that name drops it.

// stage answers a request for a staged table.
func (s *Server) stage(ctx context.Context, r *request, spec *tampv1.TableSpec) error {
	if spec.Iceberg.Creation == nil {
		spec.Iceberg.Creation = &tampv1.IcebergCreation{}
	}
	spec.Iceberg.Creation.UuidSeed = mathrand.Uint64() | 1<<63 // No table has such an id.
	spec.SafeDefaults, spec.Iceberg.Strict = true, true
	shape, err := metadata.ShapeOf(spec)
	if err != nil {
		return badRequest("%v", err)
	}
	edition, err := stagingEdition(ctx, r.caller, spec)
	if err != nil {
		return err
	}
	bucket, _, err := s.storeOf(ctx, r.caller)
	if err != nil {
		return err
	}
	planned := &tampv1.Table{Id: edition.GetTableId(), Incarnation: edition.GetIncarnation(), Spec: spec}
	if err := bucket.WritePlanned(ctx, edition, planned); err != nil {
		return err
	}
	described := shape.StagedTable(metadata.UUID(planned), bucket.Address(edition.GetFolder()+manifests.StagingFolder), time.Now())
	return r.answer(object{"metadata": described, "config": storeConfig(bucket)})
}

// stagingEdition returns a folder for a staged table's files. Only a table can have one, so a closed table exists for that
// moment. Its creation also has the cluster check the spec and the caller's role.
func stagingEdition(ctx context.Context, c *caller, spec *tampv1.TableSpec) (*tampv1.Edition, error) {
	spec = proto.CloneOf(spec)
	spec.Restoring = rules.CreationPrefix + rand.Text()
	for {
		table, made, err := createUnlessPresent(ctx, c, spec)
		if err != nil {
			return nil, err
		} else if !isUnfinished(table) {
			return nil, errExists
		}
		// Another request's closed table serves as well.
		edition, err := c.BeginEdition(ctx, spec.GetName())
		if made {
			err = errors.Join(err, dropUnfinished(ctx, c, table))
		}
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return edition, err
		}
	}
}

// isUnfinished reports whether a table is closed, because the commit that creates it has not ended.
func isUnfinished(table *tampv1.Table) bool { return rules.IsCreation(table.GetSpec().GetRestoring()) }

// dropUnfinished goes on even if the request has been given up. It is a conflict if the table has been opened.
func dropUnfinished(ctx context.Context, c *caller, table *tampv1.Table) error {
	ctx, cancel := bounded(context.WithoutCancel(ctx))
	defer cancel()
	return c.DropRestoringTable(ctx, table)
}

// commitCreation creates a staged table, with its first rows.
//
// A request whose closed table a rival has dropped may not say that it failed. Another copy of it, as from a proxy, could
// still drop the rival's in turn, and commit. So it waits for the outcome: only an open table shuts every copy out.
func (s *Server) commitCreation(ctx context.Context, r *request, wanted *change) (*tampv1.Table, error) {
	name, err := tableName(r.PathValue("namespace"), r.PathValue("table"))
	if err != nil {
		return nil, err
	}
	for range creationTries {
		table, err := s.tryCreation(ctx, r, name, wanted)
		if !errors.Is(err, errOvertaken) {
			return table, err
		}
		if err := awaitCreation(ctx, r.caller, name); err != nil {
			return nil, outcomeUnknown(fmt.Errorf("%w: %w", errOvertaken, err))
		}
	}
	return nil, outcomeUnknown(errOvertaken)
}

const (
	creationTries = 5
	creationPause = 50 * time.Millisecond
)

var errOvertaken = errors.New("another request is creating the table")

// awaitCreation returns once no closed table has a name. It first pauses, since a rival makes its own just after it has dropped another.
func awaitCreation(ctx context.Context, c *caller, name string) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(creationPause):
		}
		table, err := c.GetTable(ctx, name)
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return nil
		} else if err != nil || !isUnfinished(table) {
			return err
		}
	}
}

func (s *Server) tryCreation(ctx context.Context, r *request, name string, wanted *change) (*tampv1.Table, error) {
	// The table remembers this producer's one commit for good, which tells a repeat from a rival.
	producer := fmt.Sprintf("%s%.36s", rules.CreationPrefix, wanted.uuid)
	calling, cancel := bounded(ctx)
	defer cancel()
	table, err := r.caller.GetTable(calling, name)
	if err == nil && !isUnfinished(table) {
		return table, checkCreator(calling, r.caller, table, producer, wanted)
	} else if err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return nil, err
	}
	planned, err := s.plannedTable(calling, r.caller, name, wanted)
	if err != nil {
		return nil, err
	}
	planned.Spec.Restoring = producer
	if table, _, err = createOverUnfinished(calling, r.caller, planned.Spec); err != nil {
		return nil, err
	} else if !isUnfinished(table) {
		return table, checkCreator(calling, r.caller, table, producer, wanted)
	}
	opened, err := s.fillAndOpen(ctx, r.caller, table, planned, wanted.appends)
	if err == nil || failureOf(err).Code >= http.StatusInternalServerError {
		return opened, err // Another copy of the request may be at work, and this one may be repeated.
	}
	if failure := dropUnfinished(ctx, r.caller, table); failure != nil {
		return nil, outcomeUnknown(errors.Join(err, failure))
	}
	if failureOf(err).Code == http.StatusNotFound || errors.Is(err, errDropped) {
		err = errOvertaken
	}
	return nil, err
}

// checkCreator returns nil if an earlier copy of a commit has created an open table, with all of the commit's snapshots.
func checkCreator(ctx context.Context, c *caller, table *tampv1.Table, producer string, wanted *change) error {
	if !rules.IsCreation(producer) || wanted.uuid == "" {
		return requirementFailed("the table exists")
	} else if sequence, err := c.Sequence(ctx, table.GetSpec().GetName(), producer); err != nil {
		return err
	} else if sequence == 0 || !metadata.MayBeOneTable(metadata.UUID(table), wanted.uuid) {
		return requirementFailed("the table exists")
	}
	ingest, fresh, err := claim(ctx, c, table, wanted.appends)
	if err != nil {
		return err
	}
	if ingest.Close(); len(fresh) > 0 {
		return errOtherSnapshots
	}
	return nil
}

var errOtherSnapshots = outcomeUnknown(errors.New("an earlier request has committed this creation, without some of these snapshots"))

// plannedTable returns the note that staging left, with the columns and properties that the commit adds. Its id is that of the staging folder.
func (s *Server) plannedTable(ctx context.Context, c *caller, name string, wanted *change) (*tampv1.Table, error) {
	for _, required := range wanted.requirements {
		if required.Type != assertCreate && (required.Type != assertRef || required.Snapshot != nil) {
			return nil, requirementFailed("%.100s needs a table, and there is none", required.Type)
		}
	}
	bucket, root, err := s.storeOf(ctx, c)
	if err != nil {
		return nil, err
	}
	planned, err := bucket.ReadPlanned(ctx, root, wanted.location)
	if errors.Is(err, manifests.ErrLost) || err == nil && (planned.GetSpec().GetName() != name || metadata.UUID(planned) != wanted.uuid) {
		return nil, badRequest("the table was not staged with this location and UUID, or that was over an hour ago; nothing was changed. Begin the creation again")
	} else if err != nil {
		return nil, err
	}
	shape, err := metadata.ShapeOf(planned.Spec)
	if err != nil {
		return nil, err
	} else if err := wanted.checkLayouts(shape); err != nil {
		return nil, err
	}
	after := shape.Schema
	if wanted.schema != nil {
		after, err = shape.WithColumns(wanted.schema)
	}
	if err == nil {
		err = after.CheckIcebergNames()
	}
	if err == nil {
		planned.Spec.Iceberg.Creation.Properties, err = metadata.KeptProperties(wanted.properties)
	}
	if err != nil {
		return nil, unsupported("the table was not created: %v", err)
	}
	planned.Spec.FormatOptions, planned.Spec.Schema = after.Texts()
	return planned, nil
}

// fillAndOpen gives a closed table its rows, unless an earlier copy of the request has, and then lets everybody see it.
func (s *Server) fillAndOpen(ctx context.Context, c *caller, table, planned *tampv1.Table, snapshots []snapshot) (*tampv1.Table, error) {
	if table.GetIncarnation() != planned.GetIncarnation() {
		return nil, requirementFailed("the cluster was taken over or restored after the table was staged")
	}
	ingest, fresh, err := claim(ctx, c, table, snapshots)
	if err != nil {
		return nil, err
	}
	defer ingest.Close()
	runs, err := s.convert(ctx, ingest, ingest.Lease.Lease, planned, fresh)
	if err != nil {
		return nil, blameEngine(err)
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	var opened *tampv1.Table
	if len(snapshots) == 0 || len(fresh) > 0 {
		_, err = ingest.CommitSequence(ctx, table.GetSpec().GetRestoring(), 1, runs...)
	}
	if client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_INVALID) {
		return nil, badRequest("the table was not created, since its rows are refused: %v", err)
	} else if err == nil || client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
		opened, err = c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table.GetSpec().GetName(), Id: table.GetId(), Revision: table.GetRevision(), Restored: true})
	}
	if err == nil {
		return opened, nil
	}
	// A rival that drops the table makes the ingest late.
	if now, failure := c.GetTable(ctx, table.GetSpec().GetName()); client.IsRefused(failure, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) || failure == nil && now.GetId() != table.GetId() {
		return nil, errDropped
	}
	return nil, outcomeUnknown(err)
}
