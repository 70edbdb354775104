package worker

// A Budget is memory that tasks share outside [Run], as a worker's jobs do.
type Budget struct{ memory *memory }

// NewBudget takes the bytes as [Config] does.
func NewBudget(bytes uint64) Budget { return Budget{newMemory(bytes, 1)} }

// Within has a task keep to the budget, and returns it.
func (b Budget) Within(task *Task) *Task {
	task.memory = b.memory
	return task
}
