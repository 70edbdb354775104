package cli

import (
	"github.com/quarrystone/tamp/internal/server/access"
)

type secureCmd struct {
	Dir            string   `arg:"" help:"The folder to fill. Keep it safe, and off the coordinators."`
	Hosts          []string `commandLineOnly:"" placeholder:"HOST" help:"Every name and IP address by which clients reach the coordinators."`
	StoreHosts     []string `commandLineOnly:"" placeholder:"HOST" help:"The same for \"tamp store\", if you use it."`
	IcebergHosts   []string `commandLineOnly:"" placeholder:"HOST" help:"The same for \"tamp iceberg\"."`
	OwnCertificate bool     `commandLineOnly:"" help:"In place of --hosts: you will supply each coordinator's tls.crt and tls.key."`
}

func (*secureCmd) Help() string {
	return "Run it again to add a host or renew a certificate. It keeps the authority, the members' key and the root credential."
}

func (c *secureCmd) Run(out *console) error {
	if c.OwnCertificate == (len(c.Hosts) > 0) {
		return usagef("say how clients will recognise the coordinators: give either --hosts HOST,... or --own-certificate")
	}
	folder := access.Folder(c.Dir)
	if err := folder.Generate(c.Hosts, c.StoreHosts); err != nil {
		return err
	}
	if err := folder.IssueIceberg(c.IcebergHosts); err != nil {
		return err
	}
	g := newGrid(out.stdout)
	g.row(folder.Node(), "Copy to each coordinator, for \"tamp server --secrets\".")
	if c.OwnCertificate {
		g.row("", "Add your tls.crt and tls.key to each copy.")
	}
	if len(c.StoreHosts) > 0 {
		g.row(folder.Store(), "Copy to the store, for \"tamp store --secrets\".")
	}
	if len(c.IcebergHosts) > 0 {
		g.row(folder.Iceberg(), "Copy to each Iceberg catalog, for \"tamp iceberg --secrets\".")
	}
	if len(c.Hosts)+len(c.StoreHosts)+len(c.IcebergHosts) > 0 {
		g.row(folder.CA(), "Give to every client, for --ca. It is no secret.")
	}
	g.row(folder.Root(), "Your --credential for \"tamp init\", \"tamp credential create\" and outages.")
	return g.flush()
}
