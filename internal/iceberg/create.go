package iceberg

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type createRequest struct {
	metadata.Creation
	Name     string `json:"name"`
	Location string `json:"location"`
}

// createTable makes even a staged table at once, since an engine needs a folder of the table's for the files that it will commit.
func (s *Server) createTable(r *request) error {
	var body createRequest
	if err := r.decode(&body); err != nil {
		return err
	}
	name, err := tableName(r.PathValue("namespace"), body.Name)
	if err != nil {
		return badRequest("%v", err)
	}
	if home, err := s.home(r); err != nil {
		return err
	} else if body.Location != "" && !strings.HasPrefix(body.Location, home) {
		return unsupported("Tamp chooses a table's location, so leave it out")
	}
	schema, err := body.NewSchema()
	if err != nil {
		return badRequest("table %q cannot be created: %v", name, err)
	}
	spec := &tampv1.TableSpec{Name: name, Format: parquet.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Iceberg: &tampv1.Iceberg{}}
	spec.FormatOptions, spec.Schema = schema.Texts()
	if err := r.checkEngine(spec); err != nil {
		return err
	}
	ctx, cancel := bounded(r.Context())
	defer cancel()
	// Tamp's own call succeeds if there is such a table, so that it can be repeated.
	table, err := r.caller.GetTable(ctx, name)
	exists := err == nil
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		if table, err = r.caller.CreateTable(ctx, spec); err == nil {
			exists, err = hasOtherCreator(ctx, r.caller, table)
		}
	}
	if exists || client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_EXISTS) {
		return &failure{http.StatusConflict, "AlreadyExistsException", "Tamp has a table of that name"}
	} else if err != nil {
		return err
	}
	return s.answerWithTable(r, table, time.Now())
}

// creator is a producer whose one commit, of no rows, decides which of several requests has made a table.
const creator = "iceberg-creator"

func hasOtherCreator(ctx context.Context, c *caller, table *tampv1.Table) (bool, error) {
	for {
		ingest, _, err := claim(ctx, c, table, nil)
		if err != nil {
			return false, err
		}
		_, err = ingest.CommitSequence(ctx, creator, 1)
		if ingest.Close(); client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
			return true, nil
		} else if !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE) {
			return false, err
		}
	}
}

// home returns the location of every namespace. Some engines need one, to propose a new table's.
func (s *Server) home(r *request) (string, error) {
	bucket, root, err := s.storeOf(r.Context(), r.caller)
	return bucket.Address(root + "/" + rules.EditionsFolder), err
}

func (s *Server) loadNamespace(r *request) error {
	home, err := s.home(r)
	if err != nil {
		return err
	}
	return r.answer(object{"namespace": strings.Split(r.PathValue("namespace"), levelSeparator), "properties": object{"location": home}})
}

func createNamespace(r *request) error {
	var body struct {
		Namespace []string `json:"namespace"`
	}
	if err := r.decode(&body); err != nil {
		return err
	}
	return r.answer(object{"namespace": body.Namespace, "properties": object{}})
}
