package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	backupLoadTimeout = 10 * time.Minute
	// A loaded table is kept this long, for a client that gave up waiting and asks again.
	backupTableKept = 30 * time.Second
)

// listBackup needs no replica of the table's shard, since the backup is in the store.
func (s *Service) listBackup(req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	ctx := stream.Context()
	genesis, err := s.genesis()
	switch {
	case err != nil:
		return err
	case req.Follow || req.Since != "":
		return badRequest(errors.New("a backup never changes, so it cannot be followed"))
	case genesis.GetSettings().GetStore().GetEndpoint() == "":
		return badRequest(errors.New("the cluster is metadata only, so it has no backups"))
	}
	if err := rules.CheckTableName(req.Table); err != nil {
		return badRequest(err)
	}
	id, err := backup.ParseID(req.Backup)
	if err != nil && req.Backup != "latest" {
		return badRequest(err)
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return err
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return refusalOfBackup(ctx, err)
	}
	vault := backup.NewVault(store, settings)
	var in backup.Info
	if req.Backup == "latest" {
		in, err = vault.Latest(ctx, genesis)
	} else {
		in, err = vault.FindComplete(ctx, id)
	}
	if err != nil {
		return refusalOfBackup(ctx, err)
	}
	// Another cluster under the same root has credentials of its own, and this one's must not open its tables.
	if in.ID.Cluster != genesis.ClusterId && in.ID.String() != genesis.RestoredFrom {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "that backup is another cluster's")
	}
	image, err := s.backups.load(ctx, vault, in, req.Table)
	if err != nil {
		return refusalOfBackup(ctx, err)
	}
	if unfinished := image.Phase().Unfinished(); unfinished != "" && !req.Unfinished {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup was made part-way through the table's "+unfinished+"; use a later one")
	}
	return s.sendListing(&tampv1.Listing{Backup: in.ID.String(), Store: settings.GetStore()}, catalog.Update{Image: image}, req, stream)
}

func refusalOfBackup(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return statusOfFault(ctx.Err())
	case errors.Is(err, backup.ErrNoTable):
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, err.Error())
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
}

// A backupCache loads one table of one backup at a time, which bounds the memory that readers can make a node use.
type backupCache struct {
	mu      sync.Mutex
	current *backupLoad
}

type backupLoad struct {
	id    backup.ID
	table string
	// done is closed once the other two are set.
	done  chan struct{}
	image *catalog.Image
	err   error
}

func (l *backupLoad) finished() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

func (c *backupCache) load(ctx context.Context, vault *backup.Vault, in backup.Info, table string) (*catalog.Image, error) {
	for {
		c.mu.Lock()
		load := c.current
		if load == nil || load.finished() && (load.id != in.ID || load.table != table || load.err != nil) {
			load = &backupLoad{id: in.ID, table: table, done: make(chan struct{})}
			c.current = load
			go c.run(context.WithoutCancel(ctx), load, vault, in)
		}
		c.mu.Unlock()
		select {
		case <-load.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if load.id == in.ID && load.table == table {
			return load.image, load.err
		}
	}
}

func (c *backupCache) run(ctx context.Context, load *backupLoad, vault *backup.Vault, in backup.Info) {
	ctx, cancel := context.WithTimeout(ctx, backupLoadTimeout)
	defer cancel()
	load.image, load.err = vault.LoadTable(ctx, in, load.table)
	close(load.done)
	time.AfterFunc(backupTableKept, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.current == load {
			c.current = nil
		}
	})
}
