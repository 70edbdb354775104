package parquet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
)

// union returns the schema of a merge's outputs. The inputs are oldest first, and their declarations have been
// admitted together. Columns and fields are in the order of their first appearance.
func union(inputs []*schema) (*schema, error) {
	roots := make([]*node, len(inputs))
	for i, input := range inputs {
		roots[i] = input.root
	}
	root, metadata := unionNode(roots, false, false), unionMetadata(inputs)
	if slices.ContainsFunc(inputs, func(s *schema) bool { return s.arrow != nil }) {
		// Readers match an Arrow schema to the columns by position, so it must cover them all.
		var fields []arrow.Field
		for _, column := range root.children {
			fields = append(fields, *column.arrow)
		}
		text, err := encodeArrow(arrow.NewSchema(fields, new(metadata.toArrow())))
		if err != nil {
			return nil, err
		}
		metadata = metadata.with(arrowKey, text)
	}
	var elements []element
	var leaves []*node
	root.walk(func(n *node) {
		elements = append(elements, n.element)
		if n.isLeaf() {
			leaves = append(leaves, n)
		}
	})
	out, err := newSchema(elements, metadata)
	for i := 0; err == nil && i < len(leaves); i++ {
		out.leaves[i].categories = leaves[i].categories
	}
	return out, err
}

// unionNode joins the nodes that have one path in different inputs. lacking says that some input's rows have no such
// node, although they have its parent, and padded that this holds for the node or for one above it.
func unionNode(nodes []*node, lacking, padded bool) *node {
	typed := slices.DeleteFunc(slices.Clone(nodes), (*node).untyped)
	if len(typed) == 0 {
		typed = nodes[:1]
	}
	model := slices.MaxFunc(typed, func(a, b *node) int { return cmp.Compare(a.capacity(), b.capacity()) })
	out := &node{element: model.element, logical: model.logical, categories: model.categories}
	for _, n := range nodes {
		if n.FieldID.Valid && n.FieldID.V >= 0 {
			out.FieldID = n.FieldID
		}
		if lacking || n.repetition() != out.repetition() && n.parent != nil {
			out.RepetitionType.Set(footer.Optional)
		}
	}
	padded = padded || lacking || len(typed) < len(nodes)
	out.children = unionChildren(typed, padded)
	if !out.isLeaf() {
		out.NumChildren.Set(int32(len(out.children)))
	}
	if model.parent != nil {
		out.arrow = new(out.unionArrowField(typed, padded))
	}
	return out
}

func unionChildren(parents []*node, padded bool) (children []*node) {
	var paths []string
	byPath := map[string][]*node{}
	for _, parent := range parents {
		for _, child := range parent.children {
			if byPath[child.path] == nil {
				paths = append(paths, child.path)
			}
			byPath[child.path] = append(byPath[child.path], child)
		}
	}
	for _, path := range paths {
		children = append(children, unionNode(byPath[path], len(byPath[path]) < len(parents), padded))
	}
	return children
}

// capacity ranks the ways of storing one decimal type. Each can be turned into any that ranks higher.
func (n *node) capacity() int {
	switch {
	case !n.isLeaf() || !n.stored.HasTexts():
		return n.stored.Width
	case n.stored.Width == 0:
		return math.MaxInt
	default:
		return 8 + n.stored.Width
	}
}

// checkKept fails unless an output's metadata gives an input's columns the meaning that they had. Marks that agree
// column by column may still not fit in one file, which has one calendar for all its columns.
func checkKept(input, output *schema) error {
	before, after := input.marks(), output.marks()
	for _, column := range input.root.children {
		name := column.Name
		if before[name] != "" && strings.Contains(column.text(), "LIST(") && !strings.Contains(output.column(name).text(), "LIST(") {
			return fmt.Errorf("%w: its column %q must be a list of fixed size, which cannot be null in any file's rows", format.ErrUnsupported, name)
		}
		if before[name] != after[name] && !column.untyped() {
			return fmt.Errorf("%w: beside the other inputs' columns, the mark of its column %q would change from %q to %q",
				format.ErrUnsupported, name, before[name], after[name])
		}
	}
	if before, after := input.allMetadata().object(geoKey), output.allMetadata().object(geoKey); before != nil && jsonText(before["primary_column"]) != jsonText(after["primary_column"]) {
		return fmt.Errorf("%w: its primary geometry is %v, and that of the other inputs is %v", format.ErrUnsupported, before["primary_column"], after["primary_column"])
	}
	return checkTimesKept(input, output)
}
