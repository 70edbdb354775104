package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The memory that a job needs depends on what is in its files, so only a worker can tell. One that has too little hands the
// job back with the figure, and it then waits for a worker that declares as much, or declares nothing. If none shows signs
// of life, the leader makes the job smaller. What cannot be made smaller waits longer, and is then set apart until one comes.

const (
	// A job waits this long for an idle worker that the leader has yet to hear of. It holds up its cell's other jobs meanwhile.
	roomPatience = 500 * time.Millisecond
	// A worker may be busy for this long between two claims.
	roomMemory = 10 * time.Minute
)

// room is a format's part in that.
type room struct {
	needRoom *choosyJobs
	// The latest claim of each worker that declares its memory.
	claims map[string]roomClaim
	// The most memory among those that were alive at that time, and among all.
	liveBytes, mostBytes uint64
	surveyedAt           time.Duration
}

type roomClaim struct {
	bytes uint64
	at    time.Duration
}

// A roomWait is the time at which to ask again whether a job waits in vain.
type roomWait struct {
	*waitingJob
	format *format
	until  time.Duration
	// The job was found to have no smaller form.
	smallest bool
}

func (r *room) noteRoom(now time.Duration, by taker) {
	if r.claims == nil {
		r.claims = map[string]roomClaim{}
	}
	if by.memoryBytes != 0 {
		r.claims[by.name] = roomClaim{by.memoryBytes, now}
	}
}

func (r *room) forgetClaims(now time.Duration) {
	maps.DeleteFunc(r.claims, func(_ string, c roomClaim) bool { return now-c.at >= roomMemory })
}

// surveyRoom takes a worker to be alive if it holds a lease of this shard, or has asked for one within a lease's time.
func (d *Dispatcher) surveyRoom(r *room) {
	if d.now-r.surveyedAt < roomPatience/2 {
		return
	}
	r.forgetClaims(d.now)
	r.liveBytes, r.mostBytes, r.surveyedAt = 0, 0, d.now
	for _, c := range r.claims {
		if r.mostBytes = max(r.mostBytes, c.bytes); (d.now - c.at).Milliseconds() < int64(d.catalog.Settings().GetLeaseMs()) {
			r.liveBytes = max(r.liveBytes, c.bytes)
		}
	}
	for worker := range d.catalog.BusyWorkers {
		r.liveBytes = max(r.liveBytes, r.claims[worker].bytes)
	}
}

func (d *Dispatcher) waitForRoom(j *catalog.Job) {
	if j.Trouble.GetNeedsMemoryBytes() != 0 && !j.Trouble.GetQuarantined() {
		d.roomWaits = append(d.roomWaits, roomWait{waitingJob: d.newWaitingJob(j), format: d.formatOf(j.Table), until: d.now + roomPatience})
	}
}

// giveUpOnRoom narrows some of the jobs that no known worker has room for.
func (d *Dispatcher) giveUpOnRoom() {
	for n := 0; n < maxMisses && len(d.roomWaits) > 0 && d.roomWaits[0].until <= d.now; n++ {
		w := d.roomWaits[0]
		d.roomWaits[0], d.roomWaits = roomWait{}, d.roomWaits[1:]
		if !d.stillWaits(w.format, w.waitingJob) {
			continue
		}
		if narrowing := d.narrowingForRoom(&w); narrowing != nil {
			d.narrow(narrowing)
		} else {
			w.until = d.now + roomPatience
			d.roomWaits = append(d.roomWaits, w)
		}
	}
}

// narrowingForRoom returns nil if the job should go on waiting.
func (d *Dispatcher) narrowingForRoom(w *roomWait) *wire.Narrow {
	if d.surveyRoom(&w.format.room); w.format.liveBytes >= w.needsMemory {
		return nil
	}
	if !w.smallest {
		if n := d.smaller(w.Job); n != nil {
			return n
		}
	}
	if w.smallest = true; w.format.mostBytes >= w.needsMemory {
		return nil
	}
	return cmp.Or(d.smaller(w.Job), setLargestApart(w.Job))
}

func setLargestApart(j *catalog.Job) *wire.Narrow {
	largest := slices.MaxFunc(j.Inputs(), func(a, b catalog.Run) int { return cmp.Compare(a.Bytes, b.Bytes) })
	return setFileApart(j, &wire.Blame{Position: uint64(largest.Position)}, false)
}

// outgrowsScratch reports whether a job has been handed back for want of disk so often that no worker is likely to have enough.
// Workers do not declare their disks. One that has needed more memory was last given to workers that have it, so it gets more tries.
func outgrowsScratch(j *catalog.Job) bool {
	trouble, tries := j.Trouble, uint32(freeRetries)
	if trouble.GetNeedsMemoryBytes() != 0 {
		tries = maxStrikes
	}
	wasTried := len(trouble.GetCounters()) > 0 // A narrowed job's pieces inherit the rest of its trouble.
	return wasTried && trouble.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM && trouble.GetOutages() >= tries && !trouble.GetQuarantined()
}
