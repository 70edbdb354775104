package iceberg

import (
	"maps"
	"regexp"
	"slices"

	"github.com/quarrystone/tamp/internal/iceberg/metadata"
)

type commitRequest struct {
	Requirements []requirement `json:"requirements"`
	Updates      []update      `json:"updates"`
}

type update struct {
	Action        string            `json:"action"`
	UUID          string            `json:"uuid"`
	FormatVersion int               `json:"format-version"`
	Schema        *metadata.Type    `json:"schema"`
	SchemaID      int               `json:"schema-id"`
	Snapshot      snapshot          `json:"snapshot"`
	Spec          metadata.Layout   `json:"spec"`
	Order         metadata.Layout   `json:"sort-order"`
	Location      string            `json:"location"`
	Properties    map[string]string `json:"updates"`
	Removals      []string          `json:"removals"`

	Ref              string `json:"ref-name"`
	RefType          string `json:"type"`
	Head             int64  `json:"snapshot-id"`
	MaxRefAge        *int64 `json:"max-ref-age-ms"`
	MaxSnapshotAge   *int64 `json:"max-snapshot-age-ms"`
	MinSnapshotsKept *int64 `json:"min-snapshots-to-keep"`
}

// A snapshot is one that an engine has made.
type snapshot struct {
	ID      int64             `json:"snapshot-id"`
	Parent  int64             `json:"parent-snapshot-id"`
	UnixMs  int64             `json:"timestamp-ms"`
	List    string            `json:"manifest-list"`
	Summary map[string]string `json:"summary"`
}

// A change is what a commit asks of Tamp.
type change struct {
	requirements []requirement
	schema       *metadata.Type
	appends      []snapshot

	// The rest is for the commit of a staged creation.
	creates        bool
	uuid, location string
	properties     map[string]string
	specs, orders  []metadata.Layout
}

// change refuses every update that Tamp would not keep.
func (c *commitRequest) change() (*change, error) {
	wanted := &change{requirements: c.Requirements, properties: map[string]string{}}
	wanted.creates = slices.ContainsFunc(c.Requirements, func(r requirement) bool { return r.Type == assertCreate })
	head, schemaIsCurrent, hasStatistics := int64(0), false, false
	for _, u := range c.Updates {
		switch {
		case u.Action == "add-schema" && u.Schema != nil:
			wanted.schema, schemaIsCurrent = u.Schema, false
		case u.Action == "set-current-schema" && wanted.schema != nil:
			schemaIsCurrent = u.SchemaID == -1 || u.SchemaID == wanted.schema.SchemaID // -1 stands for the last one added.
		case u.Action == "add-snapshot":
			if err := u.Snapshot.checkAppend(wanted.appends); err != nil {
				return wanted, err
			}
			wanted.appends = append(wanted.appends, u.Snapshot)
		case u.Action == "set-snapshot-ref" && u.Ref == mainBranch && wanted.appends != nil:
			if u.RefType == "tag" || u.MaxRefAge != nil || u.MaxSnapshotAge != nil || u.MinSnapshotsKept != nil {
				return wanted, unsupported(`main is a branch whose snapshots last as "tamp table alter --iceberg-keep" says; nothing was changed`)
			}
			head = u.Head
		case u.Action == "upgrade-format-version":
			if u.FormatVersion != metadata.FormatVersion {
				return wanted, unsupported("a Tamp table has version %d of Iceberg's format, and not %d; nothing was changed", metadata.FormatVersion, u.FormatVersion)
			}
		case u.Action == "set-statistics":
			hasStatistics = true
		case !wanted.creates || !wanted.addToCreation(u):
			return wanted, unsupported("an engine can create a Tamp table, add columns and append to main, and not %.100s; nothing was changed", u.Action)
		}
	}
	switch n := len(wanted.appends); {
	case n > 0 && wanted.appends[n-1].ID != head:
		return wanted, unsupported("Tamp keeps no snapshot that is not made the head of main; nothing was changed")
	case wanted.schema != nil && !schemaIsCurrent:
		return wanted, unsupported("Tamp keeps no schema that is not made the current one; nothing was changed")
	case hasStatistics && n == 0: // Those of an append are part of its snapshot, which gives way to one of Tamp's.
		return wanted, unsupported("Tamp keeps no statistics files; nothing was changed")
	}
	return wanted, nil
}

// addToCreation reports false for an update that a creation cannot have.
func (c *change) addToCreation(u update) bool {
	switch u.Action {
	case "assign-uuid":
		c.uuid = u.UUID
	case "set-location":
		c.location = u.Location
	case "set-properties":
		maps.Copy(c.properties, u.Properties)
	case "remove-properties":
		maps.DeleteFunc(c.properties, func(key, _ string) bool { return slices.Contains(u.Removals, key) })
	case "add-spec":
		c.specs = append(c.specs, u.Spec)
	case "add-sort-order":
		c.orders = append(c.orders, u.Order)
	case "set-default-spec", "set-default-sort-order": // Each one that is added must be the table's own.
	default:
		return false
	}
	return true
}

// These only describe a snapshot. Any other entry may be one that its writer will look for, as Flink and Kafka Connect do.
var plainSummary = regexp.MustCompile(`^(operation|(added|total|manifests)-.*|changed-partition-count|partitions\..*|partition-summaries-included|entries-processed|` +
	`engine-(name|version)|iceberg-version|app-(id|name)|spark\.app\.id|trino_(query_id|user))$`)

// These count what a snapshot removes. DuckDB gives some with every append, as zeros.
var removalCount = regexp.MustCompile(`^(deleted|removed)-`)

func (s *snapshot) checkAppend(earlier []snapshot) error {
	if operation := s.Summary["operation"]; operation != "append" {
		return unsupported(`an engine can only append to a Tamp table, and this is a %.40q; nothing was changed. Tamp merges by itself, and "tamp table" removes rows`, operation)
	}
	if n := len(earlier); n > 0 && s.Parent != earlier[n-1].ID {
		return unsupported("the commit's snapshots do not follow each other; nothing was changed")
	}
	for key, value := range s.Summary {
		if !plainSummary.MatchString(key) && (value != "0" || !removalCount.MatchString(key)) {
			return unsupported("Tamp keeps no engine's snapshot, so the property %.100q would be lost, and a writer that goes by it could add rows twice; nothing was changed", key)
		}
	}
	return nil
}
