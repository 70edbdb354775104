package logstore

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// Migrate brings a folder from below wire.BaseLevel to that level, or finishes doing so. Only level 0 needs more than a new member file.
// A shard whose old log is damaged is set aside, and its fault returned in damaged, unless it has no other replica.
//
// A crash may come at any point, since each step is atomic or can be repeated:
//
//  1. Read the old logs. A failure here leaves the folder as it was.
//  2. Raise the level in the member file. The old release refuses the folder from here on, so the old logs no longer change.
//  3. Write the new log under another name, with every entry, committed or not. Carry the sync markers over.
//  4. Rename it. From here on the old logs are never read.
//  5. Remove the old logs.
func (f *Folder) Migrate(identity *wire.Identity, markers *Markers) (damaged []error, err error) {
	hasOld, hasNew := false, false
	for shard := range identity.Genesis.GetShards() {
		exists, err := f.exists(f.oldLogDir(shard))
		if err != nil {
			return nil, err
		}
		hasOld = hasOld || exists
	}
	if identity.Level > 0 && identity.Level < wire.BaseLevel {
		if err := f.UpdateIdentity(identity); err != nil {
			return nil, err
		}
	}
	if identity.Level > 0 {
		if hasNew, err = f.exists(f.path(logName)); err != nil || !hasOld {
			return nil, err
		}
	}
	if !hasNew {
		if damaged, err = f.convert(identity, markers); err != nil {
			return nil, err
		}
	}
	// A process that was killed may have left the rename unsynced.
	if err := syncDir(f.fs, f.dir); err != nil {
		return nil, err
	}
	for shard := range identity.Genesis.GetShards() {
		if err := f.removeOldLog(shard); err != nil {
			return nil, err
		}
	}
	return damaged, nil
}

func (f *Folder) convert(identity *wire.Identity, markers *Markers) (damaged []error, err error) {
	var writes []Write
	var setAside []uint32
	for shard := range identity.Genesis.GetShards() {
		boot, err := f.readOldLog(shard)
		switch {
		case errors.Is(err, ErrCorrupt) && identity.Genesis.GetReplicas() > 1:
			damaged, setAside = append(damaged, fmt.Errorf("shard %d: %w", shard, err)), append(setAside, shard)
		case err != nil:
			return nil, err
		case boot.State != nil:
			writes = append(writes, Write{shard, &replica.Write{Entries: boot.Entries, State: boot.State}})
		}
	}
	// A folder of level 0 has a new log only if an old copy was restored over a migrated one. The old logs are the true ones then.
	if err := f.setAside(f.path(logName)); err != nil {
		return nil, err
	}
	if err := f.UpdateIdentity(identity); err != nil {
		return nil, err
	}
	for _, shard := range setAside {
		if _, err := f.SetAside(shard); err != nil {
			return nil, err
		}
	}
	partial := f.path(logName + partialSuffix)
	if err := f.writeLog(partial, identity.Genesis.GetShards(), writes); err != nil {
		return nil, err
	}
	if err := f.carryMarkersOver(identity, markers); err != nil {
		return nil, err
	}
	return damaged, rename(f.fs, partial, f.path(logName))
}

func (f *Folder) writeLog(dir string, shards uint32, writes []Write) error {
	if err := f.fs.RemoveAll(dir); err != nil {
		return err
	}
	if err := makeDir(f.fs, dir); err != nil {
		return err
	}
	log, _, err := openLog(f.fs, dir, LogConfig{Shards: shards})
	if err != nil {
		return err
	}
	for _, w := range writes {
		err = log.Write(w) // A failure is repeated by every later write.
	}
	return errors.Join(err, log.Close())
}

// carryMarkersOver leaves a new marker that is already there. If a later run wrote it, it shows that this folder is an old copy.
func (f *Folder) carryMarkersOver(identity *wire.Identity, markers *Markers) error {
	if markers == nil {
		return nil
	}
	marker := markers.Marker(identity, f)
	if writer, _, err := marker.read(identity.Genesis.GetShards()); writer != nil || err != nil {
		return err
	}
	syncs := make([]*wire.SyncMarker, identity.Genesis.GetShards())
	for shard := range identity.Genesis.GetShards() {
		var err error
		if syncs[shard], err = markers.readOldMarker(identity, shard); err != nil {
			return err
		}
	}
	return errors.Join(marker.set(&wire.LogWriter{}, syncs), marker.close())
}

// removeOldLog syncs, so that the old log cannot come back and be migrated again after the new one is set aside.
func (f *Folder) removeOldLog(shard uint32) error {
	if exists, err := f.exists(f.oldLogDir(shard)); !exists {
		return err
	}
	if err := f.fs.RemoveAll(f.oldLogDir(shard)); err != nil {
		return err
	}
	return syncDir(f.fs, f.shardDir(shard))
}
