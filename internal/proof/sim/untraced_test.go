package sim

import "testing"

// A change of the product may shift a seed's schedule. One that then passes is not thereby traced.
func TestKnownBugTheseDisastersFail(t *testing.T) {
	for _, seed := range []uint64{20057096, 20065158, 20069403, 20099089} {
		if RunDisasters(seed, nil).Err == nil {
			t.Errorf("seed %d passes now: update docs/known-issues.md", seed)
		}
	}
}
