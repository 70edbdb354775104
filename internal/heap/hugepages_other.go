//go:build !linux || race

package heap

// UseHugePages does nothing on other systems, or under the race detector, which would shadow all the memory that it maps.
func UseHugePages() {}
