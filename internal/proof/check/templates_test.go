package check

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestACreationMustGiveItsOwnPolicyAndTheRestOfItsTemplate(t *testing.T) {
	templates := &tampv1.TemplateList{Templates: []*tampv1.Template{
		{Prefix: "t/", Policy: &tampv1.Policy{FanIn: 9, Weight: 3}, Retention: &tampv1.Retention{Seconds: 60}},
		{Prefix: "t", Policy: &tampv1.Policy{Weight: 5}},
	}}
	for want, made := range map[string]struct {
		fanIn, weight uint32
		seconds       uint64
	}{"": {2, 3, 60}, "template ignored": {2, 3, 0}, "table not as created": {9, 3, 60}} {
		c := New()
		c.settings = &tampv1.Settings{Templates: templates}
		c.checkCreation(stamp{}, &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t/a", Policy: &tampv1.Policy{FanIn: 2}}}, &tampv1.Table{
			Spec: &tampv1.TableSpec{Policy: &tampv1.Policy{FanIn: made.fanIn, Weight: made.weight}}, Retention: &tampv1.Retention{Seconds: made.seconds},
		})
		got := ""
		for _, v := range c.report.Violations {
			got += v.Rule
		}
		if got != want {
			t.Errorf("a table with %v is judged %q, want %q", made, got, want)
		}
	}
}
