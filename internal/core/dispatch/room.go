package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// The memory that a job needs depends on what is in its files, so only a worker can tell. One that has too little hands the
// job back with the figure, and it then waits for a worker that declares as much, or declares nothing. If the leader knows
// of none, it makes the job smaller. What cannot be made smaller is set apart until one comes.

const (
	// A job waits this long for an idle worker that the leader has yet to hear of. It holds up its cell's other jobs meanwhile.
	roomPatience = 500 * time.Millisecond
	// A worker may be busy for this long between two claims.
	roomMemory = 10 * time.Minute
)

// room is a format's part in that.
type room struct {
	needRoom *choosyJobs
	// The most memory that a worker has lately declared, and when.
	mostBytes uint64
	mostAt    time.Duration
}

// A roomWait is the time at which to ask again whether a job waits in vain.
type roomWait struct {
	*waitingJob
	format *format
	until  time.Duration
}

func (r *room) noteRoom(now time.Duration, memoryBytes uint64) {
	if memoryBytes >= r.mostBytes || now-r.mostAt >= roomMemory {
		r.mostBytes, r.mostAt = memoryBytes, now
	}
}

func (d *Dispatcher) waitForRoom(j *catalog.Job) {
	if j.Trouble.GetNeedsMemoryBytes() != 0 && !j.Trouble.GetQuarantined() {
		d.roomWaits = append(d.roomWaits, roomWait{d.newWaitingJob(j), d.formatOf(j.Table), d.now + roomPatience})
	}
}

// giveUpOnRoom narrows some of the jobs that no known worker has room for.
func (d *Dispatcher) giveUpOnRoom() {
	for n := 0; n < maxMisses && len(d.roomWaits) > 0 && d.roomWaits[0].until <= d.now; n++ {
		w := d.roomWaits[0]
		d.roomWaits[0], d.roomWaits = roomWait{}, d.roomWaits[1:]
		switch f := w.format; {
		case !d.stillWaits(f, w.waitingJob):
		case f.mostBytes >= w.needsMemory && d.now-f.mostAt < roomMemory:
			w.until = d.now + roomPatience
			d.roomWaits = append(d.roomWaits, w)
		default:
			largest := slices.MaxFunc(w.Inputs(), func(a, b catalog.Run) int { return cmp.Compare(a.Bytes, b.Bytes) })
			d.narrow(cmp.Or(d.smaller(w.Job), setFileApart(w.Job, &wire.Blame{Position: uint64(largest.Position)}, false)))
		}
	}
}
