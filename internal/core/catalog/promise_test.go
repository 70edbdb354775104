package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestALowerDeleteDelayWaitsForEveryReaderThatWasToldTheOldOne(t *testing.T) {
	const (
		toldMs, oldMs = 1000, 600_000
		pin           = `pin {table: "t"}`
		expire        = `expire {counter: 1}`
		lower         = `configure {settings {delete_delay_ms: 1}}`
	)
	for name, test := range map[string]struct {
		told  string
		later []string
		waits bool
	}{
		"a pin that is lost afterwards": {pin, []string{lower, expire}, true},
		"a pin that was lost":           {pin, []string{expire, lower}, true},
		"a pin past its maximum age":    {pin, []string{`renew {#1}`, lower}, true},
		"a pin before an override":      {pin, []string{`reincarnate {incarnation: 2}`, lower}, true},
		"two changes":                   {pin, []string{expire, `configure {settings {delete_delay_ms: 2}}`, lower}, true},
		"a pin that was released":       {pin, []string{`release {#1}`, lower}, false},
		"a follower at level 1":         {"", []string{lower}, true},
	} {
		t.Run(name, func(t *testing.T) {
			settings := &tampv1.Settings{DeleteDelayMs: oldMs, MaxPinMs: 1000}
			c := New(0, 1, settings)
			apply := func(timeMs int64, texts ...string) {
				entry := &wire.Entry{TimeMs: timeMs}
				for _, text := range texts {
					entry.Commands = append(entry.Commands, &wire.Command{})
					parse(t, text, entry.Commands[len(entry.Commands)-1])
				}
				c.Apply(entry)
				c = reloaded(t, c)
			}
			if test.told == "" {
				c = upgraded(t, settings, &wire.Entry{TimeMs: toldMs})
			} else {
				apply(toldMs, `create_table {spec {name: "t" format: "f"}}`, test.told)
			}
			for _, text := range test.later {
				apply(60_000, text)
			}
			apply(toldMs + oldMs)
			if waits := c.state.holds.dueBeforeMs() < toldMs; waits != test.waits || c.Reader().OpenLeases() > 0 {
				t.Errorf("at the end of the old delay, garbage waits: %v, with %d leases open", waits, c.Reader().OpenLeases())
			}
			if apply(toldMs + oldMs + MaxClockLeadMs); c.state.holds.deleteDelayMs() != 1 {
				t.Error("the old delay outlasts what the reader was told")
			}
		})
	}
}
