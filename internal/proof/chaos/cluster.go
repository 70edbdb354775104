package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/lab/links"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// disksFolder holds the nodes' and the store's data. It is kept only after a violation.
	disksFolder = "disks"
	// At 500 jobs/s this makes a snapshot every few seconds.
	snapshotBytesPerJobRate = 4 << 10
)

// A cluster is the one under test. If it runs elsewhere, it has no nodes and no store of its own.
type cluster struct {
	*local.Cluster
	// addresses reach the nodes past every cut, and doors are what clients dial.
	addresses, doors []string
	inspector        *client.Client
	// root is zero if the cluster is open.
	root local.Login
	// network has one more end than there are nodes: the clients'.
	network *links.Network
	tap     *tap
	// hosts is nil without --names. namedDoors are what workers and writers dial.
	hosts      *links.Hosts
	namedDoors []string

	mu sync.Mutex
	// snapshots has the last count of each replica, which starts again with its process.
	snapshots      map[[2]uint64]uint64
	totalSnapshots uint64
	// handovers has the last count of each process, by its member and the time that it started.
	handovers map[[2]uint64]uint64
}

// openCluster returns a cluster to close even if it fails.
func openCluster(ctx context.Context, cfg config, history *recorder) (c *cluster, err error) {
	c = &cluster{root: cfg.login, snapshots: map[[2]uint64]uint64{}, handovers: map[[2]uint64]uint64{}}
	if cfg.external() {
		err = c.attach(cfg)
	} else {
		err = c.start(ctx, cfg, history)
	}
	if err == nil {
		c.inspector, err = c.root.Dial(client.Config{Addresses: c.addresses, ReadsPacks: true})
	}
	return c, err
}

func (c *cluster) attach(cfg config) (err error) {
	keys := local.Credentials{AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	if !cfg.crowd && (keys.AccessKey == "" || keys.SecretKey == "") {
		return errors.New("there are no keys for the cluster's store; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	c.addresses = strings.Split(cfg.addresses, ",")
	c.doors, c.namedDoors = c.addresses, c.addresses
	c.Cluster, err = local.Bare(cfg.dir, keys)
	return err
}

func (c *cluster) start(ctx context.Context, cfg config, history *recorder) (err error) {
	disks := filepath.Join(cfg.dir, disksFolder)
	// The logs outlast the disks.
	if err := errors.Join(os.Mkdir(disks, 0o700), os.Mkdir(filepath.Join(cfg.dir, "logs"), 0o700), os.Symlink("../logs", filepath.Join(disks, "logs"))); err != nil {
		return err
	}
	var linkErr error
	var nameServerFile string
	if cfg.names {
		nameServerFile = filepath.Join(disks, "name-server")
	}
	// It is over twice as long as any fault of the store, and shorter than the default, which every override would wait out.
	storeLeaseMs := new(uint64(12_000))
	if cfg.lastRelease != "" { // That release may not know the setting.
		storeLeaseMs = nil
	}
	c.Cluster, err = local.Start(ctx, local.Config{
		Dir: disks, Nodes: cfg.nodes, Shards: uint32(cfg.shards), Replicas: uint32(cfg.replicas), TLS: cfg.tls, MetadataOnly: cfg.crowd,
		Hosts: []string{"*." + links.Domain},
		Settings: &tampv1.Settings{
			LeaseMs: uint64(cfg.lease.Milliseconds()), DeleteDelayMs: uint64(cfg.deleteDelay.Milliseconds()), ShipEveryMs: uint64(cfg.shipEvery.Milliseconds()),
			StoreLeaseMs: storeLeaseMs,
		},
		// No fault here drops the kernel's cache, so the store's syncs would only take time.
		StoreArgs: []string{"--no-sync"},
		Env:       []string{nameServerVariable + "=" + nameServerFile},
		NodeArgs: func(started *local.Cluster, node int) []string {
			if node == 0 {
				c.network, linkErr = links.Open(append(started.Addresses(), ""))
				if linkErr == nil && cfg.names {
					linkErr = c.startNames(nameServerFile)
				}
			}
			started.Nodes[node].Install(cfg.lastRelease)
			floor := int(cfg.rate) * snapshotBytesPerJobRate / cmp.Or(cfg.shards, cfg.nodes)
			args := append(started.Nodes[node].SyncDelayArgs(), "--test-snapshot-floor", fmt.Sprint(floor+1))
			if node > 0 { // These have to read their disks.
				args = append(args, "--catalog-memory", fmt.Sprint(node, "MiB"))
			}
			for to, peer := range started.Nodes {
				if to != node && linkErr == nil {
					args = append(args, "--peer-address", peer.Name+"="+c.route(node, to))
				}
			}
			return args
		},
	})
	if err = errors.Join(linkErr, err); err != nil {
		return err
	}
	c.addresses = c.Addresses()
	for node := range c.Nodes {
		c.doors = append(c.doors, c.network.Address(c.clients(), node))
		c.namedDoors = append(c.namedDoors, c.route(c.clients(), node))
	}
	if cfg.tls {
		c.root = local.Login{Credential: access.Folder(filepath.Dir(c.Admin.CA)).Root(), CA: c.Admin.CA}
	}
	if cfg.crowd {
		return nil
	}
	if c.tap, err = openTap(c.Store.Address, history); err != nil {
		return err
	}
	tapped := proto.CloneOf(c.Settings.GetStore())
	tapped.Endpoint = c.tap.endpoint
	if _, err := c.Client.Configure(ctx, &tampv1.Settings{Store: tapped}); err != nil {
		return err
	}
	return nil
}

// clients is the clients' end of the network.
func (c *cluster) clients() int { return len(c.Nodes) }

func (c *cluster) close() (err error) {
	if c.inspector != nil {
		err = c.inspector.Close()
	}
	if c.Cluster != nil {
		err = errors.Join(err, c.Close())
	}
	if c.network != nil {
		c.network.Close()
	}
	if c.tap != nil {
		err = errors.Join(err, c.tap.close())
	}
	return err
}

// whole returns every node's status, or an error unless all have recovered and reach every leader.
func (c *cluster) whole(ctx context.Context) ([]*tampv1.NodeStatus, error) {
	for _, node := range c.Nodes {
		if err := mustRun(node); err != nil {
			return nil, err
		}
	}
	statuses, errs := admin.StatusOfEach(ctx, c.inspector, c.addresses)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, status := range statuses {
		c.handovers[[2]uint64{status.GetId(), status.GetStartedUnixMs()}] = status.GetBalancer().GetHandovers()
		for _, shard := range status.GetShards() {
			replica, count := [2]uint64{status.GetId(), uint64(shard.GetShard())}, shard.GetSnapshots()
			c.totalSnapshots += count - min(c.snapshots[replica], count)
			c.snapshots[replica] = count
			if shard.GetState() == tampv1.ReplicaState_REPLICA_STATE_RECOVERING || shard.GetLeader() == 0 {
				errs[i] = fmt.Errorf("member %d is %v in shard %d, with no leader or no state: %s", status.GetId(), shard.GetState(), shard.GetShard(), shard.GetRecovery())
			} else if shard.GetChain().GetAwaitsLook() {
				errs[i] = fmt.Errorf("shard %d has yet to look at the store, after an outage of all its replicas", shard.GetShard())
			}
		}
		if errs[i] == nil && !status.GetReady() {
			errs[i] = fmt.Errorf("%s does not reach every leader", c.addresses[i])
		}
	}
	return statuses, errors.Join(errs...)
}

// awaitWhole is the demand that a cluster mends itself.
func (c *cluster) awaitWhole(ctx context.Context) (statuses []*tampv1.NodeStatus, err error) {
	err = await(ctx, patience, 20*time.Millisecond, 12, "no recovery", func(ctx context.Context) (err error) {
		statuses, err = c.whole(ctx)
		return err
	})
	return statuses, err
}

// mustRun fails if a process has ended without the lab's doing. No numbered promise says so.
func mustRun(p *local.Process) error {
	if p.Running() {
		return nil
	}
	return found(0, "process ended", "with no fault, %s", p.Ending())
}
