package disaster

import "testing"

// wantTemplate creates a table under the prefix "new/", and checks what its template gave it.
func (o operator) wantTemplate(table string, paused bool) {
	o.t.Helper()
	made := o.table(o.createTable("new/" + table))
	if r := made.GetRetention(); made.GetSpec().GetPolicy().GetWeight() != 3 || r.GetSeconds() != 30*24*3600 || r.GetPaused() != paused {
		o.t.Errorf("the new table is %v, want the template's weight and retention (paused: %t)", made, paused)
	}
	status, err := o.client().Status(o.ctx)
	if templates := status.GetSettings().GetTemplates().GetTemplates(); err != nil || len(templates) != 1 {
		o.t.Errorf("the templates are %v, want one; error %v", templates, err)
	}
}

// Each of these goes on from a state after which the template's retention may have been lengthened.
func TestATemplateSurvivesARecoveryAndACloneWithItsRetentionPaused(t *testing.T) {
	r := startWithATable(t, oneNode)
	r.tamp("table", "template", "set", "new/", "--weight", "3", "--retain", "30d", "--window-length", "1h")
	r.wantTemplate("first", false)

	clone := r.spare()
	r.tamp(cloneOnto(clone)...)
	clone.wantTemplate("cloned", true)
	clone.tamp("resume", "--retention", "--all")
	clone.wantTemplate("resumed", false)

	r.awaitShipped()
	r.returnTo(nil)
	r.recover(r.store.asSource())
	r.wantTemplate("recovered", true)
	r.recover([]string{"--finish"}, `Resume the retention of 30d that new tables get if their names start with "new/"`)
	r.wantTemplate("finished", false)
}
