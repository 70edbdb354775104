package shard

import "time"

// A drop writes the names of its files before their pages leave the disk, which takes a snapshot. So on a tight disk a
// replica tidies no further while much that it has freed is still there, and cleans harder.

const (
	// With the first of these freed and still on the disk, a replica lets go of them. With the second, it stops tidying.
	reclaimFromBytes, maxUnreclaimedBytes = 8 << 20, 32 << 20
	// Images of tables keep files too, until the next sweep.
	tightSweepEvery = time.Second
	// The last snapshot and the log since may hold what has been dropped, and refused writers make no log that would bring the next.
	tightSnapshotEvery = 10 * time.Second
	// A follower that pauses applies nothing for any table, so it does not wait longer for a slow copy or listing.
	longestFollowerPause = 5 * time.Second
)

// SetTightDisk gives the size of the replica's segment files while its disk is short of room, and otherwise 0.
func (s *Shard) SetTightDisk(fileBytes uint64) { s.paging.tightFileBytes = fileBytes }

func (s *Shard) paceTidying() {
	p, pause := &s.paging, false
	if p.cleansHarder = p.tightFileBytes > 0 && s.old == nil; p.cleansHarder {
		if s.now-p.tightSnapshotAt >= tightSnapshotEvery {
			p.tightSnapshotAt = s.now
			s.replica.SaveSnapshotSoon()
			s.replica.SaveSnapshotIfDropped()
		}
		stored, live := s.catalog.Reader().Pager().Writer().Bytes()
		stored, live = stored+s.catalog.Storage().SpilledBytes(), live+s.catalog.Storage().SpilledBytes()
		if p.tightFileBytes > stored+reclaimFromBytes {
			p.cleansHarder = false
			if s.replica.SaveSnapshotIfDropped(); s.now-p.sweptAt >= tightSweepEvery {
				s.catalog.Storage().ShedIdle()
			}
		}
		pause = p.tightFileBytes > stored+maxUnreclaimedBytes || s.cleaner.victim != 0 && stored-live > live/4+maxUnreclaimedBytes
	}
	if !pause {
		p.hadRoomAt = s.now
	}
	s.catalog.PauseTidying(pause, pause && (s.WaitedForRoom() > longestFollowerPause || s.replica.Status().Leader == s.cfg.Replica.ID))
}

// WaitedForRoom returns for how long tidying has waited for freed pieces to leave the disk.
func (s *Shard) WaitedForRoom() time.Duration { return s.now - s.paging.hadRoomAt }
