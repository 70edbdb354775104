package sim

import (
	"context"
	"io"
	"maps"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file holds every deletion of a job's input to the rules of a check, by what the simulator saw of each reading of the outputs.

// A reading is one of a whole object, by or for one replica.
type reading struct {
	store *store
	// When it began, the replica had made so many claims, and this was its last settled link.
	claims  int
	settled *link
	// flaw says why it shows nothing, even in that turn.
	flaw     string
	byWorker bool
}

// readings is a host's part in this.
type readings struct {
	claims int
	byPath map[string][]*reading
}

// beginReading returns one that shows nothing until its flaw is cleared.
func (h *host) beginReading(s *store, path string) *reading {
	settled := h.links[h.chainFolder(h.group.id)+h.shard.Catalog().Reader().Chain().GetSettledName()]
	r := &reading{store: s, claims: h.readings.claims, settled: settled, flaw: "has not ended"}
	if h.readings.byPath == nil {
		h.readings.byPath = map[string][]*reading{}
	}
	h.readings.byPath[path] = append(h.readings.byPath[path], r)
	return r
}

// noteOutputs is for every result of a job, whether or not it commits.
func (w *world) noteOutputs(job *tampv1.Job, paths []string) {
	for _, run := range job.GetInputs() {
		for _, f := range run.GetFiles() {
			w.outputsOf[f.GetPath()] = append(w.outputsOf[f.GetPath()], paths...)
		}
	}
}

// A hostBucket is a bucket that knows which replica's chores use it.
type hostBucket struct {
	bucket
	h *host
}

func (h *host) openHostBucket(address *tampv1.Store) (hostBucket, error) {
	b, err := h.openBucket(address)
	return hostBucket{b, h}, err
}

func (b hostBucket) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	if _, _, inChain := b.shardOfChainObject(path); inChain && size == 0 {
		b.h.readings.claims++
	}
	return b.bucket.Put(ctx, path, body, size)
}

func (b hostBucket) Verify(ctx context.Context, path string, size int64, checksum uint32) error {
	r := b.h.beginReading(b.store, path)
	err := b.bucket.Verify(ctx, path, size, checksum)
	if r.flaw = ""; err != nil {
		r.flaw = "did not find it sound"
	}
	return err
}

func (b hostBucket) Delete(ctx context.Context, paths []string) map[string]error {
	if !b.h.isClone() && !b.h.running.stopped && slices.ContainsFunc(paths, func(path string) bool { return b.h.outputsOf[path] != nil }) {
		b.h.atOnce(func() { b.judgeDeletion(paths) })
	}
	return b.bucket.Delete(ctx, paths)
}

func (b hostBucket) judgeDeletion(paths []string) {
	c := b.h.shard.Catalog()
	live, known := liveFiles(c.Reader()), map[string]bool{}
	for t := range c.Reader().TablesAfter(0) {
		for path := range t.Known {
			known[path] = true
		}
	}
	for _, input := range paths {
		for _, output := range b.h.outputsOf[input] {
			switch {
			case live[output] == 0:
			case known[input]:
				b.demandReading(input, output)
			case !b.deletedInputs[input]: // One that has come back goes as an orphan.
				b.fail("Check: %v deletes %s as an orphan, so the catalog forgot it unchecked", b.h, input)
			}
		}
		b.deletedInputs[input] = true
	}
}

func (b hostBucket) demandReading(input, output string) {
	flaws := map[string]bool{}
	for _, r := range slices.Backward(b.h.readings.byPath[output]) {
		switch {
		case r.flaw != "":
			flaws[r.flaw] = true
		case r.store != b.store:
			flaws["was of another store"] = true
		case r.claims != b.h.readings.claims:
			flaws["was in another turn"] = true
		case r.settled == nil || b.stateAt(r.settled).uncondemned()[input]:
			flaws["began before the condemnation was settled"] = true
		default:
			if b.reach("checked: readings of outputs"); r.byWorker {
				b.reach("checked: readings by workers")
			}
			return
		}
	}
	b.fail("Check: %v deletes %s, and each reading of its output %s %q", b.h, input, output, slices.Sorted(maps.Keys(flaws)))
}
