package retention_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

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

func TestARealMembersRetentionFollowsAStoreThatIsOverTenMinutesSlow(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, Shards: 1, StoreArgs: []string{"--no-sync"}})
	must(err)
	defer func() { must(cluster.Close()) }()
	target, err := url.Parse(cluster.Settings.Store.Endpoint)
	must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(answer *http.Response) error {
		answer.Header.Set("Date", time.Now().Add(-605*time.Second).UTC().Format(http.TimeFormat))
		return nil
	}
	slow := httptest.NewServer(proxy)
	defer slow.Close()
	_, err = cluster.Client.Configure(ctx, &tampv1.Settings{Store: &tampv1.Store{Endpoint: slow.URL}})
	must(err)
	table, err := cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: "f"})
	must(err)

	// The first cutoff is as far back as the node allows, so a request that is delayed is refused, and made again.
	for table.GetRetention() == nil {
		first := &tampv1.Retention{Seconds: 10, Cutoff: time.Now().Unix() - 10 - 598}
		_, _ = cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "t", Id: table.Id, Revision: table.Revision, Retention: first})
		table, err = cluster.Client.GetTable(ctx, "t")
		must(err)
	}
	for first := table.Retention.Cutoff; table.Retention.Cutoff == first; time.Sleep(100 * time.Millisecond) {
		table, err = cluster.Client.GetTable(ctx, "t")
		must(err)
	}
}
