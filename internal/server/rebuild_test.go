package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// aliasOf returns another address of a store, and a switch that cuts that off.
func aliasOf(t *testing.T, store *tampv1.Store) (alias *tampv1.Store, down *atomic.Bool) {
	target, err := url.Parse(store.Endpoint)
	check(t, err)
	alias, down = proto.CloneOf(store), &atomic.Bool{}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	alias.Endpoint = proxy.URL
	return alias, down
}

// An onlyMember has one table, and no peer to copy from.
type onlyMember struct {
	*servertest.Node
	t      *testing.T
	config server.Config
	client *client.Client
	files  int
	tables int
}

func startOnlyMember(t *testing.T, store *tampv1.Store) *onlyMember {
	return startWithMarkers(t, store, t.TempDir())
}

func startWithMarkers(t *testing.T, store *tampv1.Store, markers string) *onlyMember {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	m := &onlyMember{t: t, config: server.Config{Listen: servertest.HoldPort(t), Node: node.Config{DataDir: t.TempDir(), MarkerDir: markers, SnapshotFloor: 1 << 20}}}
	m.start()
	servertest.Init(t, []*servertest.Node{m.Node}, 1, 1, &tampv1.Settings{Store: store, ShipEveryMs: 200})
	m.client = connectTo(t, client.Config{}, m.Node)
	// These tests restart the member, and change its tables, while the store is down.
	_, err := m.client.ConfigureWith(t.Context(), &tampv1.Settings{StoreLeaseMs: new(uint64(0))}, client.MoveOptions{AcceptDataLoss: true})
	check(t, err)
	_, err = m.client.CreateTable(t.Context(), &tampv1.TableSpec{Name: "t", Format: "f"})
	check(t, err)
	m.awaitShipping()
	return m
}

func (m *onlyMember) start() {
	m.Node = servertest.Run(m.t, m.config)
	m.TampClient = servertest.Dial(m.t, m.Address)
}

func (m *onlyMember) awaitShipping() {
	m.Await(m.t, "a link", func(s *tampv1.NodeStatus) bool {
		return s.Shards[0].Chain.GetSettledLink() != "" && s.Shards[0].Chain.GetUnsettledMs() == 0 && s.Shards[0].Files == uint64(m.files)
	})
}

// untilSnapshot repeats a change until the log names a snapshot.
func (m *onlyMember) untilSnapshot(change func() error) {
	m.Await(m.t, "a snapshot", func(s *tampv1.NodeStatus) bool {
		check(m.t, change())
		return s.Shards[0].Snapshots > 0
	})
}

func (m *onlyMember) ingest() error {
	lease, err := m.client.BeginIngest(m.t.Context(), "t")
	if err != nil {
		return err
	}
	var runs []*tampv1.Run
	for window := range int64(300) {
		runs = append(runs, &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: fmt.Sprint(lease.GetPrefix(), window), Bytes: 1, Rows: 1, Blob: make([]byte, 1000)}}})
	}
	m.files += len(runs)
	_, err = lease.Commit(m.t.Context(), runs...)
	return err
}

func (m *onlyMember) create() error {
	m.tables++
	_, err := m.client.CreateTable(m.t.Context(), &tampv1.TableSpec{Name: fmt.Sprint("t", m.tables), Format: "f", FormatOptions: fmt.Sprintf("%60000d", 0)})
	return err
}

// overflowOutbox has the member save a snapshot in a life with so little memory that its outbox keeps nothing.
func (m *onlyMember) overflowOutbox() {
	restartWith := func(memory uint64) {
		m.Stop()
		m.config.Node.MemoryBytes = memory
		m.start()
	}
	restartWith(1 << 20)
	m.untilSnapshot(func() error {
		m.tables++
		_, err := m.client.AlterTable(m.t.Context(), &tampv1.AlterTableRequest{Table: "t", FormatOptions: fmt.Sprintf("%60000d", m.tables)})
		return err
	})
	restartWith(0)
}

// checkRebuilt cuts some of the stopped member's files short, and starts it.
func (m *onlyMember) checkRebuilt(pattern string) {
	paths, err := filepath.Glob(filepath.Join(m.config.Node.DataDir, "shard-0", pattern))
	if len(paths) == 0 {
		m.t.Fatal("there is no file to damage", err)
	}
	for _, path := range paths {
		check(m.t, os.Truncate(path, 10))
	}
	m.start()
	m.Await(m.t, "a whole listing", func(*tampv1.NodeStatus) bool {
		listing, err := m.client.List(m.t.Context(), &tampv1.ListFilesRequest{Table: "t"})
		return err == nil && len(listing.Runs) == m.files
	})
}

func TestAShardIsRebuiltWithTheCommitsThatTheStoreLacks(t *testing.T) {
	for _, damaged := range []string{"snapshot", "piece"} {
		t.Run(damaged, func(t *testing.T) {
			store, down := aliasOf(t, storetest.Start(t).Store)
			m := startOnlyMember(t, store)
			down.Store(true)
			m.untilSnapshot(m.ingest)
			m.Stop()
			down.Store(false)
			m.checkRebuilt("*." + damaged)
		})
	}
}

func lastingMarkers(t *testing.T) string {
	markers, err := os.MkdirTemp("/dev/shm", "tamp-test") //nolint:usetesting // It must be memory-backed.
	if err != nil {
		t.Skip("without sync markers, a restart waits for the store")
	}
	t.Cleanup(func() { check(t, os.RemoveAll(markers)) })
	return markers
}

func TestAShardIsRebuiltByItsTrailThoughItsChainWasTrimmed(t *testing.T) {
	store, down := aliasOf(t, storetest.Start(t).Store)
	m := startWithMarkers(t, store, lastingMarkers(t))
	bucket, err := s3store.Open(store)
	check(t, err)
	m.overflowOutbox() // That brings a later checkpoint.
	check(t, m.create())
	m.awaitShipping()
	objects, err := bucket.List(t.Context(), "tamp/chain/", "")
	check(t, err)
	var links, trimmed []string
	for _, object := range objects {
		if strings.HasSuffix(object.Path, ".checkpoint") {
			trimmed = links[:len(links)-1]
		} else if !strings.Contains(object.Path, ".") && !strings.HasSuffix(object.Path, "00000") {
			links = append(links, object.Path)
		}
	}
	if failed := bucket.Delete(t.Context(), trimmed); len(trimmed) == 0 || len(failed) > 0 {
		t.Fatal("nothing was trimmed of", objects, failed)
	}
	down.Store(true)
	m.overflowOutbox()
	m.untilSnapshot(m.ingest)
	m.Stop()
	down.Store(false)
	m.checkRebuilt("*.snapshot")
}

func TestAShardIsRebuiltAfterAnOutageThatOutlastsItsOutbox(t *testing.T) {
	for _, damaged := range []string{"snapshot", "piece"} {
		t.Run(damaged, func(t *testing.T) {
			store, down := aliasOf(t, storetest.Start(t).Store)
			m := startWithMarkers(t, store, lastingMarkers(t))
			down.Store(true)
			for range 2 {
				m.overflowOutbox()
				m.untilSnapshot(m.ingest)
			}
			m.Stop()
			down.Store(false)
			m.checkRebuilt("*." + damaged)
			m.Await(t, "the end of the earlier annexes", func(*tampv1.NodeStatus) bool {
				check(t, m.ingest())
				annexes, _ := filepath.Glob(filepath.Join(m.config.Node.DataDir, "shard-0", "*-*.annex"))
				return len(annexes) == 0
			})
		})
	}
}

func TestAShardIsRebuiltOnTheMemberThatItMovedToDuringAnOutage(t *testing.T) {
	store, down := aliasOf(t, storetest.Start(t).Store)
	m := startOnlyMember(t, store)
	down.Store(true)
	m.untilSnapshot(m.ingest)
	first := m.Node
	m.config.Listen, m.config.Node.DataDir, m.config.Node.Name = servertest.HoldPort(t), t.TempDir(), "n2"
	m.start()
	_, err := first.AddNodes(t.Context(), &tampv1.AddNodesRequest{Addresses: []string{m.Address}})
	check(t, err)
	first.Await(t, "its removal", func(*tampv1.NodeStatus) bool {
		_, err := first.RemoveNodes(t.Context(), &tampv1.RemoveNodesRequest{Names: []string{"n1"}})
		return err == nil
	})
	m.Await(t, "the lead", func(s *tampv1.NodeStatus) bool { return len(s.Shards) > 0 && s.Shards[0].Leader == 2 })
	first.Stop()
	m.Stop()
	down.Store(false)
	m.client = connectTo(t, client.Config{}, m.Node)
	m.checkRebuilt("*.snapshot")
}

func TestAShardIsRebuiltFromTheStoreThatItHasMovedTo(t *testing.T) {
	present := storetest.Start(t).Store
	former, retired := aliasOf(t, present)
	m := startOnlyMember(t, former)
	m.untilSnapshot(m.create)
	_, err := m.client.Configure(t.Context(), &tampv1.Settings{Store: present})
	check(t, err)
	check(t, m.create())
	m.awaitShipping()
	retired.Store(true)
	m.Stop()
	m.checkRebuilt("*.snapshot")
}

func TestARestoredShardIsRebuiltWithoutKnowingItsChain(t *testing.T) {
	store := storetest.Start(t).Store
	m := startOnlyMember(t, store)
	m.Stop()
	m.config.Node.DataDir = t.TempDir()
	m.start()
	m.client = connectTo(t, client.Config{}, m.Node)
	_, err := m.client.Init(t.Context(), client.InitOptions{Settings: &tampv1.Settings{Store: store}, Restore: "latest", Takeover: &tampv1.TakeoverRequest{AcceptDataLoss: true}})
	check(t, err)
	m.untilSnapshot(m.create)
	m.awaitShipping()
	m.Stop()
	check(t, os.RemoveAll(filepath.Join(m.config.Node.DataDir, "shard-0", "site")))
	m.checkRebuilt("*.snapshot")
}
