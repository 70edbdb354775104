package tampv1

import "bytes"

// SlicesCapability follows a format's name in what a worker declares to get jobs that have a [Slice].
const SlicesCapability = "+slices"

// IsBelow reports whether a key comes before the slice's range. A nil slice has every key.
func (x *Slice) IsBelow(key []byte) bool {
	return x.GetFromKey() != nil && bytes.Compare(key, x.GetFromKey()) < 0
}

// IsAbove reports whether a key comes after the slice's range.
func (x *Slice) IsAbove(key []byte) bool {
	return x.GetBeforeKey() != nil && bytes.Compare(key, x.GetBeforeKey()) >= 0
}

// Shares reports whether an input reaches beyond the slice, so that the job's result must give its [Share].
func (x *Slice) Shares(input *File) bool {
	return x.IsBelow(input.GetMinKey()) || x.IsAbove(input.GetMaxKey())
}
