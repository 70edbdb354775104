package sim

import (
	"bytes"
	"slices"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// sliceCapabilities returns what a worker of some formats declares to get slices. In half the runs, one worker takes none.
func (c *client) sliceCapabilities(formats []string) (names []string) {
	if !c.plan.slicing || !c.plan.cutting || !c.build.claimsCuts || c.name == "worker1" && c.plan.genesis.GetClusterId()%2 == 0 {
		return nil
	}
	for _, format := range formats {
		names = append(names, format+tampv1.SlicesCapability)
	}
	return names
}

// attemptSlice is the rest of attempt for a slice, whose inputs are all in the store.
func (h *holder) attemptSlice(s *store) {
	job := h.lease.GetJob()
	if h.sliceCapabilities([]string{h.lease.GetTable().GetFormat()}) == nil {
		h.fail("%s got a slice, which it has not declared: %v", h.name, h.lease)
	}
	// A result that skips a row of a shared input adds up by itself. Only the swap can tell.
	skips := h.misbehaves() && h.oneIn(4)
	var rows []*check.Row
	for _, run := range job.GetInputs() {
		for _, f := range run.GetFiles() {
			found := slices.DeleteFunc(slices.Clone(s.objects[f.GetPath()].rows), func(row *check.Row) bool {
				return job.GetSlice().IsBelow(row.GetKey()) || job.GetSlice().IsAbove(row.GetKey())
			})
			if job.GetSlice().Shares(f) {
				if skips && len(found) > 0 && job.GetSlice().GetDivideInto() == 0 {
					h.reach("a slice skips a row")
					found, skips = found[1:], false
				}
				h.shares = append(h.shares, shareOf(found))
			}
			rows = append(found, rows...)
		}
	}
	if into := int(job.GetSlice().GetDivideInto()); into != 0 {
		h.work(func() { h.divide(rows, into) })
		return
	}
	h.reach("slice attempted")
	h.workAtOwnPace(len(rows), func() { h.finish(merge(h.lease, rows)) })
}

func shareOf(rows []*check.Row) *tampv1.Share {
	share := &tampv1.Share{Rows: uint64(len(rows)), Digest: new(uint64)}
	for _, row := range rows {
		*share.Digest += row.GetValue()
	}
	return share
}

// divide commits keys that divide some rows evenly. At times it finds none.
func (h *holder) divide(rows []*check.Row, into int) {
	request := &tampv1.CommitRequest{InputsHash: h.lease.GetJob().InputsHash()}
	slices.SortFunc(rows, byKey)
	if len(rows) > 0 && !h.misbehaves() {
		previous := rows[0].GetKey()
		for i := 1; i < into; i++ {
			if key := rows[i*len(rows)/into].GetKey(); !bytes.Equal(key, previous) {
				request.DividingKeys, previous = append(request.DividingKeys, key), key
			}
		}
	}
	h.commit(request, func(kind tampv1.VerdictKind) {
		if isCommitted(kind) && len(request.GetDividingKeys()) > 0 {
			h.reach("slice divided")
		}
	})
}

// flawsOfSlice returns ways to spoil the result of a slice, which may be nil.
func flawsOfSlice(s *tampv1.Slice, bad *tampv1.CommitRequest) (flaws []func()) {
	if s.GetBeforeKey() != nil {
		flaws = append(flaws, func() { bad.DividingKeys = append(bad.DividingKeys, s.GetBeforeKey()) })
	}
	if s.GetBeforeKey() != nil && len(bad.GetRuns()) > 0 {
		files := bad.GetRuns()[0].GetFiles()
		flaws = append(flaws, func() { files[len(files)-1].MaxKey = s.GetBeforeKey() })
	}
	if len(bad.GetShares()) > 0 {
		flaws = append(flaws, func() { bad.Shares = bad.Shares[1:] }, func() { bad.Shares[0].Rows++ }, func() { *bad.Shares[0].Digest++ })
	}
	return flaws
}
