// Package parsers fuzzes the parsers of users' text and files for the memory that they take. Each package's own fuzz tests check what they return.
package parsers

import (
	"fmt"
	"runtime"
	"strings"
)

// A parser may allocate so much, and so much more for each byte of its input.
const baseBytes, bytesPerByte = 16 << 20, 1000

// CheckMemory fails if parse allocates too much for an input of some size. Nothing else may run meanwhile.
func CheckMemory(size int, parse func()) error {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	parse()
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc + max(after.StackInuse, before.StackInuse) - before.StackInuse; took > baseBytes+bytesPerByte*uint64(size) {
		return fmt.Errorf("%d bytes took %d MiB", size, took>>20)
	}
	return nil
}

// Grown repeats every other part of a text that "|" divides, which nests it deeply or makes a long list of it.
func Grown(text string) string {
	const aboutBytes = 100_000
	parts, repeated := strings.Split(text, "|"), 1
	for i := 1; i < len(parts); i += 2 {
		repeated += len(parts[i])
	}
	for i := 1; i < len(parts); i += 2 {
		parts[i] = strings.Repeat(parts[i], aboutBytes/repeated)
	}
	return strings.Join(parts, "")
}
