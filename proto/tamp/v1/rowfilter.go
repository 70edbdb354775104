package tampv1

import "sort"

// HasKeysBetween reports whether the filter's keys admit any from first to last, both included.
func (x *RowFilter) HasKeysBetween(first, last string) bool {
	return hasKeysBetween(x.GetKeys(), first, last)
}

// HasKey reports whether the filter's keys admit this one.
func (x *RowFilter) HasKey(key []byte) bool { return hasKeysBetween(x.GetKeys(), key, key) }

func hasKeysBetween[K string | []byte](ranges []*KeyRange, first, last K) bool {
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].MaxKey == nil || string(ranges[i].MaxKey) >= string(first) })
	return len(ranges) == 0 || i < len(ranges) && string(ranges[i].MinKey) <= string(last)
}
