package server_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestChangesAreLoggedWithTheirCredential(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	check(t, err)
	t.Cleanup(func() { _ = file.Close() })
	s := startLogged(t, 1, client.InitOptions{}, slog.New(slog.NewJSONHandler(file, &slog.HandlerOptions{Level: slog.LevelError})))
	calls := tampv1.NewTampClient(s.dial(0, withTLS(s.tls)))
	_, _ = calls.DropTable(s.as("reader"), &tampv1.DropTableRequest{Table: "t"})
	_, _ = calls.CancelJob(s.as("stranger"), &tampv1.CancelJobRequest{Table: "t"})
	_, _ = calls.Import(s.as("admin"), &tampv1.ImportRequest{DryRun: true})
	_, _ = calls.CountEarlierUploads(s.as("admin"), &tampv1.EarlierUploadsRequest{Remove: true})
	_, _ = calls.ListCredentials(s.as("admin"), &tampv1.ListCredentialsRequest{})
	_, _ = calls.Salvage(s.as("admin"), &tampv1.SalvageRequest{TableNames: slices.Repeat([]string{strings.Repeat("x", 1000)}, 1000)})

	credential, err := client.NewCredential(s.secrets["admin"], s.tls)
	check(t, err)
	req, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, "https://"+s.addresses[0]+"/v1/tables/t", nil)
	check(t, err)
	req.Header.Set("X-Forwarded-For", "another")
	resp, err := credential.RoundTrip(req)
	check(t, err)
	check(t, resp.Body.Close())
	s.nodes[0].Stop()

	text, err := os.ReadFile(file.Name())
	check(t, err)
	var record strings.Builder
	for line := range strings.Lines(string(text)) {
		var r struct{ Msg, Call, From, Credential, Request, Outcome, Reason string }
		check(t, json.Unmarshal([]byte(line), &r))
		if r.Call != "" && (!strings.HasPrefix(r.From, "127.0.0.1") || len(line) > 8<<10) {
			t.Errorf("this line is too long, or has the wrong source: %s", line)
		}
		fmt.Fprintln(&record, r.Msg, r.Call, r.Credential, r.Request+r.Outcome, r.Reason)
	}
	for part, wanted := range map[string]bool{
		`change asked CreateCredential root {name:"admin" role:ROLE_ADMIN digest:(32 bytes)}`: true,
		`change asked CountEarlierUploads admin {remove:true}`:                                true,

		`change asked DropTable admin {table:"t"}`:          true,
		`change answered DropTable admin NotFound`:          true,
		`change answered CreateTable root OK`:               true,
		`change denied DropTable   the credential "reader"`: true,
		`(992 more)]`: true, "CancelJob": false, "Import": false, "ListCredentials": false, "Status": false,
	} {
		if strings.Contains(record.String(), part) != wanted {
			t.Errorf("%s should be logged: %t. The log has:\n%s", part, wanted, &record)
		}
	}
}
