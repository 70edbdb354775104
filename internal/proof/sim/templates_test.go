package sim

import (
	"io"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Every table is created under a template, also after a drop, a takeover or a restore. The creator's own fan-in wins.
func TestTablesGetTheirTemplate(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-12", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		if seed%2 == 0 {
			w.planDisasters()
		}
		list := &tampv1.TemplateList{}
		for _, spec := range w.plan.tables {
			list.Templates = append(list.Templates, &tampv1.Template{
				Prefix: spec.GetName(), Policy: &tampv1.Policy{Weight: 3, FanIn: 77}, Retention: &tampv1.Retention{Seconds: 86_400, WindowSeconds: 3600},
			})
		}
		w.plan.genesis.Settings.Templates = list
		w.watch(func(*tampv1.Call) {}, func(w *world) {
			for _, spec := range w.plan.tables {
				c := w.peek(spec)
				if c == nil || c.Reader().Table(spec.GetName()) == nil {
					continue
				}
				policy, templates := c.Reader().Table(spec.GetName()).Spec().GetPolicy(), c.Reader().Settings().GetTemplates().GetTemplates()
				if policy.GetWeight() != 3 || policy.GetFanIn() != spec.GetPolicy().GetFanIn() || len(templates) != len(list.Templates) {
					w.fail("table %s has the policy %v, and its shard has the templates %v", spec.GetName(), policy, templates)
				} else if templates[0].GetRetention().GetPaused() {
					w.reach("templates paused")
				}
			}
		})
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"checked: tables from templates", "templates paused"})
	}
}
