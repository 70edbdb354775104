package chaos

import (
	"runtime"
	"testing"
)

func TestPromisesHoldWhileNamesAreSlowAndAddressesChange(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("starts processes, on many loopback addresses")
	}
	t.Parallel()
	for _, kind := range kindsOf(nameFaults) {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r, err := runChaos(t, "--seed 1 --duration 8s --rate 20 --tables 2 --shards 2 --lease 2s --crowd --names --safety-only --only "+kind+" --dir "+t.TempDir())
			must(t, err)
			if r.Faults == 0 || r.Checked["jobs"] == 0 {
				t.Errorf("the report is %+v", r)
			}
		})
	}
}
