package check

import (
	"strings"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// checkCreation demands that a table has the policy that its creator gave, and the rest from its template.
// The templates are those of the history's settings. A table that has been altered may have other settings, so only the first part holds for it.
func (c *Checker) checkCreation(at stamp, request *tampv1.CreateTableRequest, made *tampv1.Table) {
	name, has := request.GetSpec().GetName(), made.GetSpec().GetPolicy()
	var template *tampv1.Template
	for _, t := range c.settings.GetTemplates().GetTemplates() {
		if strings.HasPrefix(name, t.GetPrefix()) && len(t.GetPrefix()) > len(template.GetPrefix()) {
			template = t
		}
	}
	want := &tampv1.Policy{}
	proto.Merge(want, has)
	if template != nil && c.name(name).altered > at.received && request.GetImportName() == "" && request.GetSpec().GetRestoring() == "" {
		c.verified("tables from templates")
		proto.Merge(want, template.GetPolicy())
		if made.GetRetention().GetSeconds() != template.GetRetention().GetSeconds() {
			c.violate(2, "template ignored", by(at), "table %q was created with the retention %v, under the template %v", name, made.GetRetention(), template)
		}
	}
	if proto.Merge(want, request.GetSpec().GetPolicy()); proto.Size(want) > 0 && !proto.Equal(want, has) {
		c.violate(6, "table not as created", by(at), "the creation of table %q was answered with the policy %v, and not %v", name, has, want)
	}
}
