package iceberg_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (r rig) wants(status int, path, body string) string {
	r.Helper()
	got, text := r.ask(path, body)
	if got != status {
		r.Errorf("%s got %d, not %d: %s", body, got, status, text)
	}
	return text
}

func (r rig) metadataIn(answer string) map[string]any {
	r.Helper()
	var loaded struct{ Metadata map[string]any }
	decoder := json.NewDecoder(strings.NewReader(answer))
	decoder.UseNumber()
	r.check(decoder.Decode(&loaded))
	return loaded.Metadata
}

func requiring(format string, args ...any) string {
	return `{"requirements":[{` + fmt.Sprintf(format, args...) + `}],"updates":[]}`
}

func TestEveryKindOfRequirementIsChecked(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	loaded := r.metadataIn(r.wants(http.StatusOK, "/t", ""))
	for key, shownAs := range map[string]string{
		"current-schema-id": "current-schema-id", "default-spec-id": "default-spec-id", "default-sort-order-id": "default-sort-order-id",
		"last-assigned-field-id": "last-column-id", "last-assigned-partition-id": "last-partition-id",
	} {
		r.wants(http.StatusOK, "/t", requiring(`"type":"assert-%s",%[1]q:%v`, key, loaded[shownAs]))
		r.wants(http.StatusConflict, "/t", requiring(`"type":"assert-%s",%[1]q:77`, key))
		r.wants(http.StatusBadRequest, "/t", requiring(`"type":"assert-%s"`, key))
	}
	const ref = `"type":"assert-ref-snapshot-id","ref":%q,"snapshot-id":%v`
	for body, status := range map[string]int{
		requiring(ref, "main", loaded["current-snapshot-id"]):                   http.StatusOK,
		requiring(ref, "main", 77):                                              http.StatusConflict,
		requiring(ref, "main", "null"):                                          http.StatusConflict,
		requiring(ref, "other", "null"):                                         http.StatusOK,
		requiring(ref, "other", loaded["current-snapshot-id"]):                  http.StatusConflict,
		requiring(`"type":"assert-table-uuid","uuid":%q`, loaded["table-uuid"]): http.StatusOK,
		requiring(`"type":"assert-table-uuid","uuid":"another"`):                http.StatusConflict,
		requiring(`"type":"assert-create"`):                                     http.StatusConflict,
		requiring(`"type":"assert-nothing"`):                                    http.StatusBadRequest,
	} {
		r.wants(status, "/t", body)
	}
}

func TestMainChangesOnlyByGuardedCommitsAndRemovals(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	commit := func(read *uint64) (uint64, error) {
		ingest, err := r.admin.BeginIngest(t.Context(), "t")
		r.check(err)
		defer ingest.Close()
		run := &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("f.parquet"), Bytes: 1, Rows: 1, MaxKey: []byte{0xff}}}}
		if read == nil {
			return ingest.Commit(t.Context(), run)
		}
		return ingest.CommitGuarded(t.Context(), *read, run)
	}
	onMain := func() string {
		return requiring(`"type":"assert-ref-snapshot-id","ref":"main","snapshot-id":%d`, r.load()["main"])
	}
	first := onMain()
	version, err := commit(nil)
	r.check(err)
	r.wants(http.StatusOK, "/t", first)

	_, err = commit(new(version - 1))
	r.check(err)
	r.wants(http.StatusConflict, "/t", first)
	if _, err := commit(&version); !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_CONFLICT) {
		t.Errorf("a guarded commit after another got %v", err)
	}

	second := onMain()
	r.wants(http.StatusOK, "/t", second)
	_, err = r.admin.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "t", Drop: &tampv1.Cells{All: true}})
	r.check(err)
	r.wants(http.StatusConflict, "/t", second)
	r.wants(http.StatusOK, "/t", onMain())
}

// A blind append is a plain ingest, so nothing tells afterwards whether an engine made it.
func TestALoadFromBeforeAppendsBecameStrictIsStale(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{BlindAppends: true})
	onMain := func() string {
		return requiring(`"type":"assert-ref-snapshot-id","ref":"main","snapshot-id":%d`, r.load()["main"])
	}
	before := onMain()
	ingest, err := r.admin.BeginIngest(t.Context(), "t")
	r.check(err)
	defer ingest.Close()
	_, err = ingest.Commit(t.Context(), &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("f.parquet"), Bytes: 1, Rows: 1, MaxKey: []byte{0xff}}}})
	r.check(err)
	_, err = r.admin.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "t", Iceberg: &tampv1.IcebergChange{BlindAppends: new(false)}})
	r.check(err)
	r.wants(http.StatusConflict, "/t", before)
	r.wants(http.StatusOK, "/t", onMain())
}

func TestNoBlindAppendCommitsOnceAppendsAreStrict(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{BlindAppends: true})
	var underWay []*client.Ingest
	for range 5 { // The later ones have tokens from a block.
		ingest, err := r.admin.BeginIngest(t.Context(), "t")
		r.check(err)
		defer ingest.Close()
		underWay = append(underWay, ingest)
	}
	_, err := r.admin.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "t", Iceberg: &tampv1.IcebergChange{BlindAppends: new(false)}})
	r.check(err)
	for _, ingest := range underWay {
		_, err = ingest.Commit(t.Context(), &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("f.parquet"), Bytes: 1, Rows: 1, MaxKey: []byte{0xff}}}})
		if !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE) {
			t.Errorf("an ingest from before the change got %v", err)
		}
	}
}

// The closed table stands for one that a catalog left when it died in the middle of a commit.
func TestAStagedTableExistsOnlyFromItsCommit(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	const schema = `{"type":"struct","fields":[{"id":1,"name":"id","type":"long"}]}`
	stage := func(name string) string {
		staged := r.metadataIn(r.wants(http.StatusOK, "", fmt.Sprintf(`{"name":%q,"stage-create":true,"schema":%s}`, name, schema)))
		return fmt.Sprintf(`{"requirements":[{"type":"assert-create"}],"updates":[{"action":"assign-uuid","uuid":%q},{"action":"set-location","location":%q}]}`,
			staged["table-uuid"], staged["location"])
	}
	winner, loser := stage("n"), stage("n")
	if _, err := r.admin.GetTable(t.Context(), "n"); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		t.Errorf("a table that is only staged gives %v", err)
	}
	r.wants(http.StatusBadRequest, "/other", winner)

	_, err := r.admin.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: "n", Format: parquet.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Iceberg: &tampv1.Iceberg{},
		FormatOptions: `{"sort_by":["id"],"columns":{"id":"INT64"}}`, Restoring: rules.CreationPrefix + "dead",
	})
	r.check(err)
	r.wants(http.StatusNotFound, "/n", "")
	late := stage("n")
	for range 2 {
		if uuid := r.metadataIn(r.wants(http.StatusOK, "/n", winner))["table-uuid"]; !strings.Contains(winner, fmt.Sprint(uuid)) {
			t.Errorf("the table has the UUID %v, and was created by %s", uuid, winner)
		}
	}
	r.wants(http.StatusConflict, "/n", loser)
	r.wants(http.StatusConflict, "/n", late)
}

func TestAnUpdateThatWouldNotBeKeptIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	const field, current = `{"id":1,"name":"id","type":"long"`, `{"action":"set-current-schema","schema-id":-1}`
	for cause, updates := range map[string]string{
		"comment":           `{"action":"add-schema","schema":{"type":"struct","fields":[` + field + `,"doc":"d"}]}},` + current,
		"identifier":        `{"action":"add-schema","schema":{"type":"struct","identifier-field-ids":[1],"fields":[` + field + `}]}},` + current,
		"made the current":  `{"action":"add-schema","schema":{"type":"struct","fields":[` + field + `}]}}`,
		"statistics":        `{"action":"set-statistics"}`,
		"and not 3":         `{"action":"upgrade-format-version","format-version":3}`,
		"--iceberg-keep":    `{"action":"add-snapshot","snapshot":{"summary":{"operation":"append"}}},{"action":"set-snapshot-ref","ref-name":"main","max-snapshot-age-ms":1}`,
		"deleted-data-file": `{"action":"add-snapshot","snapshot":{"summary":{"operation":"append","deleted-records":"0","deleted-data-files":"1"}}}`,
	} {
		if text := r.wants(http.StatusBadRequest, "/t", `{"updates":[`+updates+`]}`); !strings.Contains(text, cause) {
			t.Errorf("%s got %s", updates, text)
		}
	}
	for _, extra := range []string{`"properties":{"format-version":"3"}`, `"partition-spec":{"fields":[{"source-id":1,"name":"p","transform":"identity"}]}`} {
		r.wants(http.StatusBadRequest, "", `{"name":"n","schema":{"type":"struct","fields":[`+field+`}]},`+extra+`}`)
	}
}
