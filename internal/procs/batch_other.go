//go:build !linux

package procs

func runAsBatch() (undo func()) { return func() {} }
