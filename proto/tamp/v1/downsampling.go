package tampv1

import "slices"

// FoldsLike reports whether two rules make the same rows, whatever their ages.
func (x *Downsampling) FoldsLike(other *Downsampling) bool {
	return x.GetStepSeconds() == other.GetStepSeconds() && x.GetTransform() == other.GetTransform() &&
		slices.EqualFunc(x.GetColumns(), other.GetColumns(), func(a, b *FoldedColumn) bool {
			return a.GetColumn() == b.GetColumn() && a.GetAggregate() == b.GetAggregate()
		})
}

// FoldsBefore returns the second by which a cell must end to be downsampled now.
func (x *Downsampling) FoldsBefore() int64 {
	if x != nil && x.DueBefore != nil {
		return min(x.Before, *x.DueBefore)
	}
	return x.GetBefore()
}
