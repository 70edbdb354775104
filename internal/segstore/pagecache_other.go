//go:build !linux

package segstore

func dropFromPageCache(uintptr) {}

func readFromPageCache(uintptr, []byte, int64) bool { return false }

func readIntoPageCache(uintptr, int64, int64) {}
