package parquet

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// Polars keeps an Enum's values in one of these keys of a field's metadata, each as its length, ";" and its bytes.
const polarsEnumKey, olderPolarsEnumKey = "_PL_ENUM_VALUES2", "_PL_ENUM_VALUES"

func (n *node) arrowMetadata(key string) string {
	if n.arrow == nil {
		return ""
	}
	value, _ := n.arrow.Metadata.GetValue(key)
	return value
}

func (n *node) enumValues() string {
	return cmp.Or(n.arrowMetadata(polarsEnumKey), n.arrowMetadata(olderPolarsEnumKey))
}

// isCategorical reports whether Arrow's readers read a leaf into a dictionary. They restore only those of byte arrays.
func (n *node) isCategorical() bool {
	return n.arrow != nil && n.Type.V == footer.ByteArray && n.arrow.Type.ID() == arrow.DICTIONARY
}

// isPolarsCategorical reports whether polars reads a leaf as one of its own Categoricals, which it can only from codes.
func (n *node) isPolarsCategorical() bool {
	return n.isCategorical() && slices.ContainsFunc(n.arrow.Metadata.Keys(), func(key string) bool { return strings.HasPrefix(key, "_PL_CATEGORICAL") })
}

// hasOrderedCategories reports whether Arrow's readers take the order of a leaf's values from its dictionary pages.
func (n *node) hasOrderedCategories() bool {
	return n.isCategorical() && n.arrow.Type.(*arrow.DictionaryType).Ordered
}

// readCategories finds the categories of each leaf whose values are ordered by them.
func (in *input) readCategories() (err error) {
	defer survive(&err)
	for _, leaf := range in.leaves {
		if !leaf.hasOrderedCategories() {
			continue
		}
		leaf.categories = parseEnum(leaf.enumValues())
		for group := 0; leaf.enumValues() == "" && group < len(in.groups); group++ {
			entries, onlyCodes, err := column.ReadDictionary(&leaf.stored, in.data, in.chunk(group, leaf))
			if err != nil {
				return fmt.Errorf("reading column %q: %w", leaf.path, err)
			}
			if len(leaf.categories) == 0 {
				leaf.categories = entries
			}
			if !onlyCodes || len(entries) > 0 && !slices.EqualFunc(entries, leaf.categories, bytes.Equal) {
				return fmt.Errorf("%w: its column %q has ordered categories, but no one dictionary that gives their order; store it as text",
					format.ErrUnsupported, leaf.path)
			}
		}
	}
	return nil
}

func parseEnum(text string) [][]byte {
	categories := [][]byte{}
	for {
		digits, rest, _ := strings.Cut(text, ";")
		length, err := strconv.ParseUint(digits, 10, 31)
		if err != nil || int(length) > len(rest) {
			return categories
		}
		categories, text = append(categories, []byte(rest[:length])), rest[length:]
	}
}

func (n *node) categoriesMark() string {
	if values := n.enumValues(); values != "" {
		return "enum " + values
	}
	if !n.hasOrderedCategories() {
		return ""
	}
	mark := []byte("ordered ")
	for _, category := range n.categories {
		mark = fmt.Appendf(mark, "%d;%s", len(category), category)
	}
	return string(mark)
}
