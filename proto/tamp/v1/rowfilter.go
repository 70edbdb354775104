package tampv1

import "sort"

// HasKeysBetween reports whether the filter's keys admit any from first to last, both included.
func (x *RowFilter) HasKeysBetween(first, last string) bool {
	r := rangeFrom(x.GetKeys(), first)
	return r != nil && string(r.MinKey) <= last
}

// RangeFrom returns the first range of the filter's keys that does not end before a key, or nil. It must not be changed.
func (x *RowFilter) RangeFrom(key []byte) *KeyRange { return rangeFrom(x.GetKeys(), key) }

var allKeys = []*KeyRange{{}}

func rangeFrom[K string | []byte](ranges []*KeyRange, key K) *KeyRange {
	if len(ranges) == 0 {
		ranges = allKeys
	}
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].MaxKey == nil || string(ranges[i].MaxKey) >= string(key) })
	if i == len(ranges) {
		return nil
	}
	return ranges[i]
}
