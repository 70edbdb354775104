package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
)

// ErrNoTable means that a past state has no table of the name that was asked for.
var ErrNoTable = errors.New("has no table")

// LoadTable reads one table of a complete backup. That takes its whole shard into memory for a moment.
func (v *Vault) LoadTable(ctx context.Context, in Info, name string) (*catalog.Image, error) {
	c, err := v.load(ctx, in, rules.ShardOf(name, in.Shards), true)
	if err != nil {
		return nil, err
	}
	return imageIn(c, "backup "+in.ID.String(), name)
}

func imageIn(c *catalog.Catalog, what, name string) (*catalog.Image, error) {
	t := c.Table(name)
	if t == nil {
		return nil, fmt.Errorf("%s %w %q", what, ErrNoTable, name)
	}
	return t.Image(), nil
}
