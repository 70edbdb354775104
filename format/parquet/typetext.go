package parquet

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/parquet-go/parquet-go/deprecated"
	footer "github.com/parquet-go/parquet-go/format"
)

var repetitionTexts = map[footer.FieldRepetitionType]string{footer.Required: " NOT NULL", footer.Repeated: " REPEATED"}

// text names a type as format/parquet/README.md does. Two columns with the same text have the same levels, whichever
// program wrote them.
func (n *node) text() string {
	if n.isLeaf() {
		return n.leafText() + repetitionTexts[n.repetition()]
	}
	return n.groupText() + repetitionTexts[n.repetition()]
}

func (n *node) groupText() string {
	// Writers differ in what they call the inner parts of a list or a map, so those names are left out.
	switch inner := n.contents(); len(inner) {
	case 1:
		size := ""
		if fixed, ok := n.arrowValueType().(*arrow.FixedSizeListType); ok {
			size = fmt.Sprintf("(%d)", fixed.Len())
		}
		return fmt.Sprintf("LIST%s<%s>", size, inner[0].text())
	case 2:
		return fmt.Sprintf("MAP<%s, %s>", inner[0].text(), inner[1].text())
	}
	kind := "STRUCT"
	if n.logical != nil {
		kind += "/" + n.logical.String()
	}
	fields := make([]string, len(n.children))
	for i, child := range n.children {
		fields[i] = `"` + strings.ReplaceAll(child.Name, `"`, `""`) + `" ` + child.text()
	}
	return kind + "<" + strings.Join(fields, ", ") + ">"
}

func (n *node) leafText() string {
	physical := n.Type.V.String()
	if n.Type.V == footer.FixedLenByteArray {
		physical = fmt.Sprintf("FIXED(%d)", n.TypeLength.V)
	}
	if annotation := n.annotation(); annotation != "" {
		return physical + "/" + annotation
	}
	return physical
}

func (n *node) annotation() string {
	// Only the Arrow schema says that an integer is a duration, and in what unit.
	if duration, ok := n.arrowValueType().(*arrow.DurationType); ok {
		return fmt.Sprintf("DURATION(%s)", duration.Unit)
	}
	switch t := n.logical.(type) {
	case nil:
		if n.is(deprecated.Interval) {
			return "INTERVAL"
		}
		return ""
	case *footer.IntType:
		if !t.IsSigned {
			return fmt.Sprintf("UINT%d", t.BitWidth)
		}
		if t.BitWidth < 32 {
			return fmt.Sprintf("INT%d", t.BitWidth)
		}
		return ""
	case *footer.DecimalType:
		return fmt.Sprintf("DECIMAL(%d,%d)", t.Precision, t.Scale)
	case *footer.TimeType:
		return timeText("TIME", t.Unit, t.IsAdjustedToUTC, "")
	case *footer.TimestampType:
		zone := ""
		if timestamp, ok := n.arrowValueType().(*arrow.TimestampType); ok {
			zone = timestamp.TimeZone
		}
		return timeText("TIMESTAMP", t.Unit, t.IsAdjustedToUTC, zone)
	default:
		return t.String()
	}
}

func timeText(kind string, unit footer.TimeUnit, adjusted bool, zone string) string {
	if adjusted {
		return fmt.Sprintf("%s(%s,%s)", kind, &unit, cmp.Or(zone, "UTC"))
	}
	return fmt.Sprintf("%s(%s)", kind, &unit)
}
