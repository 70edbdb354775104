//go:build interop

package lab

import "testing"

func TestABurstVerifiesOnOtherMakersStores(t *testing.T) {
	for _, store := range []string{"minio", "seaweedfs"} {
		t.Run(store, func(t *testing.T) {
			fields, err := runBench(t, "burst", "--jobs 30 --worker-processes 2 --listings 50 --shards 3 --store "+store)
			if err != nil || fields["verified"] != true || fields["store"] != store || fields["store_exact"] != true {
				t.Errorf("got %v and %v", fields, err)
			}
		})
	}
}
