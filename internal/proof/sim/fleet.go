package sim

import (
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fleet says how the workers fall short until the faults end. In the zero fleet none does.
type fleet struct {
	// A job needs a byte of memory for each of its rows. The first worker has the first of these, and the others the second.
	firstMemory, otherMemory uint64
	// Each row takes this long to merge, and a worker is preempted once it has spent its life on one job.
	rowTime, life time.Duration
	// The preempted die, and do not hand their jobs back.
	killed bool
	// Every job of the second worker takes this much longer.
	slowdown time.Duration
}

// A jobKey names a job among those of all tables.
type jobKey struct{ table, job uint64 }

// memoryBytes is what a worker declares.
func (c *client) memoryBytes() uint64 {
	switch {
	case c.weather.healed:
		return 0
	case c.name == "worker0":
		return c.plan.fleet.firstMemory
	}
	return c.plan.fleet.otherMemory
}

// workAtOwnPace is work, for a worker that may be too small, too slow or too short-lived for a job of so many rows.
func (h *holder) workAtOwnPace(rows int, then func()) {
	fleet, job := h.plan.fleet, h.lease.GetJob()
	took := time.Duration(rows) * fleet.rowTime
	if h.name == "worker1" {
		took += fleet.slowdown
	}
	switch has := h.memoryBytes(); {
	case has != 0 && has < uint64(rows):
		h.refuseForRoom(has, uint64(rows))
	case took == 0 || h.weather.healed:
		h.work(then)
	case fleet.life != 0 && took > fleet.life && fleet.killed:
		h.after(fleet.life, h.die)
	case fleet.life != 0 && took > fleet.life:
		// The attempt's number also counts the grants that reached no worker.
		key := jobKey{h.lease.GetTableId(), job.GetId()}
		if h.outlasted == nil {
			h.outlasted = map[jobKey]int{}
		}
		if h.outlasted[key]++; len(job.GetInputs()) > 2 && h.outlasted[key] > 3 {
			h.fail("a job that outlasts its workers was not split: %v", h.lease)
		}
		h.after(fleet.life, func() { h.release(tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, "") })
	default:
		h.after(took, func() { h.work(then) })
	}
}

func (h *holder) refuseForRoom(has, needs uint64) {
	key := jobKey{h.lease.GetTableId(), h.lease.GetJob().GetId()}
	if h.refusedForRoom == nil {
		h.refusedForRoom = map[jobKey]bool{}
	}
	if h.refusedForRoom[key] {
		h.fail("%s has %d bytes of memory, and got a job that is known to need %d: %v", h.name, has, needs, h.lease)
	}
	h.refusedForRoom[key] = true
	h.reach("job refused for room")
	request := &tampv1.ReleaseRequest{Token: h.lease.GetToken(), Cause: tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM, NeedsMemoryBytes: needs}
	h.call(&tampv1.Call{Request: &tampv1.Call_Release{Release: request}}, func(*tampv1.Answer) { h.end() })
}
