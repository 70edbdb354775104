package metadata

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Snapshot is one version of a table whose manifests are in the store. It has no parent, so no engine can take it for a change.
type Snapshot struct {
	ID, Sequence, UnixMs int64
	// List is the address of its manifest list.
	List               string
	Files, Rows, Bytes int64
	// Tag is a backup's id, or "" for the table's present.
	Tag string
}

// UUID returns a table's. It changes at a takeover, after which a version or an id may recur with other contents.
func UUID(table *tampv1.Table) string {
	id := cmp.Or(table.GetSpec().GetIceberg().GetCreation().GetUuidSeed(), table.GetId())
	lasting, sum := sha256.Sum256(fmt.Append(nil, id)), sha256.Sum256(fmt.Appendf(nil, "%d %d", table.GetIncarnation(), id))
	sum[6], sum[8] = sum[6]&0x0f|0x80, sum[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", lasting[:4], lasting[4:6], sum[6:8], sum[8:10], sum[10:16])
}

// MayBeOneTable reports whether two UUIDs may be a table's before and after a takeover.
func MayBeOneTable(present, other string) bool {
	return strings.HasPrefix(other, present[:len("01234567-89ab")])
}

// LastPartitionID is the highest id that a partition field can have.
const LastPartitionID = int64(firstPartitionID + Specs - 1)

func (s *Shape) specJSON(spec Spec) Object {
	return Object{"spec-id": spec, "fields": s.PartitionFields(spec)}
}

// StagedTable returns the metadata of a table that has no snapshot. It has only the default partition spec, since pyiceberg
// takes the one with the highest id for the one that its creation has added.
func (s *Shape) StagedTable(uuid, location string, updated time.Time) Object {
	specs := []Object{s.specJSON(s.DefaultSpec())}
	orderID, order := s.sortOrder()
	return Object{
		"format-version": FormatVersion, "table-uuid": uuid, "location": location, "last-sequence-number": 0, "last-updated-ms": updated.UnixMilli(),
		"last-column-id": s.LastColumnID(), "schemas": []any{s.SchemaJSON}, "current-schema-id": s.SchemaID,
		"partition-specs": specs, "default-spec-id": s.DefaultSpec(), "last-partition-id": LastPartitionID,
		"sort-orders": []Object{order}, "default-sort-order-id": orderID, "properties": s.properties,
	}
}

// Table returns a table's metadata.
func (s *Shape) Table(uuid, location string, current Snapshot, tags []Snapshot) Object {
	var snapshots []Object
	refs, lastSequence := Object{"main": Object{"snapshot-id": current.ID, "type": "branch"}}, int64(0)
	for _, each := range append(slices.Clip(tags), current) {
		if lastSequence = max(lastSequence, each.Sequence); each.Tag != "" {
			refs[each.Tag] = Object{"snapshot-id": each.ID, "type": "tag"}
		}
		snapshots = append(snapshots, Object{
			"snapshot-id": each.ID, "sequence-number": each.Sequence, "timestamp-ms": each.UnixMs, "manifest-list": each.List, "schema-id": s.SchemaID,
			"summary": map[string]string{
				"operation": "overwrite", "total-data-files": strconv.FormatInt(each.Files, 10), "total-records": strconv.FormatInt(each.Rows, 10),
				"total-files-size": strconv.FormatInt(each.Bytes, 10), "total-delete-files": "0", "total-position-deletes": "0", "total-equality-deletes": "0",
			},
		})
	}
	table := s.StagedTable(uuid, location, time.UnixMilli(current.UnixMs))
	var specs []Object
	for spec := range Specs {
		if spec == Timeless || spec >= s.finestSpec() {
			specs = append(specs, s.specJSON(spec))
		}
	}
	table["partition-specs"] = specs
	table["last-sequence-number"], table["current-snapshot-id"], table["snapshots"], table["refs"] = lastSequence, current.ID, snapshots, refs
	// A backup is not the table as it was at any later time, so a query of a past time must fail.
	table["snapshot-log"] = []Object{{"snapshot-id": current.ID, "timestamp-ms": current.UnixMs}}
	return table
}
