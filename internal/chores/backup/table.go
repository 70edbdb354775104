package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/legacy"
)

const copyingPrefix = "copying-"

// ErrNoTable means that a backup has no table of the name that was asked for.
var ErrNoTable = errors.New("has no table")

// LoadTable reads one table of a complete backup. That takes its whole shard into memory for a moment.
func (v *Vault) LoadTable(ctx context.Context, in Info, name string) (*catalog.Image, error) {
	c, err := v.loadWith(ctx, in, rules.ShardOf(name, in.Shards), legacy.LoadPast)
	if err != nil {
		return nil, err
	}
	t := c.Table(name)
	if t == nil {
		return nil, fmt.Errorf("backup %s %w %q", in.ID, ErrNoTable, name)
	}
	return t.Image(), nil
}

// copyingName is a hash, since a table's name may be longer than an object's, and have slashes.
func copyingName(cluster uint64, table string) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%016x%s", cluster, table))
	return fmt.Sprintf("%s%x", copyingPrefix, hash[:8])
}

// ClaimForCopy keeps a backup, and so its files, while they are copied to a cluster's table.
func (v *Vault) ClaimForCopy(ctx context.Context, id ID, cluster uint64, table string) error {
	return v.claim(ctx, id, copyingName(cluster, table))
}

// EndCopy undoes ClaimForCopy. It is safe to repeat.
func (v *Vault) EndCopy(ctx context.Context, id ID, cluster uint64, table string) error {
	return v.delete(ctx, v.path(id, copyingName(cluster, table)))
}
