package tableops

import "sync"

// A Step is a part of an operation. Its text says what has been done to the files that it counts.
type Step string

// An import takes the first four in this order, though it may leave some out. A restore takes the last.
const (
	StepRead       Step = "read"
	StepCheck      Step = "checked"
	StepCheckStore Step = "checked in the store"
	StepImport     Step = "imported"
	StepCopy       Step = "copied"
)

// A ProgressFunc hears how many of a step's files are done. One operation's calls never overlap, and it waits for each.
type ProgressFunc func(step Step, done, total int)

// counter returns a function that counts more of a step's files as done, and is safe for concurrent use.
func (p ProgressFunc) counter(step Step, total int) func(files int) {
	var mu sync.Mutex
	done := 0
	return func(files int) {
		mu.Lock()
		defer mu.Unlock()
		if done = min(done+files, total); p != nil && files > 0 {
			p(step, done, total)
		}
	}
}
