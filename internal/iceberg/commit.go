package iceberg

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type commitRequest struct {
	Requirements []struct {
		Type     string `json:"type"`
		UUID     string `json:"uuid"`
		Ref      string `json:"ref"`
		SchemaID int64  `json:"current-schema-id"`
	} `json:"requirements"`
	Updates []update `json:"updates"`
}

type update struct {
	Action   string          `json:"action"`
	UUID     string          `json:"uuid"`
	Schema   *metadata.Type  `json:"schema"`
	SchemaID int             `json:"schema-id"`
	Ref      string          `json:"ref-name"`
	Head     int64           `json:"snapshot-id"`
	Snapshot snapshot        `json:"snapshot"`
	Spec     metadata.Layout `json:"spec"`
	Order    metadata.Layout `json:"sort-order"`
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
	schema  *metadata.Type
	appends []snapshot
	// knownSchema is the id of the one that the engine had, if it says.
	knownSchema *int64
}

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
	found, err := r.table()
	if err != nil && slices.ContainsFunc(body.Updates, func(u update) bool { return u.Action == "add-snapshot" }) {
		return unclaimed(err)
	} else if err != nil {
		return err
	}
	wanted, err := body.change(metadata.UUID(found))
	if err == nil {
		err = body.checkLayouts(found)
	}
	if err == nil && (wanted.schema != nil || wanted.appends != nil) {
		before := found
		if found, err = s.declareColumns(r, found, wanted); err == nil && found.GetId() != before.GetId() {
			err = errDropped
		}
		if err != nil && wanted.appends != nil {
			return refuseAppends(r.Context(), r.caller, before, wanted.appends, err)
		}
	}
	if err == nil && wanted.appends != nil {
		err = s.append(r.Context(), r.caller, found, wanted.appends)
	}
	if err != nil {
		return err
	}
	answer, shown, err := s.load(r.Context(), r.caller, found, time.Now(), r.needsDecoy())
	if err == nil && metadata.UUID(shown) != metadata.UUID(found) {
		err = errChanged // A recovery may have lost the commit since.
	}
	if err != nil {
		return outcomeUnknown(err)
	}
	return r.send(http.StatusOK, answer)
}

// change does not hold an append to its parent snapshot, nor to the schema, spec or order that its writer knew. Its rows are
// checked against the table as it is, and a new schema must have all of the present one.
func (c *commitRequest) change(uuid string) (wanted change, _ error) {
	creates := false
	for _, required := range c.Requirements {
		switch required.Type {
		case "assert-create":
			creates = true
		case "assert-table-uuid":
			if !metadata.MayBeOneTable(uuid, required.UUID) {
				return wanted, errDropped
			} else if required.UUID != uuid {
				return wanted, &failure{http.StatusInternalServerError, "CommitStateUnknownException",
					"the cluster was taken over or restored, so this request changed nothing, though an earlier copy of it may have: load the table again"}
			}
		case "assert-ref-snapshot-id":
			if required.Ref != "main" {
				return wanted, unsupported("a Tamp table has no branch but main")
			}
		case "assert-current-schema-id":
			wanted.knownSchema = cmp.Or(wanted.knownSchema, &required.SchemaID)
		case "assert-last-assigned-field-id", "assert-last-assigned-partition-id", "assert-default-spec-id", "assert-default-sort-order-id":
		default:
			return wanted, unsupported("Tamp cannot check the requirement %.100q", required.Type)
		}
	}
	head, staged := int64(0), false
	for _, u := range c.Updates {
		switch {
		case creates && u.Action == "assign-uuid":
			staged = u.UUID == uuid
		case u.Action == "add-schema":
			wanted.schema = u.Schema
		case u.Action == "add-snapshot":
			if err := u.Snapshot.checkAppend(wanted.appends); err != nil {
				return wanted, err
			}
			wanted.appends = append(wanted.appends, u.Snapshot)
		case u.Action == "set-snapshot-ref" && u.Ref == "main" && wanted.appends != nil:
			head = u.Head
		// Statistics are hints, for a snapshot that no load will have. A staged table has the rest already.
		case u.Action == "set-current-schema" && wanted.schema != nil, u.Action == "set-statistics", creates && stagedAction.MatchString(u.Action):
		default:
			return wanted, unsupported("an engine can create a Tamp table, add columns and append to main, and not %.100s; nothing was changed", u.Action)
		}
	}
	if creates && !staged {
		return wanted, commitFailed("the table exists")
	} else if n := len(wanted.appends); n > 0 && wanted.appends[n-1].ID != head {
		return wanted, unsupported("Tamp keeps no snapshot that is not made the head of main; nothing was changed")
	}
	return wanted, nil
}

// checkLayouts refuses a creation whose partitions or order have changed since it was staged.
func (c *commitRequest) checkLayouts(table *tampv1.Table) error {
	for _, u := range c.Updates {
		if u.Action != "add-spec" && u.Action != "add-sort-order" {
			continue
		}
		shape, err := metadata.ShapeOf(table.GetSpec())
		if err != nil {
			return err
		}
		if u.Action == "add-spec" && !shape.HasSpec(u.Spec) || len(u.Order.Fields) > 0 && !shape.HasOrder(u.Order) {
			return unsupported(`a table keeps the partitions and order that its creation began with, so %s is refused; nothing was changed. `+
				`Drop the empty table with "tamp table drop", and give them from the start`, u.Action)
		}
	}
	return nil
}

var (
	stagedAction = regexp.MustCompile(`^(upgrade-format-version|(add|set-default)-(spec|sort-order)|set-(location|properties))$`)
	// These only describe a snapshot. Any other entry may be one that its writer will look for, as Flink and Kafka Connect do.
	plainSummary = regexp.MustCompile(`^(operation|(added|total|manifests)-.*|changed-partition-count|partitions\..*|partition-summaries-included|entries-processed|` +
		`engine-(name|version)|iceberg-version|app-(id|name)|spark\.app\.id|trino_(query_id|user))$`)
)

func (s *snapshot) checkAppend(earlier []snapshot) error {
	if operation := s.Summary["operation"]; operation != "append" {
		return unsupported(`an engine can only append to a Tamp table, and this is a %.40q; nothing was changed. Tamp merges by itself, and "tamp table" removes rows`, operation)
	}
	if n := len(earlier); n > 0 && s.Parent != earlier[n-1].ID {
		return unsupported("the commit's snapshots do not follow each other; nothing was changed")
	}
	for key := range s.Summary {
		if !plainSummary.MatchString(key) {
			return unsupported("Tamp keeps no engine's snapshot, so the property %.100q would be lost, and a writer that goes by it could add rows twice; nothing was changed", key)
		}
	}
	return nil
}

// declareColumns gives a table the schema that an engine wants or, if it names none, the one by which it has written its files.
func (s *Server) declareColumns(r *request, table *tampv1.Table, wanted change) (*tampv1.Table, error) {
	shape, err := metadata.ShapeOf(table.GetSpec())
	if err != nil {
		return nil, err
	}
	after := shape.Schema
	if wanted.schema != nil {
		after, err = shape.WithColumns(wanted.schema)
		if err != nil && after == shape.Schema && wanted.knownSchema != nil && *wanted.knownSchema != int64(shape.SchemaID) {
			return nil, outcomeUnknown(fmt.Errorf("the table has changed since it was loaded, and has these columns and others: %w", err))
		} else if err != nil {
			return nil, unsupported("the schema was not changed, or has changed since it was loaded: %v", err)
		}
	}
	if after == shape.Schema && !shape.Looser {
		return table, nil
	}
	request := &tampv1.DeclareSchemaRequest{Table: table.GetSpec().GetName(), Id: table.GetId(), Columns: &tampv1.TableSpec{}, AsStored: true}
	request.Columns.FormatOptions, request.Columns.Schema = after.Texts()
	if after != shape.Schema && wanted.appends != nil {
		if err := s.rehearse(r.Context(), r.caller, table, request.Columns, wanted.appends); err != nil {
			return nil, err
		}
	}
	ctx, cancel := bounded(r.Context())
	defer cancel()
	answer, err := r.caller.DeclareSchema(ctx, request)
	if err != nil {
		return nil, err
	} else if answer.GetMisfit() != "" {
		return nil, unsupported("the schema was not changed: %s", answer.GetMisfit())
	}
	return r.table()
}
