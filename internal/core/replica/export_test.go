package replica

import "github.com/quarrystone/tamp/internal/wire"

// SettleForMajority weakens the census: once a majority has replied, the rest count as holding nothing.
func (r *Replica) SettleForMajority() {
	if r.census == nil || len(r.census.Missing()) > len(r.cfg.Members)/2 {
		return
	}
	for _, id := range r.census.Missing() {
		r.census.Record(id, &wire.Standing{Origin: wire.Origin_ORIGIN_RECOVERED})
	}
	r.copyIfProven()
}

// KeepOwnTermAndVote weakens a recovery that has just ended: it takes the log, but not the term and vote.
func (r *Replica) KeepOwnTermAndVote(disk *wire.DiskState) {
	if !r.disk.next.start {
		return
	}
	r.log.term, r.log.vote = disk.GetTerm(), disk.GetVote()
	if last := r.log.last().Term; last > r.log.term {
		r.log.term, r.log.vote = last, 0
	}
}

// GenerationsOnTheWire lets a test address a message to this replica.
func (r *Replica) GenerationsOnTheWire() []*wire.Generation { return r.generations }
