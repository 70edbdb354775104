package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableTemplateCmd struct {
	List   templateListCmd   `cmd:"" default:"withargs" aliases:"ls" help:"List the templates. This is the default."`
	Set    templateSetCmd    `cmd:"" help:"Make or replace the template for a prefix."`
	Remove templateRemoveCmd `cmd:"" help:"Remove a template. Tables keep what it gave them."`
}

type templateListCmd struct {
	connectFlags
	jsonFlag
}

func (c *templateListCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		node, err := conn.Status(ctx)
		templates := node.GetSettings().GetTemplates().GetTemplates()
		switch {
		case err != nil:
			return err
		case c.JSON:
			return printJSONLines(out.stdout, templates)
		case len(templates) == 0:
			fmt.Fprintln(out.stderr, `No templates found. Make one with "tamp table template set PREFIX".`)
			return nil
		}
		g := newGrid(out.stdout, "PREFIX", "NEW TABLES GET")
		for _, t := range templates {
			g.row(t.Prefix, describeTemplate(t))
		}
		return g.flush()
	})
}

type templateSetCmd struct {
	Prefix       string        `arg:"" help:"The start of the new tables' names."`
	Retain       *period       `placeholder:"TIME" group:"Changes" help:"How long to keep a window after its end, such as 12h or 30d, or off. At first off."`
	WindowLength *windowLength `placeholder:"TIME" group:"Changes" help:"How long each window is, unless the table ties its windows to a column. Give 0 if windows are named by their end."`
	policyFlags  `group:"Changes"`
	connectFlags
}

func (*templateSetCmd) Help() string {
	return "A table that is created under the prefix gets these settings, except those that its creator gives. If several prefixes match, only the longest counts. " +
		`Imported and restored tables get none. To change tables that exist, give --prefix to "tamp table alter" or "tamp table retain".`
}

func (c *templateSetCmd) Run(ctx context.Context, out *console) error {
	template := &tampv1.Template{Prefix: c.Prefix}
	if policy := c.policy(); proto.Size(policy) > 0 {
		template.Policy = policy
	}
	switch retains := c.Retain != nil && *c.Retain != 0; {
	case retains && c.WindowLength == nil:
		return errNoWindowLength
	case retains:
		template.Retention = &tampv1.Retention{Seconds: uint64(*c.Retain), WindowSeconds: uint64(*c.WindowLength)}
	case c.WindowLength != nil:
		template.Retention = retentionOff(*c.WindowLength)
	case c.Retain == nil && template.Policy == nil:
		return usagef(`the template has no settings; give a flag, such as --fan-in 4 or --retain 30d. See "tamp table template set --help".`)
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		var replaced *tampv1.Template
		err := editTemplates(ctx, conn, func(templates []*tampv1.Template) []*tampv1.Template {
			templates, replaced = withoutTemplate(templates, c.Prefix)
			return append(templates, template)
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "New tables whose names start with %q get %s. No table that exists was changed.\n", c.Prefix, describeTemplate(template))
		if replaced != nil && !proto.Equal(replaced, template) {
			fmt.Fprintf(out.stdout, "This replaces a template that gave %s.\n", describeTemplate(replaced))
		}
		return nil
	})
}

type templateRemoveCmd struct {
	Prefix string `arg:"" help:"The template's prefix."`
	connectFlags
}

func (c *templateRemoveCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		var removed *tampv1.Template
		err := editTemplates(ctx, conn, func(templates []*tampv1.Template) []*tampv1.Template {
			templates, removed = withoutTemplate(templates, c.Prefix)
			return templates
		})
		if err != nil {
			return err
		}
		if removed == nil {
			return fmt.Errorf(`no template has the prefix %q; see "tamp table template list"`, c.Prefix)
		}
		fmt.Fprintf(out.stdout, "The template for %q is removed. Tables keep what it gave them.\n", c.Prefix)
		return nil
	})
}

func withoutTemplate(templates []*tampv1.Template, prefix string) (rest []*tampv1.Template, removed *tampv1.Template) {
	i := slices.IndexFunc(templates, func(t *tampv1.Template) bool { return t.Prefix == prefix })
	if i < 0 {
		return templates, nil
	}
	removed = templates[i]
	return slices.Delete(templates, i, i+1), removed
}

// editTemplates edits the list again if someone else has changed the settings meanwhile, so that neither change is lost.
func editTemplates(ctx context.Context, conn *connection, edit func([]*tampv1.Template) []*tampv1.Template) error {
	var refusal error
	for tried := uint64(0); ; {
		settings, err := conn.Configure(ctx, nil)
		if err != nil {
			return err
		}
		if refusal != nil && settings.GetRevision() == tried {
			return refusal
		}
		list := &tampv1.TemplateList{Templates: edit(proto.CloneOf(settings.GetTemplates()).GetTemplates())}
		slices.SortFunc(list.Templates, func(a, b *tampv1.Template) int { return cmp.Compare(a.Prefix, b.Prefix) })
		if proto.Equal(list, cmp.Or(settings.GetTemplates(), &tampv1.TemplateList{})) {
			return nil
		}
		tried = settings.GetRevision()
		_, refusal = conn.Configure(ctx, &tampv1.Settings{Templates: list, Revision: tried})
		if !client.IsRefused(refusal, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			return refusal
		}
	}
}

// pausedTemplates returns the templates under a prefix whose retention a recovery has paused.
func pausedTemplates(settings *tampv1.Settings, prefix string) []*tampv1.Template {
	return slices.DeleteFunc(slices.Clone(settings.GetTemplates().GetTemplates()), func(t *tampv1.Template) bool {
		return !t.GetRetention().GetPaused() || !strings.HasPrefix(t.Prefix, prefix)
	})
}

// resumeTemplates resumes those of some templates that are still as they were seen.
func resumeTemplates(ctx context.Context, conn *connection, paused []*tampv1.Template) error {
	if len(paused) == 0 {
		return nil
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	return editTemplates(ctx, conn, func(templates []*tampv1.Template) []*tampv1.Template {
		for _, t := range templates {
			if slices.ContainsFunc(paused, func(seen *tampv1.Template) bool { return proto.Equal(seen, t) }) {
				t.Retention.Paused = false
			}
		}
		return templates
	})
}

// describeTemplate names each setting as its flag does.
func describeTemplate(t *tampv1.Template) string {
	var parts []string
	add := func(isSet bool, name string, value any) {
		if isSet {
			parts = append(parts, fmt.Sprint(name, " ", value))
		}
	}
	r, p := t.GetRetention(), cmp.Or(t.GetPolicy(), &tampv1.Policy{})
	add(r.GetSeconds() != 0, "retention", period(r.GetSeconds()))
	add(r.GetWindowSeconds() != 0, "window-length", words.Period(r.GetWindowSeconds()))
	add(p.FanIn != 0, "fan-in", p.FanIn)
	add(p.Weight != 0, "weight", p.Weight)
	add(p.FullRunBytes != 0, "full-run-size", byteSize(p.FullRunBytes))
	add(p.TargetFileBytes != 0, "target-file-size", byteSize(p.TargetFileBytes))
	add(p.QuietMs != 0, "quiet-after", milliseconds(p.QuietMs))
	add(p.PurgeMs != 0, "purge-within", milliseconds(p.PurgeMs))
	add(p.TargetRuns != 0, "target-runs", p.TargetRuns)
	add(p.MaxBacklogRuns != 0, "max-backlog", p.MaxBacklogRuns)
	add(p.MaxBacklogBytes != 0, "max-backlog-size", byteSize(p.MaxBacklogBytes))
	add(p.GetLeaveFullRuns(), "full-runs", "leave")
	add(p.GetOwnPlanner(), "planner", "own")
	if layout := describeLayout(p.Layout); layout != "" {
		parts = append(parts, layout)
	}
	text := cmp.Or(strings.Join(parts, ", "), "the default settings")
	if r.GetPaused() {
		text += `, with the retention PAUSED by a recovery until "tamp recover --finish" or "tamp resume --retention"`
	}
	return text
}
