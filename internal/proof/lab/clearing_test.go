package lab

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
)

func TestAnInputMayGoOnlyAfterATimelyCheckOfItsOutput(t *testing.T) {
	for steps, sound := range map[string]bool{".rd": true, "r.d": false, ".dr": false, ".d": false} {
		synctest.Test(t, func(t *testing.T) {
			c, began := newClearing(time.Minute), time.Now()
			c.expect("in", cell{})
			for _, step := range steps {
				switch time.Sleep(time.Second); step {
				case '.':
					time.Sleep(time.Minute)
				case 'r':
					c.Read("out", time.Now(), 1)
				case 'd':
					c.Deleted("in")
				}
			}
			c.stop()
			r, err := c.judge([]attempt{{Ready: began.UnixNano(), Inputs: 1, Outputs: [4]uint64{xxhash.Sum64String("out")}}}, began)
			if (err == nil) != sound || sound && r.GarbageAgeMs.Max != 3000 {
				t.Errorf("%s gave %+v, %v", steps, r, err)
			}
		})
	}
}
