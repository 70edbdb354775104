package collector

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/checks"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fleetWorker keeps its checks until a test has it answer them.
type fleetWorker struct {
	*checks.Checker
	granted chan *tampv1.Check
}

func (w *world) addWorker(tables string) fleetWorker { return w.addWorkerOf(tables, 100) }

func (w *world) addWorkerOf(tables string, slots int) fleetWorker {
	granted := make(chan *tampv1.Check, 100)
	return fleetWorker{w.desk.Offer(tables, slots, func(c *tampv1.Check) { granted <- c }), granted}
}

func (f fleetWorker) next(w *world) *tampv1.Check {
	w.Helper()
	select {
	case check := <-f.granted:
		return check
	case <-time.After(time.Minute):
		w.Fatal("the worker got no check")
		return nil
	}
}

func (f fleetWorker) vouch(check *tampv1.Check) {
	f.Report(&tampv1.CheckResult{Id: check.Id, Bytes: 100, Checksum: soundChecksum})
}

func (w *world) watchOwnReads() (read *atomic.Bool) {
	read = new(atomic.Bool)
	w.with(func() { w.afterVerify = func() { read.Store(true) } })
	return read
}

func TestInputsWaitForAWorkersCheckAndTheCoordinatorReadsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		worker, read, inputs := w.addWorker(""), w.watchOwnReads(), w.ingest("t", 3)
		output, merged := w.merge("t"), time.Now()
		check := worker.next(w)
		if check.Path != output || time.Since(merged) < deleteDelay {
			w.Fatalf("after %v the worker got %v", time.Since(merged), check)
		}
		time.Sleep(time.Second)
		w.wantObjects(append(inputs, output)...)
		worker.vouch(check)
		time.Sleep(time.Second)
		if w.wantObjects(output); read.Load() {
			w.Error("the coordinator read the output too")
		}
	})
}

func TestOnlyTheCommittedSizeAndChecksumFreeInputs(t *testing.T) {
	for name, result := range map[string]*tampv1.CheckResult{
		"another checksum": {Id: 1, Bytes: 100, Checksum: soundChecksum + 1},
		"another size":     {Id: 1, Bytes: 101, Checksum: soundChecksum},
		"a failure":        {Id: 1, Bytes: 100, Checksum: soundChecksum, Failed: true},
		"another lease":    {Id: 2, Bytes: 100, Checksum: soundChecksum},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				worker, inputs, output := w.addWorker(""), w.ingest("t", 3), w.merge("t")
				w.with(func() { w.damaged = output })
				worker.next(w)
				worker.Report(result)
				time.Sleep(time.Minute)
				w.wantObjects(append(inputs, output)...)
				w.wantGarbage("t", 3, 3)

				// The worker is silent from here on, which holds up nothing.
				w.with(func() { w.damaged = "" })
				time.Sleep(time.Minute)
				w.wantObjects(output)
			})
		})
	}
}

func TestACheckOfAnEarlierTurnDoesNotCount(t *testing.T) {
	inWorld(t, func(w *world) {
		worker, inputs, output := w.addWorker(""), w.ingest("t", 3), w.merge("t")
		check := worker.next(w)
		time.Sleep(fleetPoll / 2)
		worker.vouch(check)
		w.with(func() { w.turn, w.damaged = "the next", output })
		time.Sleep(time.Minute)
		w.wantObjects(append(inputs, output)...)
	})
}

func TestAWorkerOfOtherTablesLeavesTheCheckToTheCoordinator(t *testing.T) {
	inWorld(t, func(w *world) {
		worker := w.addWorker("u")
		w.ingest("t", 3)
		output := w.merge("t")
		time.Sleep(deleteDelay + 2*time.Second)
		if w.wantObjects(output); len(worker.granted) > 0 {
			w.Errorf("the worker got %v", <-worker.granted)
		}
	})
}

func TestWorkersCheckHeirs(t *testing.T) {
	inWorld(t, func(w *world) {
		worker, read := w.addWorker(""), w.watchOwnReads()
		w.ingest("t", 3)
		first := w.merge("t")
		time.Sleep(deleteDelay - time.Second)
		more, heir := w.ingest("t", 1), w.merge("t")
		worker.vouch(worker.next(w))
		time.Sleep(time.Second)
		if w.wantObjects(first, more[0], heir); read.Load() {
			w.Error("the coordinator read the heir")
		}
	})
}

func TestABacklogDoesNotQueueOneHeirForEachRound(t *testing.T) {
	inWorld(t, func(w *world) {
		worker := w.addWorkerOf("", 1)
		var ahead []string
		for _, table := range []string{"a", "b", "c", "d"} {
			w.create(table)
			w.ingest(table, 3)
			ahead = append(ahead, w.merge(table))
		}
		w.ingest("t", 2)
		var heir string
		for range 9 {
			w.ingest("t", 1)
			heir = w.merge("t")
			time.Sleep(idleRest)
		}
		readings := 0
		for range 20 {
			select {
			case check := <-worker.granted:
				if check.Path == heir {
					readings++
				}
				time.Sleep(4*idleRest - 2*fleetPoll)
				worker.vouch(check)
			case <-time.After(deleteDelay):
			}
		}
		if readings > 2 {
			w.Errorf("the heir was read %d times", readings)
		}
		w.wantObjects(append(ahead, heir)...)
	})
}

// The second round's report would cover the first's removal, whose files the sweep would then take unchecked.
func TestARoundThatLeavesOutATableTakesTheLaterRoundsWithIt(t *testing.T) {
	inWorld(t, func(w *world) {
		worker := w.addWorker("")
		w.ingest("t", 3)
		w.merge("t")
		time.Sleep(time.Second)
		w.ingest("t", 1)
		output := w.merge("t")
		first, second := worker.next(w), worker.next(w)
		w.pauseDeleting(true)
		worker.vouch(first)
		time.Sleep(4 * fleetPoll)
		w.pauseDeleting(false)
		worker.vouch(second)
		worker.vouch(worker.next(w))
		time.Sleep(time.Second)
		w.wantObjects(output)
	})
}
