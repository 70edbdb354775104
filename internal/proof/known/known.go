// Package known marks a test as an expected failure: one that shows a bug in docs/known-issues.md.
package known

import "testing"

// Bug passes while the bug shows, and fails the test once it is gone. wrong says how the promise was broken,
// and is nil if it was kept. A test reports a failure of its own setup as any other test does, and never through wrong.
func Bug(t testing.TB, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatal("the known bug no longer shows: make this an ordinary test, and delete its line from docs/known-issues.md")
	}
	t.Logf("known bug: %v", wrong)
}
