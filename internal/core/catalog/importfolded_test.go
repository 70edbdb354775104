package catalog

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// No merge has run in these tables, and their one run may be folded all the same.
func TestAnImportOverwritesNoFoldedRowThatCameFromElsewhere(t *testing.T) {
	const old, otherOld, recent = "window: 1000000000", "window: 1000000001", "window: 1000000009"
	moved := func(level uint32) *Catalog {
		c := NewAtLevel(level, 0, 1, nil)
		applyLines(t, c, `create_table {spec {name: "t" format: "f" downsampling {age_seconds: 5 before: 1000000002 transform: "x"}} import_name: "move"}`,
			`import {table: "t" id: 64 name: "move" more: true runs {`+old+` old(a)}}`,
			`import {table: "t" id: 64 name: "move" runs {`+old+` old(b)}}`, `pin {table: "t"}`)
		return c
	}
	cloned := func(level uint32) *Catalog {
		c, err := moved(level).Offline().Clone(&tampv1.Genesis{Level: level, Incarnation: 7, Shards: 1, Settings: &tampv1.Settings{Root: "clone"}, ClonedFrom: &tampv1.Parent{Root: "tamp"}})
		if err != nil {
			t.Fatal(err)
		}
		return reloaded(t, c)
	}
	for name, table := range map[string]func(uint32) *Catalog{"moved": moved, "cloned": cloned} {
		for requests, refused := range map[string]bool{
			`runs {` + old + ` old(c)}`:                                                 true,
			`runs {` + old + ` old(b)}`:                                                 false,
			`runs {` + otherOld + ` old(c)}`:                                            false,
			`more: true runs {` + recent + ` old(c)}; runs {` + old + ` old(d)}`:        true,
			`more: true runs {` + otherOld + ` old(c)}; runs {` + otherOld + ` old(d)}`: false,
		} {
			c := table(wire.Level4)
			var last *wire.Outcome
			for request := range strings.SplitSeq(requests, ";") {
				last = applyLines(t, c, `import {table: "t" id: 64 name: "late" `+request+`}`)
				c = reloaded(t, c)
			}
			if reason := last.GetRefusal().GetReason(); strings.Contains(reason, "folded") != refused || (reason != "") != refused {
				t.Errorf("in a %s table, %s gets %v", name, requests, last)
			}
		}
		if got := applyLines(t, table(wire.BaseLevel), `import {table: "t" id: 64 dry_run: true runs {`+old+` old(c)}}`); got.GetRefusal() == nil {
			t.Errorf("before level 4, a door's dry run in a %s table gets %v", name, got)
		}
	}
}
