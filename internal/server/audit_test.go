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

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

func TestReplacingCellsIsLoggedWhicheverCallCarriesIt(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	check(t, err)
	t.Cleanup(func() { _ = file.Close() })
	s := startLogged(t, 1, client.InitOptions{}, slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelError})))
	table, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "users", Format: "f"})
	check(t, err)
	read := &tampv1.Replacement{TableId: table.Id, Incarnation: table.Incarnation, Cells: &tampv1.Cells{}, Version: &table.Version, RemoveRows: true}
	calls, ctx := tampv1.NewTampClient(s.dial(0, withTLS(s.tls))), s.as("writer")
	commit := func(replace *tampv1.Replacement) *tampv1.CommitRequest {
		lease, err := calls.BeginIngest(ctx, &tampv1.BeginIngestRequest{Table: "users"})
		check(t, err)
		return &tampv1.CommitRequest{Token: lease.Token, Replace: replace}
	}
	_, err = calls.Commit(ctx, commit(nil))
	check(t, err)
	_, err = calls.Commit(ctx, commit(read))
	check(t, err)
	_, err = calls.Batch(ctx, &tampv1.BatchRequest{Calls: []*tampv1.Call{{Request: &tampv1.Call_Commit{Commit: commit(read)}}}})
	check(t, err)
	session, err := calls.Session(ctx)
	check(t, err)
	check(t, session.Send(&tampv1.SessionRequest{Session: 1, Calls: []*tampv1.Call{{Id: 1, Request: &tampv1.Call_Commit{Commit: commit(read)}}}}))
	for response := new(tampv1.SessionResponse); len(response.Answers) == 0; {
		response, err = session.Recv()
		check(t, err)
	}

	text, err := os.ReadFile(file.Name())
	check(t, err)
	for _, part := range []string{"credential=writer table=users new_rows=0", "credential=writer outcome=VERDICT_KIND_COMMITTED"} {
		if strings.Count(string(text), part) != 3 {
			t.Errorf("%q should be logged three times:\n%s", part, text)
		}
	}
}

func TestACommitThatAddsAColumnIsLogged(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	check(t, err)
	t.Cleanup(func() { _ = file.Close() })
	s := startLogged(t, 1, client.InitOptions{}, slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelError})))
	_, err = s.root.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: "events", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64"}}`,
	})
	check(t, err)
	calls, ctx := tampv1.NewTampClient(s.dial(0, withTLS(s.tls))), s.as("writer")
	lease, err := calls.BeginIngest(ctx, &tampv1.BeginIngestRequest{Table: "events"})
	check(t, err)
	_, err = calls.Commit(ctx, &tampv1.CommitRequest{
		Token:   lease.Token,
		Runs:    []*tampv1.Run{{Files: []*tampv1.File{{Path: lease.Prefix + "f", Bytes: 1, Rows: 1, MinKey: []byte{1}, MaxKey: []byte{1}}}}},
		Declare: []*tampv1.DeclareSchemaRequest{{Spec: lease.Table, Columns: &tampv1.TableSpec{FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","typo":"INT64"}}`}}},
	})
	check(t, err)
	text, err := os.ReadFile(file.Name())
	check(t, err)
	for _, part := range []string{"call=DeclareSchema", "credential=writer table=events", "typo", "credential=writer outcome=VERDICT_KIND_COMMITTED"} {
		if !strings.Contains(string(text), part) {
			t.Errorf("the log lacks %q:\n%s", part, text)
		}
	}
}

func TestARebuildThatLosesRowsNeedsAnAdminAndIsLoggedWhicheverCallCarriesIt(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	check(t, err)
	t.Cleanup(func() { _ = file.Close() })
	s := startLogged(t, 1, client.InitOptions{}, slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelError})))
	calls := tampv1.NewTampClient(s.dial(0, withTLS(s.tls)))
	var live string
	commit := func(who string, how tampv1.Rebuild) *tampv1.CommitRequest {
		lease, err := calls.BeginIngest(s.as(who), &tampv1.BeginIngestRequest{Table: "t"})
		check(t, err)
		f := &tampv1.File{Path: lease.Prefix + "0", Bytes: 1, Rows: 7, MinKey: []byte("a"), MaxKey: []byte("z"), Digest: new(uint64(1))}
		return &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{f}}}, Replaces: live, Rebuild: how}
	}
	plain := func(who string, request *tampv1.CommitRequest) (denied bool) {
		_, err := calls.Commit(s.as(who), request)
		return status.Code(err) == codes.PermissionDenied
	}
	isDenial := func(answer *tampv1.Answer) bool {
		return answer.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_DENIED
	}
	batch := func(who string, request *tampv1.CommitRequest) (denied bool) {
		response, err := calls.Batch(s.as(who), &tampv1.BatchRequest{Calls: []*tampv1.Call{{Request: &tampv1.Call_Commit{Commit: request}}}})
		check(t, err)
		return isDenial(response.Answers[0])
	}
	session := func(who string, request *tampv1.CommitRequest) (denied bool) {
		answer, err := s.client(who, s.addresses...).Do(t.Context(), &tampv1.Call{Request: &tampv1.Call_Commit{Commit: request}})
		check(t, err)
		return isDenial(answer)
	}
	expect := func(send func(string, *tampv1.CommitRequest) bool, who string, how tampv1.Rebuild, denied bool) {
		t.Helper()
		request := commit(who, how)
		if got := send(who, request); got != denied {
			t.Fatalf("%v by the %s is denied: %v", how, who, got)
		} else if !denied {
			live = request.Runs[0].Files[0].Path
		}
	}
	expect(plain, "writer", tampv1.Rebuild_REBUILD_UNSPECIFIED, false)
	for _, send := range []func(string, *tampv1.CommitRequest) bool{plain, batch, session} {
		expect(send, "writer", tampv1.Rebuild_REBUILD_EXACT, false)
		expect(send, "writer", tampv1.Rebuild_REBUILD_INEXACT, true)
		expect(send, "admin", tampv1.Rebuild_REBUILD_INEXACT, false)
	}

	text, err := os.ReadFile(file.Name())
	check(t, err)
	for part, times := range map[string]int{"call=RebuildInexactly": 6, "credential=admin table=t new_rows=7": 3, "credential=admin outcome=VERDICT_KIND_COMMITTED": 3} {
		if strings.Count(string(text), part) != times {
			t.Errorf("%q should be logged %d times:\n%s", part, times, text)
		}
	}
}
