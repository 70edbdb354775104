package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/takeover"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const nodeStartup = 5 * time.Second

type initCmd struct {
	Nodes addresses `arg:"" name:"addr" help:"The address of each \"tamp server\", as the others and the clients reach it. They are named n1, n2 and so on."`

	StoreEndpoint string `placeholder:"URL" help:"The S3 server, such as http://127.0.0.1:7403 or https://s3.eu-west-1.amazonaws.com."`
	Bucket        string `default:"tamp" help:"The bucket, which must exist."`
	StoreRegion   string `placeholder:"NAME" help:"The bucket's region, if the endpoint does not show it."`
	Root          string `default:"tamp" help:"The folder in the bucket under which Tamp names objects. It cannot be changed."`
	MetadataOnly  bool   `commandLineOnly:"" help:"Have no store. Tamp then deletes no object."`
	Shards        uint32 `placeholder:"N" help:"Raft groups to spread the tables over. It cannot be changed. Default: 24 or a few more, or one for each of fewer than three nodes."`
	Replicas      uint32 `placeholder:"N" help:"Of each shard: 1, 3 or 5. Default: every node of 1, 3 or 5, and otherwise 3."`
	Once          bool   `help:"For a script that may run again: wait for the nodes, do nothing if they are a cluster, and refuse a root that is not empty."`
	encryptionFlags
	settingFlags
	restoreFlags
	accessFlags
	Timeout time.Duration `help:"How long to wait for the first leaders. Default 30s, or 1h for a restore."`
}

func (*initCmd) Help() string {
	return "Start every node first. Repeating an init is safe, and finishes one that was interrupted."
}

func (c *initCmd) Run(ctx context.Context, out *console) error {
	nodes, err := c.Nodes.clean()
	if err != nil {
		return err
	}
	settings := c.settings()
	settings.Root = c.Root
	switch {
	case c.MetadataOnly == (c.StoreEndpoint != ""):
		return usagef("say where the files are: give either --store-endpoint URL or --metadata-only")
	case c.Once && c.Restore != "":
		return usagef("--once needs an empty root, and --restore one that a cluster has used; give only one")
	case !c.MetadataOnly:
		settings.Store = &tampv1.Store{Endpoint: c.StoreEndpoint, Region: c.StoreRegion, Bucket: c.Bucket}
		if err := c.applyTo(settings.Store); err != nil {
			return err
		}
	}
	cl, err := c.dialNodes(nodes, nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	options, timeout := client.InitOptions{Shards: c.Shards, Replicas: c.Replicas, Settings: settings, EmptyRoot: c.Once}, 30*time.Second
	switch {
	case c.Restore != "":
		options.Restore, options.Takeover, timeout = c.Restore, c.request(), time.Hour
		options.KeepCredentials = c.OldCredentials != nil && *c.OldCredentials == "keep"
		options.Confirm, options.Waiting = func(plan *tampv1.RestorePlan) error { return c.confirm(out, plan) }, out.sayWaiting
		if options.RestoreAt, err = backup.ParseTime(c.At); err != nil && c.At != "" {
			return usageError{err}
		}
	case c.takeoverFlags == (takeoverFlags{AcceptDataLoss: true}) && c.At == "" && c.StoreLease != nil && *c.StoreLease == 0:
		options.Takeover = c.request()
	case c.takeoverFlags != (takeoverFlags{}) || c.At != "":
		return usagef("--at, --accept-data-loss, --moved-to, --old-store-gone, --allow-missing and --give-up-commits are for --restore")
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.Timeout, timeout))
	defer cancel()
	if c.Once {
		if node, err := awaitClusterOrAll(ctx, cl, nodes); err != nil {
			return err
		} else if node != nil {
			fmt.Fprintf(out.stdout, "Cluster %016x was already made, and keeps its own settings.\n", node.Genesis.GetClusterId())
			return nil
		}
	} else if err := awaitListeners(ctx, cl, nodes); err != nil {
		return err
	}
	genesis, err := explainingTheWait(ctx, out, cl, nodes[0], func() (*tampv1.Genesis, error) { return cl.Init(ctx, options) })
	if err != nil {
		return err
	}
	cluster := strings.Join(nodes, ",")
	if err := admin.WaitReady(ctx, cl, nodes...); err != nil {
		return fmt.Errorf("the cluster is made, but not ready: %w\nCheck that the nodes reach each other at these addresses, then see \"tamp status --cluster %s\"", err, cluster)
	}
	fmt.Fprintf(out.stdout, "Cluster %016x is ready: %s, %s.\nTo use it: export TAMP_CLUSTER=%s\n",
		genesis.ClusterId, words.Plural(len(nodes), "node"), words.Plural(int(genesis.Shards), "shard"), words.Printable(cluster))
	if c.Restore != "" {
		fmt.Fprintln(out.stdout, afterTakeover)
	}
	return nil
}

// awaitListeners lets a script start the nodes and init them without a pause.
func awaitListeners(ctx context.Context, cl *client.Client, nodes addresses) error {
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		_, errs := admin.StatusOfEach(ctx, cl, nodes)
		i := slices.IndexFunc(errs, notListening)
		if i < 0 {
			return nil
		}
		if time.Since(start) > nodeStartup {
			return fmt.Errorf(`nothing was changed, because init needs every member to be up: %s; start "tamp server" there`, trouble(errs[i]))
		}
	}
}

// awaitClusterOrAll returns the status of a node that serves, or nil once all the nodes answer and none does.
func awaitClusterOrAll(ctx context.Context, cl *client.Client, nodes addresses) (*tampv1.NodeStatus, error) {
	var silent error
	for {
		statuses, errs := admin.StatusOfEach(ctx, cl, nodes)
		if i := slices.IndexFunc(statuses, (*tampv1.NodeStatus).GetServing); i >= 0 {
			return statuses[i], nil
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("nothing was changed, because init needs every member to be up: %s", trouble(cmp.Or(silent, ctx.Err())))
		}
		if silent = cmp.Or(errs...); silent == nil {
			return nil, nil
		}
		time.Sleep(250 * time.Millisecond)
	}
}

type restoreFlags struct {
	Restore        string  `placeholder:"FROM" commandLineOnly:"" help:"Go on from a lost cluster: \"latest\" for the last state that the store has, or a backup's id. It gives the shards, and the settings that you leave out."`
	At             string  `placeholder:"TIME" commandLineOnly:"" help:"With --restore latest: go back to this time, within the delete delay of the last state, such as 2026-01-02T15:04:05Z."`
	OldCredentials *string `enum:"keep,revoke" placeholder:"keep|revoke" commandLineOnly:"" help:"Required if the lost cluster had credentials. With keep, those that were revoked stay so."`
	takeoverFlags
}

// confirm says what the restore would start from.
func (f restoreFlags) confirm(out *console, plan *tampv1.RestorePlan) error {
	fmt.Fprintf(out.stdout, "Found %s, with %s.\n", words.Printable(plan.RestoredFrom), words.Plural(int(plan.Tables), "table"))
	printTakeover(out, plan.Shards)
	switch {
	case !f.AcceptDataLoss:
		return takeover.ErrNoConsent
	case len(plan.Credentials) > 0 && f.OldCredentials == nil:
		return fmt.Errorf("these credentials were valid: %s\nTo keep them, add --old-credentials keep. To end them all, add --old-credentials revoke, and create new ones",
			strings.Join(plan.Credentials, ", "))
	}
	return nil
}
