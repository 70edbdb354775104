package iceberg_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/internal/iceberg"
	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const oneColumn = `{"type":"struct","fields":[{"id":1,"name":"at","type":"timestamptz"}]}`

// stage returns the commit of a staged table, and its UUID.
func (r rig) stage(name string) (commit, uuid string) {
	staged := r.metadataIn(r.wants(http.StatusOK, "", fmt.Sprintf(`{"name":%q,"stage-create":true,"schema":%s}`, name, oneColumn)))
	return fmt.Sprintf(`{"requirements":[{"type":"assert-create"}],"updates":[{"action":"assign-uuid","uuid":%q},{"action":"set-location","location":%q}]}`,
		staged["table-uuid"], staged["location"]), fmt.Sprint(staged["table-uuid"])
}

func TestACreationWhoseClosedTableWasDroppedHearsNoConflictWhileACopyCanCommit(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	commit, _ := r.stage("n")
	// The catalog opens the store to fill its closed table. Just then a rival drops that table, and dies.
	dropped := false
	catalog := iceberg.New(iceberg.Config{
		Addresses: r.Addresses(), Secured: true, Log: slog.New(slog.DiscardHandler),
		TLS: func() *tls.Config { return r.web.Transport.(*http.Transport).TLSClientConfig.Clone() },
		OpenStore: func(store *tampv1.Store) (manifests.Store, error) {
			if closed, err := r.admin.GetTable(t.Context(), "n"); err == nil && !dropped {
				r.check(r.admin.DropRestoringTable(t.Context(), closed))
				dropped = true
			}
			return s3store.Open(store, s3store.WithKeys(r.Credentials.AccessKey, r.Credentials.SecretKey))
		},
	})
	defer catalog.Close()
	request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, tablesPath+"/n", strings.NewReader(commit)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+r.token)
	request.Header.Set("Content-Type", "application/json")
	catalog.ServeHTTP(answer, request)
	if copied, text := r.ask("/n", commit); !dropped || answer.Code != http.StatusOK || copied != http.StatusOK {
		t.Errorf("the request heard %d %.300s, and its copy %d %.100s; the table was dropped: %t", answer.Code, answer.Body, copied, text, dropped)
	}
}

func TestACreationThatHeardAConflictNeverCommits(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	for round := range 20 {
		name := fmt.Sprint("n", round)
		var commits, uuids [2]string
		for i := range commits {
			commits[i], uuids[i] = r.stage(name)
		}
		var statuses [6]int // Each of the two is sent three times.
		var sending sync.WaitGroup
		for i := range statuses {
			sending.Go(func() { statuses[i], _ = r.ask("/"+name, commits[i%2]) })
		}
		sending.Wait()
		_, loaded := r.ask("/"+name, "")
		for i, status := range statuses {
			if won := strings.Contains(loaded, uuids[i%2]); status == http.StatusConflict && won || status == http.StatusOK && !won {
				t.Fatalf("the answers were %v, and the table is %s, of %v", statuses, loaded, uuids)
			}
		}
	}
}

func TestAStagedTableHasOnlyItsDefaultPartitionSpec(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	const byDay = `"partition-spec":{"fields":[{"source-id":1,"name":"at_day","transform":"day"}]}`
	staged := r.metadataIn(r.wants(http.StatusOK, "", `{"name":"n","stage-create":true,"schema":`+oneColumn+`,`+byDay+`}`))
	if specs, _ := staged["partition-specs"].([]any); len(specs) != 1 || !strings.Contains(fmt.Sprint(specs), "transform:day") {
		t.Errorf("its specs are %v", staged["partition-specs"])
	}
}

func TestACodecThatTheCatalogCannotReadIsRefusedOrHidden(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{Creation: &tampv1.IcebergCreation{Properties: `{"owner":"me","write.avro.compression-codec":"zstd"}`}})
	if properties := fmt.Sprint(r.metadataIn(r.wants(http.StatusOK, "/t", ""))["properties"]); strings.Contains(properties, "zstd") || !strings.Contains(properties, "owner") {
		t.Errorf("a table that an earlier release made has the properties %s", properties)
	}
	create := func(status int, kind, codec string) {
		r.wants(status, "", fmt.Sprintf(`{"name":%q,"schema":%s,"properties":{"write.%s.compression-codec":%q}}`, kind+codec, oneColumn, kind, codec))
	}
	create(http.StatusBadRequest, "avro", "zstd")
	create(http.StatusBadRequest, "avro", "snappy")
	create(http.StatusBadRequest, "avro", "none")
	create(http.StatusBadRequest, "parquet", "lzo")
	create(http.StatusOK, "parquet", "lz4")
	if properties := fmt.Sprint(r.metadataIn(r.wants(http.StatusOK, "/parquetlz4", ""))["properties"]); !strings.Contains(properties, "lz4_raw") {
		t.Errorf("a table that asked for lz4 has the properties %s", properties)
	}
	create(http.StatusOK, "avro", "gzip")
	create(http.StatusOK, "parquet", "zstd")
}
