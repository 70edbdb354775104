package api_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// notReadsOfTables are the calls that need not be refused like a listing. Any other must be in readsOf.
var notReadsOfTables = slices.Concat(
	// These are commands, which the shard's leader judges by its phase and its lease.
	strings.Fields(`Session BeginIngest Poll Renew Commit ClaimKey Release Batch CreateTable AlterTable DeleteRows CancelDeletion
		DropTable TrustOffsets CancelJob ReleaseUnneeded SubmitJob CreateBackup KeepBackup DeleteBackup`),
	// These read nothing of the cluster.
	strings.Fields(`CheckOutputs PruneFiles`),
	// An operator needs these to see what has happened, and to recover.
	strings.Fields(`Status Overview ListAddresses CreateCredential RevokeCredential ListCredentials Init Configure FinishUpgrade
		Override Takeover CheckRestore CheckClone Salvage CountEarlierUploads CheckStore AddNodes RemoveNodes`),
)

// readsOf has a request for each way of reading table "t", by its call.
func readsOf(id uint64) map[string][]proto.Message {
	run := &tampv1.Run{Files: []*tampv1.File{{Path: "old/a", Bytes: 1, Rows: 1}}}
	return map[string][]proto.Message{
		"Pin":          {&tampv1.PinRequest{Table: "t"}},
		"BeginEdition": {&tampv1.BeginEditionRequest{Table: "t"}},
		"ListFiles": {
			&tampv1.ListFilesRequest{Table: "t"}, &tampv1.ListFilesRequest{Table: "t", Follow: true},
			&tampv1.ListFilesRequest{Table: "t", Backup: "latest"}, &tampv1.ListFilesRequest{Table: "t", At: "2020-01-01T00:00:00Z"},
		},
		"ListMany":        {&tampv1.ListFilesRequest{Table: "t"}},
		"FollowTables":    {&tampv1.FollowTablesRequest{Once: true}},
		"GetTable":        {&tampv1.GetTableRequest{Table: "t"}, &tampv1.GetTableRequest{Table: "absent"}},
		"ListOffsets":     {&tampv1.ListOffsetsRequest{Producer: "log"}},
		"GetSchema":       {&tampv1.GetSchemaRequest{Table: "t"}},
		"DeclareSchema":   {&tampv1.DeclareSchemaRequest{Table: "t", Id: id, DryRun: true, Drop: []string{"c"}}},
		"ListDeletions":   {&tampv1.ListDeletionsRequest{Table: "t"}, &tampv1.ListDeletionsRequest{Table: "t", Id: id}, &tampv1.ListDeletionsRequest{Copies: true}},
		"ListTables":      {&tampv1.ListTablesRequest{}, &tampv1.ListTablesRequest{Search: "t"}},
		"ListJobs":        {&tampv1.ListJobsRequest{}, &tampv1.ListJobsRequest{Table: "t"}},
		"FindUnknown":     {&tampv1.FindUnknownRequest{TableId: id, Paths: []string{"a"}}},
		"TraceFile":       {&tampv1.TraceFileRequest{Table: "t", Path: "a"}},
		"FindObject":      {&tampv1.FindObjectRequest{Table: "t", Path: "a"}},
		"Import":          {&tampv1.ImportRequest{Table: "t", Id: id, DryRun: true, Runs: []*tampv1.Run{run}}},
		"ListUnneeded":    {&tampv1.ListUnneededRequest{}},
		"ListHeldBackups": {&tampv1.ListHeldBackupsRequest{}},
	}
}

// startWithoutChores runs a node whose phase only the test changes.
func startWithoutChores(t *testing.T) (*api.Service, *grpc.ClientConn) {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	silent := slog.New(slog.DiscardHandler)
	n := must(node.Open(node.Config{DataDir: t.TempDir(), MarkerDir: t.TempDir(), Logger: silent}))(t)
	service, server := api.New(n, func() api.Certificate { return api.Certificate{} }, silent), grpc.NewServer(node.ServerOptions()...)
	service.Register(server)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() {
		_ = conn.Close()
		server.Stop()
		service.CloseStore()
		_ = n.Close()
	})
	store := storetest.Start(t).Store
	only := &servertest.Node{TampClient: tampv1.NewTampClient(conn), Address: listener.Addr().String()}
	servertest.InitAtLevel(t, []*servertest.Node{only}, wire.ReleaseLevel, 1, 1, &tampv1.Settings{Store: store})
	off := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreLeaseMs: new(uint64(0))}, AcceptDataLoss: true}
	must(service.Log(t.Context(), 0, &wire.Command{Op: &wire.Command_Configure{Configure: off}}))(t)
	return service, conn
}

// firstFault makes a call of any kind, and returns the error that comes in place of its first answer.
func firstFault(t *testing.T, conn *grpc.ClientConn, method protoreflect.MethodDescriptor, request proto.Message) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/tamp.v1.Tamp/"+string(method.Name())))(t)
	_ = stream.SendMsg(request) // A failed send shows its cause in the receive.
	answer := must(protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName()))(t).New().Interface()
	for {
		if err := stream.RecvMsg(answer); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || proto.Size(answer) > 0 { // An empty message is only a sign of life.
			return err
		}
	}
}

func TestEveryReadIsRefusedWhileAnotherClusterMayHaveTheStore(t *testing.T) {
	phases := map[string]struct {
		step   *wire.ChainStep
		reason string
	}{
		"lost":                {&wire.ChainStep{Step: &wire.ChainStep_Lost{Lost: &tampv1.Rival{Link: "z"}}}, "has lost its store"},
		"halted":              {&wire.ChainStep{Step: &wire.ChainStep_Sibling{Sibling: &wire.Sibling{Shard: 1, Lost: true}}}, "has lost its store"},
		"awaiting a takeover": {&wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}}, "a recovery has begun"},
		"open, with no lease": {&wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: chainstate.Open}}, "the store lease has ended"},
		"a copy, with none":   {&wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: chainstate.Copy}}, "the store lease has ended"},
		"sealed, with none":   {&wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: chainstate.Sealed}}, "the store lease has ended"},
		"arriving, with none": {&wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: chainstate.Arriving}}, "the store lease has ended"},
	}
	for name, phase := range phases {
		t.Run(name, func(t *testing.T) {
			service, conn := startWithoutChores(t)
			c := tampv1.NewTampClient(conn)
			create(t, c, "t")
			reads := readsOf(must(c.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t"}))(t).GetTable().GetId())
			leased := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreLeaseMs: new(uint64(30_000))}}
			must(service.Log(t.Context(), 0, &wire.Command{Op: &wire.Command_Configure{Configure: leased}}))(t)
			phase.step.Tenure = must(chores.AskChain(t.Context(), service, 0))(t).GetTenure()
			must(chores.LogChain(t.Context(), service, 0, phase.step))(t)

			methods, faults := tampv1.File_proto_tamp_v1_tamp_proto.Services().Get(0).Methods(), map[proto.Message]chan error{}
			for i := range methods.Len() {
				method := methods.Get(i)
				if (reads[string(method.Name())] != nil) == slices.Contains(notReadsOfTables, string(method.Name())) {
					t.Errorf("%s must be either in readsOf or in notReadsOfTables", method.Name())
				}
				for _, request := range reads[string(method.Name())] {
					fault := make(chan error, 1)
					faults[request] = fault
					go func() { fault <- firstFault(t, conn, method, request) }()
				}
			}
			for request, fault := range faults {
				if err := <-fault; !strings.Contains(status.Convert(err).Message(), phase.reason) {
					t.Errorf("%T{%v} got %v", request, request, err)
				}
			}
		})
	}
}
