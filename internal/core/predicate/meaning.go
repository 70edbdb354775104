package predicate

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Text and bytes are compared as bytes. A test is refused where its author may have meant other rows than that gives.

var uuidPattern = regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)

func (c *Column) checkMeaning(operator tampv1.Operator, value []byte) error {
	orders := !takesList(operator) && operator != tampv1.Operator_OPERATOR_EQUAL && operator != tampv1.Operator_OPERATOR_NOT_EQUAL
	// A shorter value can end a range, as a prefix.
	if c.Width > 0 && (len(value) > c.Width || len(value) < c.Width && !orders) {
		return fmt.Errorf("it has %d bytes, and the column's values have %d", len(value), c.Width)
	}
	if orders && (c.HidesOrder || !partsAlike(c.Categories, value)) {
		return errors.New("its categories have another order than their texts, so name the ones that you mean with IN")
	}
	return nil
}

// partsAlike reports whether a value parts some ordered categories in the same way by their order and by their bytes.
func partsAlike(categories [][]byte, value []byte) bool {
	place := slices.IndexFunc(categories, func(category []byte) bool { return bytes.Equal(category, value) })
	if place < 0 {
		return slices.IsSortedFunc(categories, bytes.Compare)
	}
	for i, category := range categories {
		if (i < place) != (bytes.Compare(category, value) < 0) {
			return false
		}
	}
	return true
}
