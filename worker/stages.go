package worker

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/quarrystone/tamp/client"
)

// A stage is a part of an attempt. [Task.Compute] marks where each begins, so a merger that never calls it has only the first.
type stage int

const (
	opening        stage = iota // The first reads of the inputs, and any wait for memory.
	waitingForCore              // Other jobs have all the worker's cores.
	computing                   // This includes the reads and uploads that the merger waits for meanwhile.
	finishing                   // The last upload.
	stageCount
)

var stageNames = [stageCount]string{"opening", "waiting_for_core", "computing", "finishing"}

// stages adds up the time that an attempt spends in each stage. A nil one does nothing.
type stages struct {
	mu      sync.Mutex
	current stage
	since   time.Time
	spent   [stageCount]time.Duration
}

// enter ends the current stage, and returns the times so far.
func (s *stages) enter(next stage) (spent [stageCount]time.Duration) {
	if s == nil {
		return spent
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.spent[s.current] += now.Sub(s.since)
	s.current, s.since = next, now
	return s.spent
}

func (w *worker) debugging() bool { return w.Logger.Enabled(context.Background(), slog.LevelDebug) }

// logStages times a task, if the worker logs at the debug level. Call ended once the merger has returned.
func (w *worker) logStages(lease *client.Lease, task *Task) (ended func()) {
	if !w.debugging() {
		return func() {}
	}
	task.stages = &stages{since: time.Now()}
	return func() {
		attributes := append(attemptOf(lease), "input_bytes", task.inputBytes(), "slice", task.Job.GetSlice() != nil)
		if inputs := task.Job.GetInputs(); len(inputs) > 0 {
			attributes = append(attributes, "window", inputs[0].GetWindow())
		}
		for i, spent := range task.stages.enter(finishing) {
			attributes = append(attributes, stageNames[i], spent)
		}
		w.Logger.Debug("merge ended", attributes...)
	}
}
