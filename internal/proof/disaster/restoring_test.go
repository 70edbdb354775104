package disaster

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAClusterThatIsBeingRestoredNeverSaysThatItHasNoTables(t *testing.T) {
	r := start(t, oneNode)
	r.createTable("t")
	r.tamp("backup", "create")
	r.takeDisks()
	r.boot(nil)
	node := servertest.Dial(t, r.addresses[0])
	var empty atomic.Int32
	r.store.watch(func(*http.Request) bool {
		ctx, cancel := context.WithTimeout(r.ctx, 100*time.Millisecond)
		defer cancel()
		if stream, err := node.ListTables(ctx, &tampv1.ListTablesRequest{}); err == nil {
			if _, err := stream.Recv(); errors.Is(err, io.EOF) {
				empty.Add(1)
			}
		}
		return false
	})
	r.tamp(r.restore("latest", r.store)...)
	r.store.unblock()
	if n := empty.Load(); n > 0 {
		t.Errorf("%d listings had no table", n)
	}
}
