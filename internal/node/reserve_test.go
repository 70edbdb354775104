package node

import "testing"

func TestAReserveWarnsThenStopsLargeTablesThenAll(t *testing.T) {
	const gib = 1 << 30
	for name, steps := range map[string][4]gauge{
		"memory": {memoryGauge(59, 100), memoryGauge(60, 100), memoryGauge(70, 100), memoryGauge(80, 100)},
		"disk":   {diskGauge(100*gib, 7*gib, 3*gib), diskGauge(100*gib, 7*gib, 4*gib), diskGauge(100*gib, 5*gib/2, gib), diskGauge(100*gib, 7*gib, 6*gib)},
	} {
		for step, g := range steps {
			r := judgeReserves([]gauge{g}, 1600)
			if (len(r.warnings) > 0) != (step > 0) || (r.shortage != nil) != (step > 1) || (r.shortage.GetLargeTableFiles() == 100) != (step == 2) {
				t.Errorf("%s, step %d: %v and %v", name, step, r.warnings, r.shortage)
			}
		}
	}
}
