package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type upCmd struct {
	Data      string `default:"tamp-data" help:"The folder for data and logs. Starting again on it brings the same cluster back."`
	FirstPort uint16 `default:"${firstPort}" help:"The first coordinator's port. The other two, the store and the Iceberg catalog take the next four."`
	Workers   uint   `default:"2" help:"Worker processes."`
}

const upNodes = 3

func (c *upCmd) Run(ctx context.Context, out *console) (err error) {
	if err := requireStore(); err != nil {
		return err
	}
	if err := c.checkPorts(); err != nil {
		return err
	}
	outliveReader()
	keys, err := keepKeys(c.Data, int(c.FirstPort)+upNodes)
	if err != nil {
		return err
	}
	cluster, err := local.Start(ctx, local.Config{Dir: c.Data, Nodes: upNodes, FirstPort: int(c.FirstPort), Workers: int(c.Workers), Credentials: keys})
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
		return fmt.Errorf("%w\nA cluster keeps its ports: give the --first-port that %s was made with", err, c.Data)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	catalog, err := cluster.AddIceberg(ctx)
	if err != nil {
		return err
	}
	keysPath := filepath.Join(cluster.Dir, keysFile)
	if withdraw, err := shareKeys(cluster.Genesis, keysPath); err != nil {
		fmt.Fprintf(out.stderr, "tamp: other terminals will need \". %s\" before put and scan: %s\n", words.Printable(keysPath), words.Printable(err.Error()))
	} else {
		defer withdraw()
	}

	addresses := strings.Join(cluster.Addresses(), ",")
	g := newGrid(out.stdout)
	g.row("Coordinators", addresses)
	g.row("Dashboard", "http://"+cluster.Addresses()[0]+"/")
	g.row("Store", cluster.Settings.Store.Endpoint+" (keys in "+keysPath+")")
	g.row("Iceberg", "http://"+catalog.Address)
	g.row("Workers", c.Workers)
	g.row("Logs", filepath.Join(cluster.Dir, "logs"))
	if err := g.flush(); err != nil {
		return err
	}
	fmt.Fprint(out.stdout, "\nReady. Ctrl-C stops the cluster and keeps its data. In another terminal, try:\n\n")
	if addresses != defaultCluster {
		fmt.Fprintf(out.stdout, "  export TAMP_CLUSTER=%s\n", addresses)
	}
	fmt.Fprint(out.stdout, `  tamp table create events
  echo '{"key": "a", "value": "hello"}' | tamp put events
  tamp scan events
  tamp status

`)
	watchChildren(ctx, cluster, out)
	fmt.Fprintln(out.stdout, "Stopping.")
	return cluster.Stop()
}

// checkPorts gives a clearer message than a child's failure would, before anything is written.
func (c *upCmd) checkPorts() error {
	if c.FirstPort == 0 || int(c.FirstPort)+upNodes >= 65535 {
		return usagef("--first-port must be between 1 and %d", 65534-upNodes)
	}
	for i := range upNodes + 2 {
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(c.FirstPort)+i)))
		if err != nil {
			return fmt.Errorf("%w\nIf \"tamp up\" is already running, use that cluster. For a second one, give --first-port and --data", err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

// watchChildren reports each child that ends, until ctx does. It restarts none, so that people can try a failure.
func watchChildren(ctx context.Context, cluster *local.Cluster, out *console) {
	processes := cluster.Processes()
	ended := make(chan *local.Process, len(processes))
	for _, p := range processes {
		go func() {
			<-p.Done()
			ended <- p
		}()
	}
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-ended:
			fmt.Fprintf(out.stderr, "tamp: %s has ended, and the rest go on. Its log is %s.\n", p.Name, words.Printable(p.LogPath))
		}
	}
}

// keepKeys returns the store's keys from the data folder, and makes both the first time. The file also says where the
// store is, or some programs would take these keys to AWS.
func keepKeys(dir string, storePort int) (local.Credentials, error) {
	path := filepath.Join(dir, keysFile)
	keys, err := readKeys(path)
	if errors.Is(err, fs.ErrNotExist) {
		keys, err = local.NewCredentials(), os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return keys, err
	}
	pairs := append(keys.Env(), "AWS_REGION=us-east-1", "AWS_ENDPOINT_URL=http://127.0.0.1:"+strconv.Itoa(storePort))
	return keys, os.WriteFile(path, []byte("export "+strings.Join(pairs, "\nexport ")+"\n"), 0o600)
}
