package collector

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func TestATableWhoseOutputsCannotBeCheckedStopsNoOthersDeleting(t *testing.T) {
	inWorld(t, func(w *world) {
		w.create("denied")
		// Each job merges two new runs, so every output stays live and must be checked.
		const jobs = 40
		for i := range uint64(jobs) {
			inputs := w.ingest("denied", 2)
			w.with(func() { w.denied = path.Dir(inputs[0]) + "/" })
			grant := &wire.Grant{Table: w.info("denied").GetId(), Session: 2, Call: i + 1, Positions: []uint64{2*i + 1, 2*i + 2}}
			job := heldOf(w.apply(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}))
			w.commit(job, 2, w.put(job.prefix+"out"))
		}
		w.ingest("t", 3)
		w.merge("t")
		time.Sleep(2 * deleteDelay)
		w.wantGarbage("t", 0, 0)
		w.wantGarbage("denied", 2*jobs, 2*jobs)
		w.with(func() { w.denied = "" })
		time.Sleep(time.Minute)
		w.wantGarbage("denied", 0, 0)
	})
}

func TestNothingGoesFromAStoreThatTheGuardDisowns(t *testing.T) {
	inWorld(t, func(w *world) {
		w.with(func() { w.foreign = true })
		inputs, lease := w.ingest("t", 2), w.beginIngest("t")
		orphan := w.put(lease.prefix + "orphan")
		w.with(func() { w.uploads = []s3store.Multipart{{Path: lease.prefix + "unfinished"}} })
		w.release(lease)
		output := w.merge("t")
		time.Sleep(10 * time.Minute)
		w.wantObjects(append(inputs, output, orphan)...)
		w.with(func() {
			if w.foreign = false; len(w.uploads) == 0 {
				w.Error("the upload was aborted")
			}
		})
		time.Sleep(10 * time.Minute)
		w.wantObjects(output)
	})
}

func TestInputsAreHeldBehindAnOutputThatNobodyHasAChecksumOf(t *testing.T) {
	inWorld(t, func(w *world) {
		w.with(func() { w.unsummed = true })
		inputs, job := w.ingest("t", 2), w.grant("t")
		output := w.put(job.prefix + "out")
		commit := &tampv1.CommitRequest{Token: job.token, Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: output, Bytes: 100, Rows: 2}}}}}
		w.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(commit)}})
		time.Sleep(time.Minute)
		w.wantObjects(append(inputs, output)...)
		w.wantGarbage("t", 2, 2)
	})
}

func TestMissingFindsEachFileWithFewRequests(t *testing.T) {
	b := &bucket{objects: map[string]int64{"alone": 1, "short": 1}}
	sizes := map[string]uint64{"alone": 1, "short": 2, "absent/a": 1}
	for i := range 5000 {
		name := fmt.Sprintf("many/%04d", i)
		if b.objects[name] = 1; i < 1500 || i > 4900 {
			sizes[name] = 1
		}
	}
	delete(b.objects, "many/1000")
	missing, err := Missing(t.Context(), chores.Machine{}, b, sizes)
	if err != nil || !slices.Equal(missing, []string{"absent/a", "many/1000", "short"}) || b.requests > 7 {
		t.Errorf("got %v, %v after %d requests", missing, err, b.requests)
	}
}
