package chaos

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
)

func TestABrokenBoundIsToldWhatWasHeldUp(t *testing.T) {
	ms := func(from, to int) check.Wait {
		return check.Wait{From: time.Duration(from) * time.Millisecond, To: time.Duration(to) * time.Millisecond}
	}
	// One long write is seen by several probes.
	seen := holdups{{"lab", "core", ms(0, 130)}, {"n1", "write", ms(200, 300)}, {"n1", "write", ms(200, 400)}, {"n1", "write", ms(900, 2000)}}
	for wait, want := range map[check.Wait]string{
		ms(100, 1000): "late; held up meanwhile: n1 write 300 ms, lab core 30 ms",
		ms(400, 900):  "late; held up meanwhile: nothing",
		{}:            "late",
	} {
		v := check.Violation{Text: "late", Wait: wait}
		if seen.explain(&v); v.Text != want {
			t.Errorf("%v gives %q, want %q", wait, v.Text, want)
		}
	}
}
