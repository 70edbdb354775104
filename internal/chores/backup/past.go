package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ErrNoTable means that a past state has no table of the name that was asked for.
var ErrNoTable = errors.New("has no table")

// A Past is one table as it was.
type Past struct {
	*table.Image
	// lastCounter is that of the last token which its shard had issued.
	lastCounter uint64
}

// LoadTable reads one table of a complete backup. That reads its whole shard from the store.
func (v *Vault) LoadTable(ctx context.Context, in Info, name string) (Past, error) {
	c, err := v.load(ctx, in, rules.ShardOf(name, in.Shards), true)
	if err != nil {
		return Past{}, err
	}
	return pastIn(c.Reader(), "backup "+in.ID.String(), name)
}

// LoadTableAt is LoadTable for any time that a chain still has. Nothing holds its files: see Reprieve.
// The store must reach the settled link, unless that is "".
func (v *Vault) LoadTableAt(ctx context.Context, id uint64, shards uint32, name string, at time.Time, settled string) (Past, error) {
	c, err := v.folder(id, rules.ShardOf(name, shards)).LoadAt(ctx, at.UnixMilli(), chain.Name(settled))
	if err != nil {
		return Past{}, err
	}
	return pastIn(c.Reader(), "the state of "+ShowTime(at), name)
}

func pastIn(c *catalog.Reader, what, name string) (Past, error) {
	t := c.Table(name)
	if t == nil {
		return Past{}, fmt.Errorf("%s %w %q", what, ErrNoTable, name)
	}
	return Past{t.Image(), c.LastCounter()}, nil
}

// PresentDeletions returns those of each table in the head of one shard of a backup's chain.
func (v *Vault) PresentDeletions(ctx context.Context, in Info, shard uint32) (map[catalog.TableID]*tampv1.DeletionList, error) {
	if in.Chain != 0 {
		if head, _, err := v.folder(in.Chain, shard).LoadHead(ctx); err != nil {
			return nil, err
		} else if head != nil {
			return head.Reader().AllDeletions(), nil
		}
	}
	return map[catalog.TableID]*tampv1.DeletionList{}, nil
}

// Reprieve returns the command that keeps those of its files which are not yet condemned. Once that is applied, catalog.CondemnedOf has the last word.
func (p Past) Reprieve() *wire.Command {
	return &wire.Command{Op: &wire.Command_Reprieve{Reprieve: &wire.Reprieve{Table: uint64(p.ID()), From: p.lastCounter}}}
}

// ParseTime reads the time of a past state. It must say its zone, since a node's and its user's may differ.
func ParseTime(text string) (time.Time, error) {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("%q is not a time with its zone, such as 2026-01-02T15:04:05Z or 2026-01-02T16:04:05.5+01:00", text)
	}
	return at.Truncate(time.Millisecond), nil
}

// ShowTime is the reverse of ParseTime.
func ShowTime(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }
