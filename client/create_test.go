package client_test

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARetriedCreateUndoesNoDrop(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	// Each call loses one answer. If that one made the table, another client then drops it.
	var lose func(error) bool
	lossy := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, req, reply, conn, options...)
		if method != tampv1.Tamp_CreateTable_FullMethodName || lose == nil || !lose(err) {
			return err
		}
		if lose = nil; err == nil {
			if _, err := n.DropTable(ctx, &tampv1.DropTableRequest{Table: "t", Id: reply.(*tampv1.Table).GetId()}); err != nil {
				t.Error(err)
			}
		}
		return status.Error(codes.Unavailable, "the answer is lost")
	}
	c, err := client.New(client.Config{Addresses: []string{n.Address}, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(lossy)}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	spec := &tampv1.TableSpec{Name: "t", Format: "f"}
	lose = func(err error) bool { return err == nil }
	if _, err := c.CreateTable(t.Context(), spec); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the create gives %v", err)
	}
	if table, err := c.GetTable(t.Context(), "t"); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		t.Fatalf("after its drop the table is %v; %v", table, err)
	}
	lose = func(error) bool { return true }
	if _, err := c.CreateTable(t.Context(), spec); err != nil {
		t.Errorf("a later create, whose first answer is lost, gives %v", err)
	}
}
