package local

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Login names the files that let a client into a secured cluster. The zero value is for an open one.
type Login struct{ Credential, CA string }

// Load returns nil for an open cluster.
func (l Login) Load() (*client.Credential, error) {
	if l.Credential == "" {
		return nil, nil
	}
	return client.LoadCredential(l.Credential, l.CA)
}

// Dial returns a client that uses the login.
func (l Login) Dial(config client.Config) (_ *client.Client, err error) {
	if config.Credential, err = l.Load(); err != nil {
		return nil, err
	}
	return client.New(config)
}

// Args returns the login as arguments of tamp.
func (l Login) Args() []string {
	if l.Credential == "" {
		return nil
	}
	return []string{"--credential", l.Credential, "--ca", l.CA}
}

func (c *Cluster) secrets() access.Folder { return access.Folder(filepath.Join(c.Dir, "secrets")) }

// secure gives the coordinators their secrets, and returns the root login.
func (c *Cluster) secure() (Login, error) {
	if !c.config.TLS {
		return Login{}, nil
	}
	for _, node := range c.Nodes {
		node.args = append(node.args, "--secrets", c.secrets().Node())
	}
	return Login{c.secrets().Root(), c.secrets().CA()}, c.secrets().Generate(append([]string{"127.0.0.1", "localhost"}, c.config.Hosts...), nil)
}

// makeLogins keeps the credentials of an earlier start in the same folder.
func (c *Cluster) makeLogins(ctx context.Context) error {
	if !c.config.TLS {
		return nil
	}
	for role, login := range map[tampv1.Role]*Login{tampv1.Role_ROLE_ADMIN: &c.Admin, tampv1.Role_ROLE_WORKER: &c.Worker} {
		name := access.RoleName(role)
		*login = Login{filepath.Join(string(c.secrets()), name+".credential"), c.secrets().CA()}
		if err := secret.WritePrivate(login.Credential, []byte(secret.New()+"\n")); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		text, err := secret.Read(login.Credential)
		if err == nil {
			err = c.Client.CreateCredential(ctx, name, role, text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
