package cli

import (
	"context"
	"log/slog"

	"github.com/quarrystone/tamp/internal/heap"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/procs"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/access"
)

type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`
}

func (f logFlags) logger(out *console) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(out.stderr, options))
	}
	return slog.New(slog.NewTextHandler(out.stderr, options))
}

type serverCmd struct {
	Data          string            `required:"" placeholder:"DIR" help:"The folder for the log and snapshots. It is made if it is missing."`
	Listen        string            `default:"${listen}" help:"The address for clients, peers and HTTP."`
	Secrets       string            `placeholder:"DIR" help:"The folder \"node\" of \"tamp secure\". It turns on TLS and credentials."`
	Insecure      bool              `help:"Allow an address other than loopback without --secrets, where anyone who can connect is an admin."`
	Name          string            `help:"This member's name, such as n2. Needed with --join. A node that is added takes it."`
	Zone          string            `help:"The machines that may fail together with this one, such as a rack. A shard's replicas are kept in separate zones."`
	Join          []string          `placeholder:"ADDR" help:"Other members. If the data folder is empty, recover this member from them. If all have moved, meet them there."`
	Advertise     string            `placeholder:"ADDR" help:"This member's new address, if it is no longer the one given at init. The others learn it at once."`
	PeerAddress   map[string]string `placeholder:"NAME=ADDR" mapsep:"," help:"Reach a member at this address, such as a proxy, in place of its own."`
	MarkerDir     string            `placeholder:"DIR" help:"A folder in memory for the sync marker, which makes restarts quick. Default /dev/shm."`
	TrustDisk     bool              `help:"After a reboot, go on with any majority, and do not wait for members that stay down. If the data folder is ever rolled back or copied, acknowledged changes may then be lost."`
	CatalogMemory byteSize          `placeholder:"SIZE" help:"How much of the catalog to keep in memory, such as 2GiB. The rest is read from the data folder. Default a fifth of the memory."`
	logFlags
	traceFlags

	TestSyncDelayFile string `hidden:"" commandLineOnly:"" help:"A file that holds a duration to add to every sync."`
	TestSnapshotFloor uint64 `hidden:"" commandLineOnly:"" help:"The fewest bytes of log between two snapshots."`
}

func (c *serverCmd) Run(ctx context.Context, out *console) (err error) {
	var secrets *access.Secrets
	if c.Secrets != "" {
		if secrets, err = access.LoadSecrets(c.Secrets); err != nil {
			return err
		}
	}
	heap.UseHugePages()
	defer heap.Tune(heap.CoordinatorGrowthBytes)()
	defer heap.Cap(heap.Usable() / 16 * 15)() // The rest is for what Go does not count, such as the program itself.
	defer procs.FitCoordinator()()
	config := server.Config{
		Listen:   c.Listen,
		Secrets:  secrets,
		Insecure: c.Insecure,
		Node: node.Config{
			DataDir:            c.Data,
			Name:               c.Name,
			Zone:               c.Zone,
			Join:               c.Join,
			Advertise:          c.Advertise,
			PeerAddresses:      c.PeerAddress,
			MarkerDir:          c.MarkerDir,
			TrustDisk:          c.TrustDisk,
			CatalogMemoryBytes: uint64(c.CatalogMemory),
			SyncDelayFile:      c.TestSyncDelayFile,
			SnapshotFloor:      c.TestSnapshotFloor,
			Logger:             c.logger(out),
			Build:              version(),
		},
	}
	if c.TraceEndpoint != "" {
		tracer, err := c.startTracer(ctx, "tamp-server", c.Name, config.Node.Logger)
		if err != nil {
			return err
		}
		defer tracer.Close()
		config.Collected = tracer.Collected
	}
	return server.Run(ctx, config)
}

type storeCmd struct {
	Data   string `required:"" placeholder:"DIR" help:"The folder for the objects. Its file system must have extended attributes."`
	Listen string `default:"127.0.0.1:7403" help:"The address to serve on."`
	Bucket string `default:"tamp" help:"A bucket to make if it is missing."`
	NoSync bool   `help:"Acknowledge writes before they are on disk. A power cut can then lose committed files."`
	// PlainFiles lets other programs read and copy every object in the folder. It is off because the whole job on small files
	// then takes about twice as long. See journal/small-objects-in-segments.md.
	PlainFiles bool   `help:"Keep every object as a file, where small ones are otherwise in a database. Small writes are then several times slower."`
	Secrets    string `placeholder:"DIR" help:"A folder with tls.crt and tls.key, such as \"store\" of \"tamp secure\". It turns TLS on."`
	Insecure   bool   `help:"Allow an address other than loopback without --secrets. Requests are signed, but not encrypted."`
	logFlags
}

func (*storeCmd) Help() string {
	return "It accepts the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."
}
