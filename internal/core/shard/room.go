package shard

// A drop writes the names of its files before their pages leave the disk, which takes a snapshot. So on a tight disk a
// replica tidies no further while much that it has freed is still there, and cleans harder.

const maxUnreclaimedBytes = 32 << 20

// SetTightDisk gives the size of the replica's segment files while its disk is short of room, and otherwise 0.
func (s *Shard) SetTightDisk(fileBytes uint64) { s.paging.tightFileBytes = fileBytes }

func (s *Shard) paceTidying() {
	pause := false
	if files := s.paging.tightFileBytes; files > 0 && s.old == nil {
		stored, live := s.catalog.Pager().Writer().Bytes()
		if pause = files > stored+maxUnreclaimedBytes; pause {
			s.replica.SaveSnapshotIfDropped()
		}
		pause = pause || s.cleaner.victim != 0 && stored-live > live/4+maxUnreclaimedBytes
	}
	s.catalog.PauseTidying(pause, pause && s.replica.Status().Leader == s.cfg.Replica.ID)
}
