package metadata

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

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
	lasting, sum := sha256.Sum256(fmt.Append(nil, table.GetId())), sha256.Sum256(fmt.Appendf(nil, "%d %d", table.GetIncarnation(), table.GetId()))
	sum[6], sum[8] = sum[6]&0x0f|0x80, sum[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", lasting[:4], lasting[4:6], sum[6:8], sum[8:10], sum[10:16])
}

// MayBeOneTable reports whether two UUIDs may be a table's before and after a takeover.
func MayBeOneTable(present, other string) bool {
	return strings.HasPrefix(other, present[:len("01234567-89ab")])
}

var properties = map[string]string{
	"gc.enabled": "false", "commit.manifest-merge.enabled": "false", "write.format.default": "parquet",
	// Bounds need not be tight, and this keeps Spark from answering min and max from them.
	"write.metadata.metrics.default": "counts",
}

// Table returns a table's metadata, in version 2 of the format.
func (s *Shape) Table(uuid, location string, current Snapshot, tags []Snapshot) Object {
	var specs, snapshots []Object
	for spec := range Specs {
		if spec == Timeless || spec >= s.finestSpec() {
			specs = append(specs, Object{"spec-id": spec, "fields": s.PartitionFields(spec)})
		}
	}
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
	orderID, order := s.sortOrder()
	return Object{
		"format-version": 2, "table-uuid": uuid, "location": location, "last-sequence-number": lastSequence, "last-updated-ms": current.UnixMs,
		"last-column-id": s.LastColumnID(), "schemas": []any{s.SchemaJSON}, "current-schema-id": s.SchemaID,
		"partition-specs": specs, "default-spec-id": s.DefaultSpec(), "last-partition-id": firstPartitionID + Specs - 1,
		"sort-orders": []Object{order}, "default-sort-order-id": orderID,
		"properties":          properties,
		"current-snapshot-id": current.ID, "snapshots": snapshots, "refs": refs,
		// A backup is not the table as it was at any later time, so a query of a past time must fail.
		"snapshot-log": []Object{{"snapshot-id": current.ID, "timestamp-ms": current.UnixMs}},
	}
}
