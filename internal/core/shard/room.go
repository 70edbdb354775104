package shard

import "time"

// A drop writes the names of its files before their pages leave the disk, which takes a snapshot. So on a tight disk a
// replica tidies no further while much that it has freed is still there, and cleans harder.

const (
	// With the first of these freed and still on the disk, a replica lets go of them. With the second, it stops tidying.
	reclaimFromBytes, maxUnreclaimedBytes = 8 << 20, 32 << 20
	// Images of tables keep files too, until the next sweep.
	tightSweepEvery = time.Second
)

// SetTightDisk gives the size of the replica's segment files while its disk is short of room, and otherwise 0.
func (s *Shard) SetTightDisk(fileBytes uint64) { s.paging.tightFileBytes = fileBytes }

func (s *Shard) paceTidying() {
	p, pause := &s.paging, false
	if p.cleansHarder = p.tightFileBytes > 0 && s.old == nil; p.cleansHarder {
		stored, live := s.catalog.Pager().Writer().Bytes()
		if p.tightFileBytes > stored+reclaimFromBytes {
			p.cleansHarder = false
			if s.replica.SaveSnapshotIfDropped(); s.now-p.sweptAt >= tightSweepEvery {
				s.catalog.ShedIdle()
			}
		}
		pause = p.tightFileBytes > stored+maxUnreclaimedBytes || s.cleaner.victim != 0 && stored-live > live/4+maxUnreclaimedBytes
	}
	s.catalog.PauseTidying(pause, pause && s.replica.Status().Leader == s.cfg.Replica.ID)
}
