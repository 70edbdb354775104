package node

import (
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
)

// A member that has sent nothing for this long is not waited for.
const musterMemory = 3 * timing.DoorBeat

// A muster tells when every member's part of a beat has arrived. Under a steady load all the doors forward at the same
// moment, and all the leaders then append. A node that waits for the last of those messages, and no longer, makes one
// batch of them without sitting out a timer. It is only a hint: whoever waits for a muster also has a deadline.
type muster struct {
	mu      sync.Mutex
	heardAt map[uint64]time.Duration // By member.
}

func (m *muster) hear(member uint64, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heardAt == nil {
		m.heardAt = map[uint64]time.Duration{}
	}
	m.heardAt[member] = now
}

// isComplete reports whether all the members that were heard in the last few beats have been heard in the last half of one.
func (m *muster) isComplete(now time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, at := range m.heardAt {
		if age := now - at; age > timing.DoorBeat/2 && age < musterMemory {
			return false
		}
	}
	return true
}
