package rules

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The templates are part of the settings, which every status carries.
const maxTemplates = 64

// CheckTemplates reports why a cluster cannot have these templates for new tables.
func CheckTemplates(list *tampv1.TemplateList) error {
	if err := atMost("the number of templates", len(list.GetTemplates()), maxTemplates); err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, t := range list.GetTemplates() {
		if err := checkName("a template's prefix", t.GetPrefix()); err != nil {
			return err
		}
		if seen[t.GetPrefix()] {
			return fmt.Errorf("two templates have the prefix %q", t.GetPrefix())
		}
		seen[t.GetPrefix()] = true
		if err := checkTemplate(t); err != nil {
			return fmt.Errorf("the template for %q is not valid: %w", t.GetPrefix(), err)
		}
	}
	return nil
}

func checkTemplate(t *tampv1.Template) error {
	r := t.GetRetention()
	if r.GetCutoff() != 0 {
		return errors.New("its retention has a cutoff, and each table gets its own: leave that out")
	}
	return cmp.Or(checkPolicy(t.GetPolicy()), atMost("the retention in seconds", r.GetSeconds(), maxRetentionSeconds),
		atMost("the window's length in seconds", r.GetWindowSeconds(), maxRetentionSeconds))
}

// TemplateFor returns the template with the longest prefix of a table's name, or nil.
func TemplateFor(settings *tampv1.Settings, table string) (found *tampv1.Template) {
	for _, t := range settings.GetTemplates().GetTemplates() {
		if strings.HasPrefix(table, t.GetPrefix()) && len(t.GetPrefix()) > len(found.GetPrefix()) {
			found = t
		}
	}
	return found
}

// WithTemplatesPaused returns the templates for a cluster that goes on from an earlier state.
// A change that it has lost may have lengthened a template's retention, or ended it.
func WithTemplatesPaused(list *tampv1.TemplateList) *tampv1.TemplateList {
	list = proto.CloneOf(list)
	for _, t := range list.GetTemplates() {
		if t.GetRetention().GetSeconds() != 0 {
			t.Retention.Paused = true
		}
	}
	return list
}
