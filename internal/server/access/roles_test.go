package access

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Who may call what is said by method, by a session's kind of call, and by what a limited credential may send.
func TestTheListsOfWhoMayCallAgree(t *testing.T) {
	// Roles below admin may make these, but not with a limit. docs/security.md says so.
	needNoLimit := []protoreflect.Name{"ListHeldBackupsRequest", "TakeBlockRequest"}
	team := Caller{Tables: "ours/"}
	checkLimit := func(of protoreflect.MessageDescriptor, r rule) {
		kind, err := protoregistry.GlobalTypes.FindMessageByName(of.FullName())
		if err != nil {
			t.Fatal(err)
		}
		request := kind.New()
		if table := of.Fields().ByName("table"); table != nil && table.Kind() == protoreflect.StringKind {
			request.Set(table, protoreflect.ValueOfString("ours/t"))
		}
		if denied := team.confine(request.Interface()) != nil; r&^onlyReads != admins && denied != slices.Contains(needNoLimit, of.Name()) {
			t.Errorf("%s is for more than admins, and denied to a limited credential: %v", of.Name(), denied)
		}
	}
	service := tampv1.File_proto_tamp_v1_tamp_proto.Services().Get(0)
	byRequest := map[protoreflect.Name]rule{}
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		r := methodRules[strings.Join([]string{"", string(service.FullName()), string(method.Name())}, "/")]
		if byRequest[method.Input().Name()] = r; !method.IsStreamingClient() {
			checkLimit(method.Input(), r)
		}
	}
	kinds := (&tampv1.Call{}).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range kinds.Len() {
		call, request := &tampv1.Call{}, kinds.Get(i).Message()
		call.ProtoReflect().Mutable(kinds.Get(i))
		checkLimit(request, ruleOfCall(call))
		if plain, exists := byRequest[request.Name()]; exists && plain != ruleOfCall(call) {
			t.Errorf("%s has one rule as a plain call, and another in a session", request.Name())
		}
	}
}
