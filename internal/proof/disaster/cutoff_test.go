package disaster

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARestoreIsRefusedBesideAClusterThatIsCutOffFromTheStore(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.store.down.Store(true)
	restored, sameStore := r.spare(), r.store.alias()
	restored.wantFailure("another cluster is still running", restored.restore("latest", sameStore)...)
	r.takeDisks()
	restored.tamp(restored.restore("latest", sameStore)...)
	restored.wantRows("t", 1)
}

func TestAMemberThatCanListTheStoreButNotWriteToItGivesUpItsShard(t *testing.T) {
	env := []string{"AWS_ACCESS_KEY_ID=" + keys.AccessKey}
	r := start(t, local.Config{Nodes: 3, Shards: 1, Env: env})
	r.createTable("t")
	r.awaitShipped()
	overview, err := servertest.Dial(t, r.addresses[0]).Overview(r.ctx, &tampv1.OverviewRequest{})
	must(t, err)
	// The followers get another name for the same key, which no signature covers.
	env[0] = "AWS_ACCESS_KEY_ID=follower"
	var leaderIsDenied atomic.Bool
	r.store.watch(func(req *http.Request) bool {
		given := req.Header.Get("Authorization")
		req.Header.Set("Authorization", strings.Replace(given, "=follower/", "="+keys.AccessKey+"/", 1))
		return leaderIsDenied.Load() && req.Method == http.MethodPut && !strings.Contains(given, "=follower/")
	})
	for i, node := range r.Nodes {
		if uint64(i+1) != overview.GetShards()[0].GetLeader() {
			node.Kill()
			must(t, node.Start(r.ctx))
			r.awaitShipped()
		}
	}
	// Trimming takes the first claim sooner or later.
	r.store.remove(slices.DeleteFunc(r.store.paths("tamp/chain/"), func(path string) bool { return !strings.HasSuffix(path, "-00000000") })...)
	leaderIsDenied.Store(true)
	r.createTable("later")
	r.awaitShipped()
}

func TestARunningClientBeginsNoIngestUnderATokenFromBeforeAPowerCut(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, Settings: &tampv1.Settings{LeaseMs: uint64(patience.Milliseconds())}})
	writer := r.client()
	r.createTable("t")
	begin := func() *tampv1.Token {
		ingest, err := writer.BeginIngest(r.ctx, "t")
		must(t, err)
		defer ingest.Close()
		return ingest.GetToken()
	}
	r.await("a block", func() bool { return begin().GetTableId() != 0 })
	before := begin()
	r.boot(r.takeDisks())
	// By the end of this call, the client has a new session.
	_, err := writer.Commit(r.ctx, &tampv1.CommitRequest{Token: before})
	must(t, err)
	r.await("a new block", func() bool {
		after := begin()
		if after.GetCounter() < before.GetCounter()+rules.LeastSkip {
			t.Fatalf("token %d follows %d, across a power cut", after.GetCounter(), before.GetCounter())
		}
		return after.GetTableId() != 0
	})
}

func TestAnOverrideThatWasCutShortIsFinishedByItsRepeat(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.boot(r.takeDisks()[:1])
	r.store.watch(func(*http.Request) bool {
		log, _ := os.ReadFile(r.Nodes[1].LogPath) // It is then read again.
		return bytes.Contains(log, []byte("has overridden recovery"))
	})
	if err := r.override(); err == nil || !strings.Contains(err.Error(), "the override is done") {
		t.Fatalf("the override gave %v", err)
	}
	r.store.unblock()
	r.awaitPhase(tampv1.ChainPhase_CHAIN_PHASE_AWAITING_TAKEOVER)
	r.tamp("node", "override", r.Nodes[0].Address, "--accept-data-loss")
	r.wantRows("t", 1)
}

func TestARequestThatIsLostInSilenceDoesNotHoldUpTheLinks(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		t.Run(method, func(t *testing.T) {
			r := start(t, oneNode)
			r.awaitShipped()
			var struck, repeated, rewritten atomic.Bool
			givenUp := make(chan struct{})
			var lost atomic.Value
			r.store.watch(func(req *http.Request) bool {
				switch {
				case req.Method != method || !strings.Contains(req.URL.Path+req.URL.Query().Get("prefix"), "/0/") || method == http.MethodGet && !req.URL.Query().Has("prefix"):
				case !struck.Swap(true):
					lost.Store(req.URL.String())
					_, _ = io.Copy(io.Discard, req.Body) // Only then does its context follow the connection.
					<-req.Context().Done()
					lost.Store("")
					close(givenUp)
					return true
				case lost.Load() == req.URL.String():
					repeated.Store(true)
					rewritten.Store(method == http.MethodPut)
				}
				return false
			})
			if method == http.MethodPut {
				// A write in doubt is never repeated under its name. The leader must settle the same entries in a new turn.
				r.await("a write to be lost", func() bool { return lost.Load() != nil })
				before := r.settledLink()
				r.await("a later link to be settled", func() bool { return r.settledLink() > before })
				repeated.Store(lost.Load() != "")
			}
			if <-givenUp; !repeated.Load() {
				t.Error("the request was repeated only once it had timed out")
			}
			if rewritten.Load() {
				t.Error("a name was written again while its first write was in doubt")
			}
		})
	}
}

// settledLink returns the name of shard 0's latest.
func (o operator) settledLink() string {
	overview, err := o.client().Status(o.ctx)
	must(o.t, err)
	return overview.GetShards()[0].GetChain().GetSettledLink()
}
