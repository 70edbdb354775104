package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/port"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	bucket       = "tamp"
	startTimeout = 2 * time.Minute
)

// Start returns once every coordinator is ready and the workers are launched. The context covers only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if IsChild() {
		return nil, errors.New("a child of a local cluster tried to start one: main or TestMain must call cli.Main if local.IsChild")
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	c := &Cluster{config: config, Credentials: cmp.Or(config.Credentials, NewCredentials()), Settings: &tampv1.Settings{}}
	if config.Settings != nil {
		c.Settings = proto.CloneOf(config.Settings)
	}
	err := c.layOut()
	if err == nil {
		err = c.start(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// layOut picks the folders, ports and arguments of the coordinators and the store.
func (c *Cluster) layOut() (err error) {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	c.executable = cmp.Or(c.config.Executable, self)
	dir := c.config.Dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "tamp-"); err != nil {
			return err
		}
	}
	if c.Dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o700); err != nil {
		return err
	}
	// First of all, because Close would remove the sync markers of another cluster in this folder.
	lock, err := os.Open(c.Dir)
	if err != nil {
		return err
	}
	c.held = append(c.held, lock)
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("cannot lock %s (%w): stop the cluster that is running in it, or choose another folder", c.Dir, err)
	}
	for i := range cmp.Or(c.config.Nodes, 3) {
		name := "n" + strconv.Itoa(i+1)
		node, err := c.addListener(name, i, []string{"server", "--name", name, "--marker-dir", c.MarkerDir(i)})
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, node)
	}
	for i, node := range c.Nodes {
		// With --join, a node whose data folder was wiped comes back by itself.
		node.args = append(node.args, "--join", strings.Join(c.Addresses(), ","))
		if c.config.NodeArgs != nil {
			node.args = append(node.args, c.config.NodeArgs(c, i)...)
		}
	}
	if c.config.MetadataOnly {
		return nil
	}
	if c.Store, err = c.addListener("store", len(c.Nodes), append([]string{"store", "--bucket", bucket}, c.config.StoreArgs...)); err != nil {
		return err
	}
	c.Settings.Store = &tampv1.Store{Endpoint: "http://" + c.Store.Address, Region: "us-east-1", Bucket: bucket}
	return nil
}

func (c *Cluster) holdPort(index int) (address string, _ error) {
	number := 0
	if c.config.FirstPort != 0 {
		number = c.config.FirstPort + index
	}
	address, socket, err := port.Hold(number)
	if socket != nil {
		c.held = append(c.held, socket)
	}
	return address, err
}

func (c *Cluster) addListener(name string, index int, args []string) (*Process, error) {
	address, err := c.holdPort(index)
	if err != nil {
		return nil, err
	}
	dataDir := filepath.Join(c.Dir, name)
	p := c.add(name, append(args, "--data", dataDir, "--listen", address))
	p.Address, p.DataDir = address, dataDir
	return p, nil
}

func (c *Cluster) add(name string, args []string) *Process {
	p := &Process{Name: name, LogPath: filepath.Join(c.Dir, "logs", name+".log"), cluster: c, args: args}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.processes = append(c.processes, p)
	return p
}

func (c *Cluster) start(ctx context.Context) error {
	for i := range c.Nodes {
		// A node that finds no marker folder goes without a marker, and says so.
		_ = os.Mkdir(c.MarkerDir(i), 0o700)
	}
	root, err := c.secure()
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, p := range c.Processes() {
		group.Go(func() error { return p.Start(groupCtx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if c.Client, err = root.Dial(client.Config{Addresses: c.Addresses()}); err != nil {
		return err
	}
	options := client.InitOptions{Shards: c.config.Shards, Replicas: c.config.Replicas, Settings: c.Settings}
	if options.Restore = c.config.Restore; options.Restore != "" {
		options.Takeover = &tampv1.TakeoverRequest{AcceptDataLoss: true}
	}
	if c.config.Init != nil {
		err = c.config.Init(ctx, c)
	} else {
		c.Genesis, err = c.Client.Init(ctx, options)
	}
	if err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if err := c.makeLogins(ctx); err != nil {
		return err
	}
	return c.AddWorkers(c.config.Workers)
}
