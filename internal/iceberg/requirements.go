package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A requirement is a condition on a table, without which an engine's commit must fail with the status 409.
type requirement struct {
	Type            string `json:"type"`
	UUID            string `json:"uuid"`
	Ref             string `json:"ref"`
	Snapshot        *int64 `json:"snapshot-id"`
	SchemaID        *int64 `json:"current-schema-id"`
	LastFieldID     *int64 `json:"last-assigned-field-id"`
	LastPartitionID *int64 `json:"last-assigned-partition-id"`
	SpecID          *int64 `json:"default-spec-id"`
	OrderID         *int64 `json:"default-sort-order-id"`
}

const (
	assertCreate = "assert-create"
	assertUUID   = "assert-table-uuid"
	assertRef    = "assert-ref-snapshot-id"
	mainBranch   = "main"
)

func requirementFailed(format string, args ...any) *failure {
	return commitFailed("a requirement failed, and this request changed nothing: " + fmt.Sprintf(format, args...))
}

func appendsBlindly(table *tampv1.Table) bool {
	return rules.AppendsBlindly(table.GetSpec(), table.GetSafeRefusals())
}

// checkIdentity comes before all else, since nothing of a commit may reach another table than the one that was loaded.
func (c *change) checkIdentity(table *tampv1.Table) error {
	uuid := metadata.UUID(table)
	for _, required := range c.requirements {
		switch {
		case required.Type != assertUUID || required.UUID == uuid:
		case !metadata.MayBeOneTable(uuid, required.UUID):
			return errDropped
		case c.appends == nil:
			return requirementFailed("the cluster was taken over or restored after the table was loaded")
		default:
			return &failure{http.StatusInternalServerError, "CommitStateUnknownException",
				"the cluster was taken over or restored, so this request changed nothing, though an earlier copy of it may have: load the table again"}
		}
	}
	return nil
}

// checkRequirements compares the other requirements with a table. It returns the version that the engine has read, since
// only the commit itself can make sure that no other engine commits in between.
func (s *Server) checkRequirements(ctx context.Context, c *caller, table *tampv1.Table, shape *metadata.Shape, wanted *change) (read uint64, _ error) {
	read = client.ReadNothing
	blind := appendsBlindly(table)
	// A blind append's rows are checked against the table as it is, so it does not matter which layout its writer knew.
	anyLayout := blind && wanted.appends != nil && wanted.schema == nil
	for _, required := range wanted.requirements {
		var err error
		switch {
		case required.Type == assertUUID, required.Type == assertRef && required.Ref == mainBranch && blind && wanted.appends != nil:
		case required.Type == assertRef && required.Ref == mainBranch:
			var version uint64
			version, err = s.checkMain(ctx, c, table, required.Snapshot)
			read = min(read, version)
		case required.Type == assertRef:
			err = checkTag(ctx, c, table, required)
		default:
			err = required.checkLayout(shape, anyLayout)
		}
		if err != nil {
			return 0, err
		}
	}
	return read, nil
}

func (r requirement) checkLayout(shape *metadata.Shape, anyWillDo bool) error {
	ids, known := map[string]struct {
		what     string
		expected *int64
		found    int64
	}{
		"assert-current-schema-id":          {"schema", r.SchemaID, int64(shape.SchemaID)},
		"assert-last-assigned-field-id":     {"last field", r.LastFieldID, int64(shape.LastColumnID())},
		"assert-last-assigned-partition-id": {"last partition field", r.LastPartitionID, metadata.LastPartitionID},
		"assert-default-spec-id":            {"partition spec", r.SpecID, int64(shape.DefaultSpec())},
		"assert-default-sort-order-id":      {"sort order", r.OrderID, int64(shape.SortOrderID())},
	}[r.Type]
	switch {
	case !known:
		return unsupported("Tamp cannot check the requirement %.100q", r.Type)
	case anyWillDo:
	case ids.expected == nil:
		return badRequest("the requirement %s gives no id", r.Type)
	case *ids.expected != ids.found:
		return requirementFailed("the table's %s has the id %d, and not %d; load the table again", ids.what, ids.found, *ids.expected)
	}
	return nil
}

// checkMain returns the version of the snapshot that an engine takes to be the table's newest. Tamp makes a new snapshot after
// each merge and each native append too, so the requirement holds for any snapshot that only those have followed.
func (s *Server) checkMain(ctx context.Context, c *caller, table *tampv1.Table, snapshot *int64) (version uint64, _ error) {
	if snapshot == nil {
		return 0, requirementFailed("the branch main exists; load the table again")
	}
	bucket, root, err := s.storeOf(ctx, c)
	if err != nil {
		return 0, err
	}
	version, err = bucket.VersionOf(ctx, root, table, *snapshot)
	if errors.Is(err, manifests.ErrLost) {
		return 0, requirementFailed("the branch main has not had the snapshot %d, or that has expired; load the table again", *snapshot)
	} else if err == nil && version < table.GetGuardedVersion() {
		return 0, errMainChanged
	}
	return version, err
}

var errMainChanged = requirementFailed("the branch main has changed, since another engine has committed or rows were replaced or dropped; load the table again. " +
	`If no writer of this table depends on what it has read, "tamp table alter --iceberg --iceberg-blind-appends" ends such conflicts`)

// checkTag is for any ref but main. Only backups are refs, and a backup's rows never change.
func checkTag(ctx context.Context, c *caller, table *tampv1.Table, required requirement) error {
	tags, err := newestBackups(ctx, c, int(table.GetSpec().GetIceberg().GetTags()))
	if err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
		return err
	}
	switch exists := slices.Contains(tags, required.Ref); {
	case exists && !manifests.IsTag(*cmp.Or(required.Snapshot, new(int64))):
		return requirementFailed("the tag %.100q exists, and names another snapshot", required.Ref)
	case !exists && required.Snapshot != nil:
		return requirementFailed("the table has no branch or tag %.100q", required.Ref)
	}
	return nil
}
