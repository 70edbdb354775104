//go:build !linux

package segstore

func dropFromPageCache(uintptr) {}
