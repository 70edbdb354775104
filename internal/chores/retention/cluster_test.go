package retention_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// besideASlowStore starts a lone member whose store's clock is behind its own, and makes a table.
func besideASlowStore(ctx context.Context, t *testing.T, behind time.Duration) (*local.Cluster, *tampv1.Table) {
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, Shards: 1, StoreArgs: []string{"--no-sync"}})
	must(t, err)
	t.Cleanup(func() { must(t, cluster.Close()) })
	target, err := url.Parse(cluster.Settings.Store.Endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(answer *http.Response) error {
		answer.Header.Set("Date", time.Now().Add(-behind).UTC().Format(http.TimeFormat))
		return nil
	}
	slow := httptest.NewServer(proxy)
	t.Cleanup(slow.Close)
	_, err = cluster.Client.Configure(ctx, &tampv1.Settings{Store: &tampv1.Store{Endpoint: slow.URL}})
	must(t, err)
	table, err := cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: "f"})
	must(t, err)
	return cluster, table
}

func TestARealMembersRetentionFollowsAStoreThatIsOverTenMinutesSlow(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, table := besideASlowStore(ctx, t, 605*time.Second)
	var err error

	// The first cutoff is as far back as the node allows, so a request that is delayed is refused, and made again.
	for table.GetRetention() == nil {
		first := &tampv1.Retention{Seconds: 10, Cutoff: time.Now().Unix() - 10 - 598}
		_, _ = cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "t", Id: table.Id, Revision: table.Revision, Retention: first})
		table, err = cluster.Client.GetTable(ctx, "t")
		must(t, err)
	}
	for first := table.Retention.Cutoff; table.Retention.Cutoff == first; time.Sleep(100 * time.Millisecond) {
		table, err = cluster.Client.GetTable(ctx, "t")
		must(t, err)
	}
}

func TestACutoffThatOnlyTheCallersNodeAgreesWithIsRefused(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	const day = 24 * time.Hour
	cluster, table := besideASlowStore(ctx, t, 40*day)
	month := retention.At(&tampv1.Retention{Seconds: uint64(30 * day / time.Second)}, time.Now())
	_, err := cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "t", Id: table.Id, Revision: table.Revision, Retention: month})
	if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || !strings.Contains(err.Error(), "clock") {
		t.Errorf("a cutoff 10 days past the store's time got %v", err)
	}
}
