package server_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Who may make each call, besides admins. A session's calls go by their field names.
var mayCall = map[string]string{
	"Session": "reader writer worker", "Status": "reader writer worker",
	"BeginIngest": "writer", "begin_ingest": "writer", "take_block": "writer",
	"Pin": "reader writer", "pin": "reader writer",
	"Poll": "worker", "poll": "worker", "decline": "worker", "CheckOutputs": "worker",
	"Renew": "reader writer worker", "renew": "reader writer worker",
	"Release": "reader writer worker", "release": "reader writer worker",
	"Batch":  "reader writer worker",
	"Commit": "writer worker", "commit": "writer worker", "FindObject": "writer worker",
	"ListFiles": "reader writer", "ListMany": "reader writer", "GetTable": "reader writer", "ListTables": "reader writer", "ListJobs": "reader writer",
	"PruneFiles": "reader writer", "BeginEdition": "reader writer", "ClaimKey": "writer", "GetSchema": "reader writer", "DeclareSchema": "writer",
	"FollowTables": "reader writer", "ListOffsets": "reader writer", "TrustOffsets": "",
	"CreateTable": "", "AlterTable": "", "DropTable": "", "CancelJob": "",
	"DeleteRows": "", "ListDeletions": "", "CancelDeletion": "",
	"CreateCredential": "", "RevokeCredential": "", "ListCredentials": "",
	"Overview": "reader writer", "FindUnknown": "reader writer", "TraceFile": "reader writer",
	"Import": "", "ListUnneeded": "reader writer", "ReleaseUnneeded": "", "SubmitJob": "writer",
	"AddNodes": "", "RemoveNodes": "", "ListAddresses": "reader writer worker",
	"CreateBackup": "", "ListHeldBackups": "reader writer", "KeepBackup": "", "DeleteBackup": "",
	"Init": "", "Configure": "", "FinishUpgrade": "", "Override": "", "Takeover": "", "CheckRestore": "", "CheckStore": "",
	"CheckClone": "", "Salvage": "", "CountEarlierUploads": "",
}

var mayBrowse = map[string]string{
	"/metrics":          "reader writer",
	"/debug/pprof/":     "",
	"/debug/pprof/heap": "",
	// Paths that nobody has given a role, or that only look like the gateway's.
	"/no/such/page":           "",
	"/v1%2Fstatus":            "",
	"/v1/../debug/pprof/heap": "",
}

const (
	admitted  = "admitted"
	forbidden = "forbidden"
	unknown   = "not logged in"
)

var (
	holders   = []string{"reader", "writer", "worker", "admin", "root"}
	outsiders = []string{"nobody", "stranger", "revoked"}
)

// walk tries one thing as each of the callers.
func walk(t *testing.T, rules map[string]string, what string, callers []string, try func(name string) string) {
	t.Helper()
	roles, stated := rules[what]
	if !stated {
		t.Errorf("%s has no stated role: give it one in internal/server/access/roles.go, in docs/security.md and in this test", what)
		return
	}
	for _, name := range callers {
		want := forbidden
		if slices.Contains(outsiders, name) {
			want = unknown
		} else if slices.Contains(strings.Fields(roles+" admin root"), name) {
			want = admitted
		}
		if got := try(name); got != want {
			t.Errorf("%s as %s: %s, want %s", what, name, got, want)
		}
	}
}

// fate counts any other result as admitted: the requests are empty, so most are then refused as bad.
func fate(isForbidden, isUnknown bool) string {
	switch {
	case isForbidden:
		return forbidden
	case isUnknown:
		return unknown
	}
	return admitted
}

func TestEveryCallWithEveryRole(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	s.create("revoked", tampv1.Role_ROLE_ADMIN)
	check(t, s.root.RevokeCredential(t.Context(), "revoked"))
	conn, everyone := s.dial(0, withTLS(s.tls)), slices.Concat(holders, outsiders)
	// An unknown secret makes the node read the list, revocation included.
	if _, err := tampv1.NewTampClient(conn).Status(s.as("stranger"), &tampv1.StatusRequest{}); status.Code(err) != codes.Unauthenticated {
		t.Fatal(err)
	}

	service := tampv1.File_proto_tamp_v1_tamp_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		method := string(service.Methods().Get(i).Name())
		walk(t, mayCall, method, everyone, func(name string) string {
			stream, err := conn.NewStream(s.as(name), &grpc.StreamDesc{ServerStreams: true}, "/"+string(service.FullName())+"/"+method)
			check(t, err)
			_ = stream.SendMsg(&emptypb.Empty{}) // A failed send shows its cause in the receive.
			code := status.Code(stream.RecvMsg(&emptypb.Empty{}))
			return fate(code == codes.PermissionDenied, code == codes.Unauthenticated)
		})
	}

	// The Go client has no way to use TLS without a credential, so "nobody" is left out.
	kinds := (&tampv1.Call{}).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range kinds.Len() {
		walk(t, mayCall, string(kinds.Get(i).Name()), slices.Concat(holders, outsiders[1:]), func(name string) string {
			call := &tampv1.Call{}
			call.ProtoReflect().Mutable(kinds.Get(i))
			answer, err := s.client(name, s.addresses...).Do(s.as("nobody"), call)
			check(t, err)
			denied := answer.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_DENIED
			byRole := strings.Contains(answer.GetRefusal().GetReason(), "has the role")
			return fate(denied && byRole, denied)
		})
	}

	overHTTP := func(method, path string) func(string) string {
		return func(name string) string {
			code, challenge := s.browse(name, method, path)
			return fate(code == http.StatusForbidden, code == http.StatusUnauthorized && strings.HasPrefix(challenge, "Basic "))
		}
	}
	var openAPI struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	text, err := os.ReadFile("../../docs/api.swagger.json")
	check(t, err)
	check(t, json.Unmarshal(text, &openAPI))
	if len(openAPI.Paths) == 0 {
		t.Fatal("found no routes")
	}
	parameter := regexp.MustCompile(`\{[^}]*\}`)
	for path, operations := range openAPI.Paths {
		for method, operation := range operations {
			// A call's second route is numbered.
			walk(t, mayCall, strings.TrimSuffix(operation.OperationID, "2"), everyone, overHTTP(strings.ToUpper(method), parameter.ReplaceAllString(path, "7")))
		}
	}
	for path := range mayBrowse {
		walk(t, mayBrowse, path, everyone, overHTTP(http.MethodGet, path))
	}
	for _, path := range []string{"/healthz", "/readyz", "/", "/dashboard/main.js"} {
		if code, _ := s.browse("nobody", http.MethodGet, path); code != http.StatusOK {
			t.Errorf("%s without a credential: %d", path, code)
		}
	}
	// A browser adds a password that it remembers to another page's requests too.
	if code, _ := s.browse("admin", http.MethodPost, "/v1/tables/t/pins", "Origin", "https://page.example"); code != http.StatusForbidden {
		t.Errorf("from another origin: %d", code)
	}
}

// What an admin who is limited to some tables may do, by the kind of call. Every other call is denied.
const (
	ownTables = "BeginIngest FindObject TraceFile Pin ListFiles ListMany FollowTables ListOffsets PruneFiles GetTable GetSchema BeginEdition ClaimKey DeclareSchema CreateTable AlterTable DropTable DeleteRows ListDeletions CancelDeletion CancelJob SubmitJob ListJobs ListUnneeded Status Overview ListTables Poll CheckOutputs " +
		"begin_ingest pin poll"
	ownLeases = "Session Batch Renew Commit Release renew commit release decline"
	noTables  = "ListAddresses"
)

// aim makes a request name a table, in whichever field it has for that.
func aim(request protoreflect.Message, table string) proto.Message {
	fields := request.Descriptor().Fields()
	for _, name := range []protoreflect.Name{"table", "prefix", "tables", "name"} {
		if field := fields.ByName(name); field != nil && field.Kind() == protoreflect.StringKind {
			request.Set(field, protoreflect.ValueOfString(table))
			break
		}
	}
	if spec := fields.ByName("spec"); spec != nil {
		aim(request.Mutable(spec).Message(), table)
	}
	return request.Interface()
}

func TestEveryCallWithACredentialForSomeTables(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	s.createLimited("team", tampv1.Role_ROLE_ADMIN, "ours/")
	conn := s.dial(0, withTLS(s.tls))
	walkTables := func(call string, denied func(table string) bool) {
		for _, table := range []string{"ours/t", "t", "ourselves"} {
			allowed := slices.Contains(strings.Fields(ownLeases+" "+noTables), call) || table == "ours/t" && slices.Contains(strings.Fields(ownTables), call)
			if denied(table) == allowed {
				t.Errorf("%s of %q: allowed is %v, want %v", call, table, !allowed, allowed)
			}
		}
	}
	service := tampv1.File_proto_tamp_v1_tamp_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		walkTables(string(method.Name()), func(table string) bool {
			stream, err := conn.NewStream(s.as("team"), &grpc.StreamDesc{ServerStreams: true}, fmt.Sprintf("/%s/%s", service.FullName(), method.Name()))
			check(t, err)
			_ = stream.SendMsg(aim(dynamicpb.NewMessage(method.Input()), table)) // A failed send shows its cause in the receive.
			return status.Code(stream.RecvMsg(&emptypb.Empty{})) == codes.PermissionDenied
		})
	}
	team := s.client("team", s.addresses...)
	kinds := (&tampv1.Call{}).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range kinds.Len() {
		walkTables(string(kinds.Get(i).Name()), func(table string) bool {
			call := &tampv1.Call{}
			aim(call.ProtoReflect().Mutable(kinds.Get(i)).Message(), table)
			answer, err := team.Do(s.as("nobody"), call)
			check(t, err)
			return answer.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_DENIED
		})
	}
	for path, allowed := range map[string]bool{
		"/": true, "/dashboard/main.js": true, "/v1/overview": true, "/metrics": false, "/debug/pprof/heap": false, "/v1/tables/t": false, "/v1/credentials": false,
	} {
		if code, _ := s.browse("team", http.MethodGet, path); (code == http.StatusOK) != allowed || !allowed && code != http.StatusForbidden {
			t.Errorf("%s gives %d", path, code)
		}
	}
}

func TestAWriterMayOnlyAddColumns(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{})
	const first = `{"sort_by":["k"],"columns":{"k":"INT64 NOT NULL"}}`
	for name, format := range map[string]string{"rows": "parquet", "other": "f"} {
		_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: name, Format: format, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"]}`})
		check(t, err)
	}
	type request = tampv1.AlterTableRequest
	for _, step := range []struct {
		who     string
		request *request
		allowed bool
	}{
		{"reader", &request{Table: "rows", FormatOptions: first}, false},
		{"writer", &request{Table: "other", FormatOptions: first}, false},
		{"writer", &request{Table: "rows", FormatOptions: first, Drop: &tampv1.Cells{}}, false},
		{"writer", &request{Table: "rows", FormatOptions: first}, true},
		{"writer", &request{Table: "rows", FormatOptions: `{"sort_by":["v"],"columns":{"k":"INT64 NOT NULL"}}`}, false},
		{"writer", &request{Table: "rows", FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT32 NOT NULL"}}`}, false},
		{"writer", &request{Table: "rows", FormatOptions: `{"sort_by":["k"],"columns":{"v":"INT64"}}`}, false},
		{"writer", &request{Table: "rows", FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64 NOT NULL"},"Columns":{"k":"INT32"}}`}, false},
		{"writer", &request{Table: "rows", FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64 NOT NULL","v":"INT64 NOT NULL"}}`}, false},
		{"writer", &request{Table: "rows", FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64 NOT NULL","v":"INT64"}}`}, true},
	} {
		_, err := s.client(step.who, s.addresses...).AlterTable(t.Context(), step.request)
		if step.allowed != (err == nil) || err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
			t.Errorf("%v as %s gives %v", step.request, step.who, err)
		}
	}
}

// A rebuild asks this to find the uploads of replays. One of the nodes has no replica of a table's shard, and relays the call.
func TestALimitedCredentialFindsUnknownObjectsOnlyOfItsOwnTables(t *testing.T) {
	s := startSecured(t, 4, client.InitOptions{Shards: 2})
	s.createLimited("team", tampv1.Role_ROLE_ADMIN, "ours/")
	for name, want := range map[string]codes.Code{"ours/t": codes.OK, "theirs/t": codes.PermissionDenied} {
		table, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: name, Format: "f"})
		check(t, err)
		for node := range s.nodes {
			_, err := tampv1.NewTampClient(s.dial(node, withTLS(s.tls))).FindUnknown(s.as("team"), &tampv1.FindUnknownRequest{TableId: table.Id, Paths: []string{"x"}})
			if status.Code(err) != want {
				t.Errorf("of table %s, node %d says %v", name, node, err)
			}
		}
	}
}
