//go:build !linux

package segstore

// DropFromPageCache does nothing on this system.
func DropFromPageCache(uintptr) {}

func readFromPageCache(uintptr, []byte, int64) bool { return false }

func readIntoPageCache(uintptr, int64, int64) {}
