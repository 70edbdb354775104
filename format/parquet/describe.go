package parquet

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/worker"
)

// An unfitError is about a sound file that a table cannot take, or a merge cannot rewrite, without changing a value.
type unfitError struct{ error }

func (unfitError) Is(target error) bool { return target == worker.ErrUnfit }

func unfit(format string, args ...any) error { return unfitError{fmt.Errorf(format, args...)} }

// describeNew is describe for a file that is not yet in a table.
func (p *pass) describeNew(in *input) (*columns.Schema, error) {
	if _, err := p.findNullLists(in); err != nil {
		return nil, err
	}
	// Spark writes microseconds and no Arrow schema, and its far dates do not fit in nanoseconds.
	for _, leaf := range in.leaves {
		if leaf.Type.V != footer.Int96 || leaf.part.arrow != nil {
			continue
		}
		finer, _, err := p.int96Needs(in, leaf)
		if err != nil {
			return nil, err
		}
		leaf.hasWholeMicros = !finer
	}
	return in.describe()
}

// describe returns what a file needs of a table. findNullLists has seen it.
func (in *input) describe() (*columns.Schema, error) {
	if err := in.readCategories(); err != nil {
		return nil, err
	}
	fields := make([]*columns.Field, len(in.columns))
	for i, c := range in.columns {
		if c.hasNullExtension(false) {
			return nil, unfit("column %q must be a list of fixed size, which cannot be null", c.name)
		}
		fields[i] = c.field()
	}
	described, err := columns.Describe(fields, in.allMetadata())
	if err == nil {
		err = in.frame().Check(described)
	}
	if err != nil {
		return nil, unfitError{err}
	}
	described.HasHabits = described.HasHabits || slices.ContainsFunc(in.leaves, (*node).isRawJSON)
	described.HasOlderLists = in.hasOlderLists
	return described, nil
}

func (s *schema) has(column string) bool { return s.column(column) != nil }

func (s *schema) frame() columns.Frame {
	return columns.FrameOf(s.allMetadata()[columns.PandasKey], s.has)
}

// hasNullExtension reports whether an extension type, such as a tensor, rests on a list of fixed size that has nulls.
func (p *part) hasNullExtension(inExtension bool) bool {
	inExtension = inExtension || p.arrow != nil && p.arrow.Metadata.FindKey(ipc.ExtensionTypeKeyName) >= 0
	return inExtension && p.hasNulls || slices.ContainsFunc(p.parts, func(inner *part) bool { return inner.hasNullExtension(inExtension) })
}

// findNullLists marks a file's lists of fixed size that are null in some row, or lie in a struct that is, and returns them.
func (p *pass) findNullLists(in *input) (lists []*part, err error) {
	for _, c := range in.columns {
		c.walk(func(list *part) {
			if _, fixed := list.arrowType().(*arrow.FixedSizeListType); !fixed || err != nil {
				return
			}
			// A list around it that is null or empty has no place for it at all.
			var hasPlace byte
			for above := list.parent; above != nil; above = above.parent {
				if above.kind != columns.Struct {
					hasPlace = max(hasPlace, above.filled)
				}
			}
			// Some writers do not count a null list among its elements' nulls, so the levels are read.
			null := false
			if hasPlace < list.defined {
				err = p.visit(in, list.node.firstLeaf(), func(v *column.Vector) {
					null = null || slices.ContainsFunc(v.Definitions, func(level byte) bool { return hasPlace <= level && level < list.defined })
				})
			}
			if null {
				list.hasNulls, lists = true, append(lists, list)
			}
		})
	}
	return lists, err
}

// isCategorical reports whether Arrow's readers read a leaf into a dictionary. They restore only those of byte arrays.
func (n *node) isCategorical() bool {
	return n.part.arrow != nil && n.Type.V == footer.ByteArray && n.part.arrow.Type.ID() == arrow.DICTIONARY
}

// isPolarsCategorical reports whether polars reads a leaf as one of its own Categoricals, which it can only from codes.
func (n *node) isPolarsCategorical() bool {
	return n.isCategorical() && slices.ContainsFunc(n.part.arrow.Metadata.Keys(), func(key string) bool { return strings.HasPrefix(key, columns.PolarsCategoricalKey) })
}

// hasOrderedCategories reports whether Arrow's readers take the order of a leaf's values from its dictionary pages.
func (n *node) hasOrderedCategories() bool {
	return n.isCategorical() && n.part.arrow.Type.(*arrow.DictionaryType).Ordered
}

// readCategories finds the categories of each leaf whose values are ordered by them.
func (in *input) readCategories() (err error) {
	defer survive(&err)
	for _, leaf := range in.leaves {
		if !leaf.hasOrderedCategories() {
			continue
		}
		f := leaf.part.field()
		leaf.categories = f.OrderedCategories()
		for group := 0; f.NeedsCategories() && group < len(in.groups); group++ {
			entries, onlyCodes, err := column.ReadDictionary(&leaf.stored, in.data, in.chunk(group, leaf))
			if err != nil {
				return fmt.Errorf("reading column %q: %w", leaf.path, err)
			}
			if len(leaf.categories) == 0 {
				leaf.categories = entries
			}
			if !onlyCodes || len(entries) > 0 && !slices.EqualFunc(entries, leaf.categories, bytes.Equal) {
				return unfit("column %q has ordered categories, but no one dictionary that gives their order; store it as text", leaf.path)
			}
		}
	}
	return nil
}
