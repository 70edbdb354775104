// Package intact ends the process when something that has lain in memory no longer matches the sum that was taken when it
// was made. The disk has it as it was, so a restart mends it, whereas going on would delete, save or answer by it.
package intact

// Check compares two sums. What names the things that they are of, in the plural.
func Check(what string, got, want uint64) {
	if got != want {
		panic(Complaint(what))
	}
}

// Complaint returns what Check panics with.
func Complaint(what string) string {
	return what + " have changed in memory, which is probably faulty: test this machine's, and start the node again"
}
