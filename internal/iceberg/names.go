package iceberg

import (
	"maps"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table's name, up to its last slash, gives the levels of its namespace. Every namespace exists, and is listed while it has a published table.
const (
	defaultNamespace = "default"
	levelSeparator   = "\x1f"
)

// prefixOf returns the start of the names of a namespace's own tables.
func prefixOf(namespace string) string {
	if namespace == defaultNamespace {
		return ""
	}
	return strings.ReplaceAll(namespace, levelSeparator, "/") + "/"
}

func splitName(name string) (namespace []string, table string) {
	levels := strings.Split(name, "/")
	if len(levels) == 1 {
		return []string{defaultNamespace}, name
	}
	return levels[:len(levels)-1], levels[len(levels)-1]
}

func tableName(namespace, table string) (string, error) {
	if strings.Contains(namespace+table, "/") {
		return "", noTable("a slash in a table's name divides its namespaces, so no engine's name for it has one")
	}
	return prefixOf(namespace) + table, nil
}

// table returns the one in the request's path, if the caller may read it.
func (r *request) table() (*tampv1.Table, error) {
	name, err := tableName(r.PathValue("namespace"), r.PathValue("table"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := bounded(r.Context())
	defer cancel()
	table, err := r.caller.GetTable(ctx, name)
	if err != nil {
		return nil, err
	}
	return table, checkPublished(table)
}

func checkPublished(table *tampv1.Table) error {
	if isUnfinished(table) {
		return noTable("the commit that creates the table has not ended")
	} else if reason := catalog.Unpublished(table.GetSpec()); reason != "" {
		return noTable(reason)
	}
	return nil
}

// contents returns the names of the published tables in a namespace, and the namespaces just below it. "" is the top.
func (r *request) contents(namespace string) (tables []object, below [][]string, _ error) {
	var levels []string
	prefix := ""
	if namespace != "" {
		levels, prefix = strings.Split(namespace, levelSeparator), prefixOf(namespace)
	}
	ctx, cancel := bounded(r.Context())
	defer cancel()
	all, err := r.caller.ListTables(ctx, prefix)
	if err != nil {
		return nil, nil, err
	}
	tables, below, children := []object{}, [][]string{}, map[string]bool{}
	for _, table := range all {
		switch in, name := splitName(table.GetSpec().GetName()); {
		case checkPublished(table) != nil, !slices.Equal(in[:min(len(in), len(levels))], levels):
		case len(in) == len(levels):
			tables = append(tables, object{"namespace": in, "name": name})
		default:
			children[in[len(levels)]] = true
		}
	}
	for _, child := range slices.Sorted(maps.Keys(children)) {
		below = append(below, append(slices.Clip(levels), child))
	}
	if namespace == "" && !children[defaultNamespace] {
		below = append(below, []string{defaultNamespace})
	}
	return tables, below, nil
}

func listNamespaces(r *request) error {
	// Some releases of the Java library encode the separator twice.
	_, below, err := r.contents(strings.ReplaceAll(r.URL.Query().Get("parent"), "%1F", levelSeparator))
	if err != nil {
		return err
	}
	return r.answer(object{"namespaces": below})
}

func listTables(r *request) error {
	tables, _, err := r.contents(r.PathValue("namespace"))
	if err != nil {
		return err
	}
	return r.answer(object{"identifiers": tables})
}
