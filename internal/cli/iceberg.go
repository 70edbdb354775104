package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/quarrystone/tamp/internal/chores/roster"
	"github.com/quarrystone/tamp/internal/heap"
	"github.com/quarrystone/tamp/internal/iceberg"
	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type icebergCmd struct {
	Listen       string    `default:"127.0.0.1:7404" help:"The address to serve on."`
	Cluster      addresses `short:"c" default:"${cluster}" placeholder:"ADDR" help:"The coordinators. The default is those of \"tamp up\"."`
	CA           string    `name:"ca" placeholder:"FILE" help:"For a secured cluster: the certificates to trust, such as the ca.crt of \"tamp secure\". Default: the system's."`
	Secrets      string    `placeholder:"DIR" help:"A folder with tls.crt and tls.key, such as \"iceberg\" of \"tamp secure\". It turns on TLS, and callers then need a credential."`
	Insecure     bool      `help:"Allow an address other than loopback without --secrets. Credentials then cross the network as they are."`
	CacheSize    byteSize  `default:"256MiB" placeholder:"SIZE" help:"The most memory for manifests. Others are read from the store."`
	AppendMemory byteSize  `default:"512MiB" placeholder:"SIZE" help:"The most memory for sorting the files that engines append. The rest goes to TMPDIR."`
	logFlags
}

func (*icebergCmd) Help() string {
	return "It serves the tables that were created or altered with --iceberg, and several may run. It needs keys that can read and write the store, " +
		"and no credential: each engine gives its own as the catalog's token."
}

func (c *icebergCmd) Run(ctx context.Context, out *console) (err error) {
	defer heap.Tune(heap.CoordinatorGrowthBytes)()
	// Sorts leave garbage as large as their pages, so a heap that could double would pass the manual's bound.
	defer heap.Cap(max(2*uint64(c.CacheSize+c.AppendMemory), 512<<20))()
	var stores roster.Connection
	defer stores.Close()
	config := iceberg.Config{
		Secured: c.Secrets != "" || c.CA != "", CacheBytes: int(c.CacheSize), AppendBytes: uint64(c.AppendMemory), Log: c.logger(out),
		OpenStore: func(location *tampv1.Store) (manifests.Store, error) { return stores.Open(location) },
	}
	if config.Addresses, err = c.Cluster.clean(); err != nil {
		return err
	}
	if config.TLS, err = secret.Trusting(c.CA); err != nil {
		return fmt.Errorf("cannot load the certificates to trust: %w", err)
	}
	web := server.Web{Listen: c.Listen, Insecure: c.Insecure, Timeout: iceberg.MaxRequestTime, Log: config.Log}
	if c.Secrets != "" {
		if web.TLS, err = secret.Serving(filepath.Join(c.Secrets, access.CertFile), filepath.Join(c.Secrets, access.KeyFile)); err != nil {
			return fmt.Errorf("cannot load the certificate in %s: %w", c.Secrets, err)
		}
	}
	catalog := iceberg.New(config)
	defer catalog.Close()
	return web.Serve(ctx, catalog)
}
