package logstore

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/legacy/pebblelog"
	"github.com/quarrystone/tamp/internal/wire"
)

// At level 0 each shard had a log of its own, which package pebblelog reads.
func (f *Folder) oldLogDir(shard uint32) string { return f.fs.PathJoin(f.shardDir(shard), logName) }

func (f *Folder) readOldLog(shard uint32) (replica.Boot, error) {
	boot, err := pebblelog.Read(f.fs, f.oldLogDir(shard))
	if errors.Is(err, pebblelog.ErrDamaged) {
		err = corrupt("%w", err)
	}
	return boot, err
}

// readOldMarker returns a replica's sync marker of level 0, or nil.
func (m *Markers) readOldMarker(identity *wire.Identity, shard uint32) (*wire.SyncMarker, error) {
	pairs, err := m.named(fmt.Sprintf("v1-%016x-%d-%d", identity.Genesis.GetClusterId(), identity.Id, shard)).readPairs(1)
	if pairs == nil {
		return nil, err
	}
	return &wire.SyncMarker{Boot: pairs[0][0], Syncs: pairs[0][1]}, nil
}
