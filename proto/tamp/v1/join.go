package tampv1

import "slices"

// HomeOf returns the start and the length of the joined window that has a window of a partition.
// If that is not joined, it returns the window itself, and 0. No partition has more joined than "" has.
func (x *Joining) HomeOf(partition string, window int64) (start, seconds int64) {
	if window < 0 {
		return window, 0
	}
	for _, j := range slices.Backward(x.GetJoined()) {
		start = window - window%j.Seconds
		passed := partition < j.NextPartition || partition == j.NextPartition && start < j.NextWindow
		if start < j.Before || start < j.Target && passed {
			return start, j.Seconds
		}
	}
	return window, 0
}

// LastWindow returns the greatest window whose rows the run's cell may have.
func (x *Run) LastWindow() int64 { return x.GetWindow() + max(0, x.GetWindowSeconds()-1) }
