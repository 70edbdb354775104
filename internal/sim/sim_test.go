package sim

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"
)

const fixedSeeds = "1-200"

var (
	seeds = flag.String("seeds", fixedSeeds, "the seed, or range of seeds, to simulate")
	steps = flag.Bool("steps", false, "print the faults, changes of state and events of the first seed")
)

func TestSeeds(t *testing.T) {
	first, last, err := ParseSeeds(*seeds)
	if err != nil {
		t.Fatal(err)
	}
	if *steps {
		if err := Run(first, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	summary := RunRange(t.Context(), first, last)
	for _, failure := range summary.Failures {
		t.Error(failure.Err)
	}
	t.Log("\n", summary)
}

func TestASeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(12) {
		first, again := Run(seed, nil), Run(seed, nil)
		if first.Digest != again.Digest || digests[first.Digest] {
			t.Errorf("seed %d gave digests %x and %x, which must match each other and no other seed's", seed, first.Digest, again.Digest)
		}
		digests[first.Digest] = true
	}
}
