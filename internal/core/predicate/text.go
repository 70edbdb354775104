package predicate

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var spellings = map[tampv1.Operator]string{
	tampv1.Operator_OPERATOR_AND: "AND", tampv1.Operator_OPERATOR_OR: "OR",
	tampv1.Operator_OPERATOR_EQUAL: "=", tampv1.Operator_OPERATOR_NOT_EQUAL: "!=",
	tampv1.Operator_OPERATOR_LESS: "<", tampv1.Operator_OPERATOR_GREATER_OR_EQUAL: ">=",
	tampv1.Operator_OPERATOR_GREATER: ">", tampv1.Operator_OPERATOR_LESS_OR_EQUAL: "<=",
	tampv1.Operator_OPERATOR_IN: "IN", tampv1.Operator_OPERATOR_NOT_IN: "NOT IN",
	tampv1.Operator_OPERATOR_IS_NULL: "IS NULL", tampv1.Operator_OPERATOR_IS_NOT_NULL: "IS NOT NULL",
}

// opposite relies on the operators being numbered in pairs.
func opposite(o tampv1.Operator) tampv1.Operator { return ((o - 1) ^ 1) + 1 }

func joins(o tampv1.Operator) bool { return min(o, opposite(o)) == tampv1.Operator_OPERATOR_AND }

func takesList(o tampv1.Operator) bool { return min(o, opposite(o)) == tampv1.Operator_OPERATOR_IN }

func testsNull(o tampv1.Operator) bool {
	return min(o, opposite(o)) == tampv1.Operator_OPERATOR_IS_NULL
}

// Format writes a predicate for people, in the syntax of [Parse].
func Format(p *tampv1.Predicate) string {
	var parts []string
	operator := " " + spellings[p.GetOperator()]
	if joins(p.GetOperator()) {
		for _, operand := range p.GetOperands() {
			text := Format(operand)
			if joins(operand.GetOperator()) {
				text = "(" + text + ")"
			}
			parts = append(parts, text)
		}
		return strings.Join(parts, operator+" ")
	}
	for _, value := range p.GetValues() {
		parts = append(parts, formatValue(value))
	}
	values := strings.Join(parts, ", ")
	if takesList(p.GetOperator()) {
		values = "(" + values + ")"
	}
	return strings.TrimSuffix(formatName(p.GetColumn())+operator+" "+values, " ")
}

var (
	plainName = regexp.MustCompile(`^[A-Za-z_]\w*$`)
	keywords  = []string{"AND", "OR", "NOT", "IN", "IS", "NULL", "BETWEEN", "TRUE", "FALSE"}
)

func isKeyword(word string) bool { return slices.Contains(keywords, strings.ToUpper(word)) }

func formatName(name string) string {
	if plainName.MatchString(name) && !isKeyword(name) {
		return name
	}
	return quoted(name, `"`)
}

func quoted(text, quote string) string {
	return quote + strings.ReplaceAll(text, quote, quote+quote) + quote
}

func formatValue(v *tampv1.Value) string {
	switch v.GetValue().(type) {
	case nil:
		return "NULL"
	case *tampv1.Value_Boolean:
		return strings.ToUpper(strconv.FormatBool(v.GetBoolean()))
	case *tampv1.Value_Binary:
		return "x'" + hex.EncodeToString(v.GetBinary()) + "'"
	case *tampv1.Value_Time:
		return quoted(time.Unix(v.GetTime().GetSeconds(), int64(v.GetTime().GetNanos())).UTC().Format(time.RFC3339Nano), "'")
	}
	if text := digitsOf(v); v.GetText() != "" || !decimalPattern.MatchString(text) {
		return quoted(text, "'")
	}
	return digitsOf(v)
}
