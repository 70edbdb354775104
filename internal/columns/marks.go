package columns

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow/ipc"
)

// A mark is what gives a column's stored values their meaning, beyond its type: the integer 650 is a month in 2024 to
// one pandas period and a day in 1971 to another. Nothing converts from one mark to another. Marks are stored, and
// earlier releases make them too, so their text must never change.

// A mark of more characters than this is cut to half as many, and ends in a hash of the whole.
const maxMarkLength = 120

// Polars keeps an Enum's values in one of these keys of a field's metadata.
const polarsEnumKey, olderPolarsEnumKey = "_PL_ENUM_VALUES2", "_PL_ENUM_VALUES"

// pandas makes values up for a null among such intervals.
var integerIntervals = regexp.MustCompile(`^pandas\.interval .*"subtype": *"u?int`)

// markText is a column's, with those of its parts.
func (f *Field) markText() string {
	var marks []string
	f.Walk(func(path string, part *Field) {
		for _, mark := range []string{part.extension(), part.categoriesMark(), part.Calendar} {
			if mark != "" && part != f {
				mark = path + ": " + mark
			}
			marks = append(marks, mark)
		}
	})
	return shorten(joinMarks(append(marks, geoMark(f.Geo), sparkMark(f.Spark))...))
}

// meaning is the mark of one field, without its parts. It is never stored, so it is whole, and can be more exact.
func (f *Field) meaning() string {
	if f.isDefault() {
		return ""
	}
	extension, covering := f.extension(), ""
	if name, text, _ := strings.Cut(extension, " "); strings.HasPrefix(name, "geoarrow.") {
		described := objectOf(text)
		extension = fmt.Sprintf("%s %s %s", name, coordinateSystem(described["crs"]), member[string](described, "edges"))
	}
	if f.Geo["covering"] != nil {
		covering = "covered by " + jsonText(f.Geo["covering"])
	}
	return joinMarks(extension, f.categoriesMark(), f.Calendar, geoMark(f.Geo), covering, sparkMark(f.Spark))
}

func joinMarks(marks ...string) string {
	return strings.Join(slices.DeleteFunc(marks, func(mark string) bool { return mark == "" }), "; ")
}

func (f *Field) extension() string {
	return strings.TrimSuffix(string(f.Metadata[ipc.ExtensionTypeKeyName])+" "+string(f.Metadata[ipc.ExtensionMetadataKeyName]), " ")
}

func (f *Field) enumValues() string {
	return cmp.Or(string(f.Metadata[polarsEnumKey]), string(f.Metadata[olderPolarsEnumKey]))
}

func (f *Field) categoriesMark() string {
	if values := f.enumValues(); values != "" {
		return "enum " + values
	}
	if f.Ordered {
		return "ordered " + string(f.Categories)
	}
	return ""
}

// NeedsCategories reports whether the order of a leaf's values is only in its file's dictionary pages.
func (f *Field) NeedsCategories() bool { return f.Ordered && f.enumValues() == "" }

// OrderedCategories returns nil for a leaf whose values have no order of their own.
func (f *Field) OrderedCategories() [][]byte {
	if !f.Ordered {
		return nil
	}
	categories := [][]byte{}
	for text := cmp.Or(f.enumValues(), string(f.Categories)); ; {
		digits, rest, _ := strings.Cut(text, ";")
		length, err := strconv.ParseUint(digits, 10, 31)
		if err != nil || int(length) > len(rest) {
			return categories
		}
		categories, text = append(categories, []byte(rest[:length])), rest[length:]
	}
}

// HidesOrder reports whether a column's values have an order of their own that only its files tell, as if an earlier release declared it.
func (f *Field) HidesOrder() bool {
	return !f.Ordered && (strings.HasPrefix(f.mark, "enum ") || strings.HasPrefix(f.mark, "ordered "))
}

// EncodeCategories writes each as its length, ";" and its bytes, as polars does.
func EncodeCategories(categories [][]byte) (encoded []byte) {
	for _, category := range categories {
		encoded = fmt.Appendf(encoded, "%d;%s", len(category), category)
	}
	return encoded
}

func shorten(mark string) string {
	// Bytes that are not UTF-8 do not survive the conversion, but count in the hash.
	characters := []rune(mark)
	if len(characters) <= maxMarkLength && string(characters) == mark {
		return mark
	}
	sum := sha256.Sum256([]byte(mark))
	return fmt.Sprintf("%s#%x", string(characters[:min(len(characters), maxMarkLength/2)]), sum[:8])
}
