package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// accessFlags name files, so that no secret is on a command line or in the environment.
type accessFlags struct {
	Credential string `placeholder:"FILE" help:"A credential, for a secured cluster. It turns TLS on."`
	CA         string `name:"ca" placeholder:"FILE" help:"The certificates to trust, such as the ca.crt of \"tamp secure\". Default: the system's."`
}

// dialNodes is the one place where a command makes a client. The logger may be nil.
func (f accessFlags) dialNodes(nodes addresses, logger *slog.Logger) (cl *client.Client, err error) {
	config := client.Config{Addresses: nodes, Logger: logger, Capabilities: []string{parquet.TiedCells}}
	switch {
	case f.Credential != "":
		if config.Credential, err = client.LoadCredential(f.Credential, f.CA); err != nil {
			return nil, err
		}
	case f.CA != "":
		return nil, usagef("--ca is for a secured cluster, which also needs --credential FILE")
	}
	return client.New(config)
}

// accessHint gives the next step if a node was there but the connection or the credential was wrong.
// gRPC gives these causes only as text.
func accessHint(err error) string {
	switch text := err.Error(); {
	case client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED):
		return "Name a valid credential with --credential or TAMP_CREDENTIAL"
	case strings.Contains(text, "server preface"):
		return "If the cluster is secured, give --credential FILE and --ca FILE"
	case strings.Contains(text, "does not look like a TLS handshake"):
		return "That node is not secured: leave out --credential, or start it with --secrets"
	case strings.Contains(text, "x509:"):
		return `Give the cluster's ca.crt with --ca, and use an address that was given to "tamp secure"`
	case strings.Contains(text, "root credential"):
		return `Without a quorum, or before "tamp init", use --credential with the root credential`
	}
	return ""
}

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

type credentialCmd struct {
	List   credentialListCmd   `cmd:"" default:"withargs" help:"List the credentials. This is the default."`
	Create credentialCreateCmd `cmd:"" help:"Make a credential, and write it to a private file."`
	Revoke credentialRevokeCmd `cmd:"" help:"End a credential for good, with its open calls."`
	Resume credentialResumeCmd `cmd:"" help:"Let credentials work again that an override has suspended."`
}

type credentialCreateCmd struct {
	Name   string `arg:"" help:"A name that has not been used, such as etl-2027."`
	Role   string `required:"" commandLineOnly:"" enum:"reader,writer,worker,admin" help:"reader, writer, worker or admin."`
	Tables string `placeholder:"PREFIX" commandLineOnly:"" help:"Limit it to the tables whose names start with this, such as team-a/. A worker then gets only their jobs."`
	Out    string `required:"" xor:"file" commandLineOnly:"" placeholder:"FILE" help:"The file to make."`
	From   string `required:"" xor:"file" commandLineOnly:"" placeholder:"FILE" help:"In place of --out: a file that has \"tamp_\" and 64 random hex digits. Repeating this is safe."`
	connectFlags
}

func (c *credentialCreateCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		role := tampv1.Role(tampv1.Role_value["ROLE_"+strings.ToUpper(c.Role)])
		if c.From != "" {
			return c.register(ctx, out, conn, role)
		}
		// The file comes first, so that no credential exists whose secret is lost.
		text := client.NewSecret()
		if err := secret.WritePrivate(c.Out, []byte(text+"\n")); err != nil {
			return fmt.Errorf("no credential was made: %w", err)
		}
		err := conn.CreateLimitedCredential(ctx, c.Name, role, c.Tables, text)
		if errors.Is(err, client.ErrUnknown) {
			return fmt.Errorf("%w\n%s is kept, and works if \"tamp credential list\" comes to show %s", err, c.Out, c.Name)
		}
		if err != nil {
			return errors.Join(err, os.Remove(c.Out))
		}
		fmt.Fprintf(out.stdout, "Made the %s credential %s, in %s.\n", c.Role, c.Name, words.Printable(c.Out))
		if c.Credential == "" {
			fmt.Fprintln(out.stderr, "tamp: this cluster checks no credential until its nodes run with --secrets")
		}
		return nil
	})
}

func (c *credentialCreateCmd) register(ctx context.Context, out *console, conn *connection, role tampv1.Role) error {
	text, err := secret.Read(c.From)
	if err != nil {
		return fmt.Errorf("no credential was made: %w", err)
	}
	if err := conn.CreateLimitedCredential(ctx, c.Name, role, c.Tables, text); err != nil {
		return err
	}
	fmt.Fprintf(out.stdout, "%s is the %s credential %s.\n", words.Printable(c.From), c.Role, c.Name)
	return nil
}

type credentialRevokeCmd struct {
	Name string `arg:""`
	connectFlags
}

func (c *credentialRevokeCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		err := conn.RevokeCredential(ctx, c.Name)
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return fmt.Errorf("there is no credential %q; see \"tamp credential list\"", c.Name)
		}
		if err == nil {
			fmt.Fprintf(out.stdout, "Revoked %s. Its calls end within a second, or within 10 s on a node that is cut off.\n", c.Name)
		}
		return err
	})
}

type credentialResumeCmd struct {
	Names []string `arg:"" optional:""`
	All   bool     `commandLineOnly:"" help:"Every one that is not listed as revoked."`
	connectFlags
}

func (*credentialResumeCmd) Help() string {
	return "Revocations that the override lost come back from the store first. In a cluster without a store, repeat those that \"tamp credential list\" does not show."
}

func (c *credentialResumeCmd) Run(ctx context.Context, out *console) error {
	if c.All == (len(c.Names) > 0) {
		return usagef("name some credentials, or give --all")
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		chosen, err := conn.ListDecidedCredentials(ctx)
		if err != nil {
			return err
		}
		// One that shard 0 has not suspended is still sent, for the copies in shards that have.
		chosen = slices.DeleteFunc(chosen, func(listed *tampv1.Credential) bool {
			return listed.Revoked || !c.All && !slices.Contains(c.Names, listed.Name)
		})
		for _, name := range c.Names {
			if !slices.ContainsFunc(chosen, func(listed *tampv1.Credential) bool { return listed.Name == name }) {
				return fmt.Errorf("nothing was changed: %q is revoked or unknown; see \"tamp credential list\"", name)
			}
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(remote.ParallelAlters)
		var resumed atomic.Int64
		for _, listed := range chosen {
			group.Go(func() error {
				err := conn.ResumeCredential(ctx, listed)
				if err == nil {
					resumed.Add(1)
				} else if c.All && client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_EXISTS) {
					return nil // Its revocation has come back from the store since the listing.
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Resumed %s.\n", words.Plural(resumed.Load(), "credential"))
		return nil
	})
}

type credentialListCmd struct {
	connectFlags
	jsonFlag
}

func (c *credentialListCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		credentials, err := conn.ListCredentials(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			return printJSONLines(out.stdout, credentials)
		}
		g := newGrid(out.stdout, "NAME", "ROLE", "REVOKED", "SUSPENDED", "TABLES")
		for _, credential := range credentials {
			g.row(credential.Name, access.RoleName(credential.Role), yesNo(credential.Revoked), yesNo(credential.Suspended), credential.Tables+"*")
		}
		return g.flush()
	})
}
