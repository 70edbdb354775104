package sim

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
)

// This file has what happens to whole stores: copies of a bucket, and rollbacks that are never mended.

// otherStore returns the one to which a cluster can move.
func (u *universe) otherStore(s *store) *store {
	if len(u.stores) == 1 {
		address := proto.CloneOf(s.address)
		address.Endpoint = "http://second.invalid"
		u.addStore(address)
	}
	if s == u.stores[0] {
		return u.stores[1]
	}
	return u.stores[0]
}

// A mirror copies a bucket to the other store, and then each new object.
type mirror struct {
	to *store
	// It misses one object in so many, unless that is 0.
	missOneIn   int
	missedPacks map[string]bool
	// It may bring the chain too, but no more once a history has written there, since that might be a rival's.
	withChain bool
}

func (s *store) startMirror(m *mirror) {
	s.logf("%v is copied to %v: %+v", s, m.to, *m)
	s.mirror = m
	for path := range s.excused {
		m.to.excused[path] = m.to.excused[path] || m.to.objects[path] == nil
	}
	maps.DeleteFunc(m.to.excused, func(_ string, excused bool) bool { return !excused })
	for _, path := range slices.Concat(s.paths(), slices.Sorted(maps.Keys(s.own))) {
		s.copyToMirror(path)
	}
}

func (s *store) copyToMirror(path string) {
	m := s.mirror
	if m == nil || m.misses(s, path) {
		return
	}
	if o := s.objects[path]; o != nil {
		m.to.objects[path], m.to.had[path] = o, true
	} else if shard, _, found := s.shardOfChainObject(path); found && m.withChain && !m.to.isInUse(shard) {
		m.to.own[path], m.to.mixed = s.own[path], m.to.mixed || s.forked && len(m.to.written) > 0
		m.to.reviewChain(shard)
	}
}

func (s *store) isInUse(shard uint32) bool {
	for l := range s.written {
		if l != nil && l.shard == shard {
			return true
		}
	}
	return false
}

// lacksFiles reports whether a store may lack a needed file through no fault of Tamp's.
func (s *store) lacksFiles() bool {
	for path := range s.uploaded {
		if s.objects[path] == nil && (s.excused[path] || !s.had[path]) {
			return true
		}
	}
	return false
}

// mayLack reports whether a file's absence breaks no promise: a rollback took it, or it never came and was given up.
func (s *store) mayLack(path string) bool {
	return s.lost[path] != nil || s.excused[path] || s.incomplete && !s.had[path]
}

// A storeSnapshot is a store as it once was. The zero one is an empty store.
type storeSnapshot struct {
	objects map[string]*object
	own     map[string][]byte
	written map[*link]bool
	promises
}

func (s *store) snapshot() storeSnapshot {
	return storeSnapshot{maps.Clone(s.objects), maps.Clone(s.own), maps.Clone(s.written), s.clone()}
}

func (u *universe) anyRolledBack() bool {
	return slices.ContainsFunc(u.stores, func(s *store) bool { return s.rolledBackAt != 0 })
}

// followsLostClaim reports whether a path is of a turn's first link, and a rollback has taken that turn's claim. The
// claim, the reading of the head and that link count as one request, which must not span a rollback.
func (s *store) followsLostClaim(path string) bool {
	turn, _, first := strings.Cut(path, "-00000001")
	_, claimed := s.own[turn+"-00000000"]
	return first && !claimed && s.rolledBackAt != 0 && s.links[turn+"-00000000"] != nil && s.links[turn+"-00000000"].putAt <= s.rolledBackAt
}

// rollBack takes back the objects and the promises since a snapshot, for good.
func (s *store) rollBack(to storeSnapshot) {
	s.logf("%v is rolled back", s)
	for _, w := range s.worlds {
		w.judge()
	}
	excused, tags, written := s.excused, s.tags, s.written
	s.objects, s.own, s.written, s.promises = maps.Clone(to.objects), maps.Clone(to.own), maps.Clone(to.written), to.clone()
	maps.Copy(s.excused, excused)
	for path := range s.uploaded {
		if s.objects[path] == nil {
			s.excused[path] = true
		}
	}
	// The other shards may have heard of the end of a backup that comes back with shard 0's chain.
	for id, tag := range s.tags {
		if _, lasted := tags[id]; !lasted {
			s.lapsed[id] = true
			delete(s.tags, id)
			for path := range tag.files {
				s.excused[path] = true
			}
		}
	}
	s.rolledBackAt, s.forked = s.now, true
	for shard := range s.worlds[0].plan.genesis.GetShards() {
		head, had := s.heads[shard], s.rowsOfHead(shard)
		s.reviewChain(shard)
		has := s.rowsOfHead(shard)
		for value := range had {
			s.takenBack[value] = s.takenBack[value] || written[head] && has[value] == 0
		}
	}
	s.noteSealsTakenBack(written)
	s.noteLinksTakenBack(written)
}

// isCopyOfAnUnsealedStore reports whether some shard has never settled a link here, and is still at home in the other store.
// Nothing tells a restore from such a copy from a rehearsal, so the two may go separate ways.
func (s *store) isCopyOfAnUnsealedStore() bool {
	if len(s.stores) == 1 {
		return false
	}
	other := s.otherStore(s)
	for shard := range other.settled {
		if s.settled[shard] == nil && !other.heads[shard].sealed {
			return true
		}
	}
	return false
}
