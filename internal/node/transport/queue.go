package transport

import (
	"slices"
	"sync"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A message that would pass this is dropped, unless little else waits.
	maxQueuedBytes = 64 << 20
	// Heartbeats may add this much to a full queue.
	overtakingBytes = 1 << 20
	// Counted for each message, so that small ones are bounded too.
	messageOverheadBytes = 128
	// A parcel holds this much, or one larger message.
	maxParcelBytes = 256 << 10
	// A larger message takes the bulk track.
	maxQuickBytes = 2 * pieceBytes
)

// A link's two tracks take turns on its connection, piece by piece. So a large message holds up only its own shard's.
const quick, bulk, tracks = 0, 1, 2

// A queue holds a link's parcels until their last pieces have left. It keeps the order of each shard's messages.
type queue struct {
	mu     sync.Mutex
	tracks [tracks][]*queuedParcel
	bytes  int
}

type queuedParcel struct {
	*wire.Parcel
	bytes  int
	shards uint64 // A bit for each that has a message here.
	taken  bool
}

// A slip describes a message to its queue.
type slip struct {
	bytes int
	// shards has the bit of the message's shard, if it has one.
	shards uint64
	// overtakes lets it join the first parcel of its track that is not yet on its way.
	overtakes bool
}

func holding(shards uint64) func(*queuedParcel) bool {
	return func(p *queuedParcel) bool { return p.shards&shards != 0 }
}

// add has put add one message to a parcel, unless there is no room.
func (q *queue) add(s slip, put func(*wire.Parcel)) (added bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	room := maxQueuedBytes - q.bytes
	if s.overtakes {
		room += overtakingBytes
	}
	if s.bytes > room && q.bytes > maxParcelBytes {
		return false
	}
	track := &q.tracks[quick]
	if s.bytes > maxQuickBytes || slices.ContainsFunc(q.tracks[bulk], holding(s.shards)) {
		track = &q.tracks[bulk]
	}
	place := len(*track) - 1
	if s.overtakes {
		place = slices.IndexFunc(*track, func(p *queuedParcel) bool { return !p.taken })
	}
	if place < 0 || (*track)[place].taken || !s.overtakes && (*track)[place].bytes+s.bytes > maxParcelBytes {
		*track, place = append(*track, &queuedParcel{Parcel: &wire.Parcel{}}), len(*track)
	}
	p := (*track)[place]
	put(p.Parcel)
	p.bytes, p.shards, q.bytes = p.bytes+s.bytes, p.shards|s.shards, q.bytes+s.bytes
	return true
}

// next drops the parcel that a track has sent, if any, and returns the one to send now, or nil.
func (q *queue) next(track int) *queuedParcel {
	q.mu.Lock()
	defer q.mu.Unlock()
	parcels := &q.tracks[track]
	if len(*parcels) > 0 && (*parcels)[0].taken {
		*parcels = slices.Delete(*parcels, 0, 1)
	}
	// Whatever its shards have on the quick track is earlier.
	if len(*parcels) == 0 || track == bulk && slices.ContainsFunc(q.tracks[quick], holding((*parcels)[0].shards)) {
		return nil
	}
	first := (*parcels)[0]
	first.taken, q.bytes = true, q.bytes-first.bytes
	return first
}

func (q *queue) discard() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tracks, q.bytes = [tracks][]*queuedParcel{}, 0
}
