package catalog

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
)

const setTemplate = `configure {settings {templates {templates {prefix: "t/" policy {fan_in: 4} retention {seconds: 100 window_seconds: 10}}}}}`

func TestBelowLevel5ThereAreNoTemplatesAndARepeatedCreationComparesTheWholePolicy(t *testing.T) {
	t.Parallel()
	c := NewAtLevel(wire.Level4, 0, 1, nil)
	cmd := entryOf(t, setTemplate).Commands[0]
	if StateLevel(cmd); c.Reader().RefuseAboveLevel(cmd) == nil {
		t.Errorf("%v may be logged", cmd)
	}
	applyLines(t, c, `create_table {spec {name: "t" format: "f" policy {fan_in: 4}}}`)
	if repeat := c.Apply(entryOf(t, `create_table {spec {name: "t" format: "f"}}`))[0]; repeat.GetRefusal() == nil {
		t.Errorf("a repeat without the fan-in gets %v", repeat)
	}
}

func TestOnlyATableThatIsNoCopyGetsItsTemplate(t *testing.T) {
	t.Parallel()
	for fields, gets := range map[string]bool{
		`spec {name: "t/a" format: "f"}`:                               true,
		`spec {name: "t/a" format: "f" restoring: "CREATION1"}`:        true,
		`spec {name: "t/a" format: "f" restoring: "restore of table"}`: false,
		`spec {name: "t/a" format: "f"} import_name: "manifest"`:       false,
		`spec {name: "t" format: "f"}`:                                 false,
	} {
		c := NewAtLevel(wire.Level5, 0, 1, nil)
		applyLines(t, c, setTemplate)
		request := "create_table {" + strings.Replace(fields, "CREATION", rules.CreationPrefix, 1) + " unix_seconds: 1000}"
		made := c.Apply(entryOf(t, request))[0].GetTable()
		if made == nil || (made.GetSpec().GetPolicy().GetFanIn() == 4) != gets || (made.GetRetention().GetCutoff() == 890) != gets {
			t.Errorf("%s makes %v", request, made)
		}
	}
}
