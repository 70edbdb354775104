package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each of 256 ingests has 50 rising keys, and every other one has a late row. The first tier writes a file of each four.
func TestAFewLateRowsDoNotHaveLargeFilesRewritten(t *testing.T) {
	t.Parallel()
	e, random := newEngine(newRig(t, &tampv1.Policy{FanIn: 4, TargetFileBytes: 250 * rowBytes, FullRunBytes: 2000 * rowBytes}, "t")), rand.New(rand.NewPCG(1, 2))
	e.capabilities = []string{"f+slices"}
	for i := range 256 {
		keys := keysFrom(100*i, 50, 2)
		if i%2 == 1 {
			keys = append(keys, 1+2*random.IntN(50*i))
		}
		e.put(keys, false)
		e.finishAll()
	}
	e.SetTime(e.now + time.Hour)
	e.finishAll()
	if times := float64(e.rewritten) / float64(e.ingested); times > 1.15 || len(e.list()) > 2 {
		t.Errorf("%d runs are left, after rewriting their bytes %.2f times", len(e.list()), times)
	}
	if err := e.check(); err != nil {
		t.Error(err)
	}
	e.alterNow(&tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	e.mustEndAsOneRun(2.2)
}

func TestOnlyKeysThatStartWithTheTimeCountAsRising(t *testing.T) {
	t.Parallel()
	const second, day = "\x00\x00\x00\x00\x6b\x49\xd2\x00", "\x00\x00\x00\x00\x6b\x4b\x23\x80"
	if rise := riseOf(second+"cpu", day+"cpu", day[:7]+"\xff"+"cpu"); rise < leastRise {
		t.Errorf("two minutes at the end of a day are %g of it", rise)
	}
	if rise := riseOf("cpu"+second, "net"+second, "net"+day); rise >= leastRise {
		t.Errorf("a day of the last series is %g of all the keys", rise)
	}
}
