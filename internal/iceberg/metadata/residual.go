package metadata

import "slices"

// Residual returns the filter that each task of a plan repeats.
//
// pyiceberg sends an infinity as a null, which it cannot read back. Such a filter becomes one that passes every row but is
// no constant, so that pyiceberg still tests the rows by its own.
func Residual(filter any) any {
	term := comparedWithNull(filter)
	if term == nil {
		return filter
	}
	return Object{"type": "or", "left": Object{"type": "is-null", "term": term}, "right": Object{"type": "not-null", "term": term}}
}

// comparedWithNull returns a term that a filter compares with a null, or nil.
func comparedWithNull(filter any) any {
	node, isNode := filter.(Object)
	if !isNode {
		return nil
	}
	if value, has := node["value"]; has && value == nil || slices.Contains(literalsOf(node), nil) {
		return node["term"]
	}
	for _, part := range []string{"left", "right", "child"} {
		if term := comparedWithNull(node[part]); term != nil {
			return term
		}
	}
	return nil
}
