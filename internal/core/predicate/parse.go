package predicate

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Parse reads a predicate that is written as in SQL:
//
//	user = 'u3' AND (ts < '2026-01-31' OR "cpu load" NOT IN (1, 2.5) OR host IS NULL)
//
// It also takes BETWEEN, NOT, TRUE, FALSE, and bytes as x'00ff'. Names keep their case.
func Parse(text string) (*tampv1.Predicate, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("the predicate takes %d bytes, and the limit is %d", len(text), MaxBytes)
	}
	if !utf8.ValidString(text) {
		return nil, errors.New("the predicate is not UTF-8; write bytes as in x'00ff'")
	}
	p := &parser{rest: text}
	p.advance()
	parsed := p.anyOf(1)
	if p.rest != "" {
		p.fail("AND, OR or the end")
	}
	if p.err != nil {
		return nil, p.err
	}
	return parsed, nil
}

// A Request may have a filter, typed or as text.
type Request interface {
	GetFilter() *tampv1.Predicate
	GetWhere() string
}

// FilterOf returns nil for a request that has none.
func FilterOf(req Request) (*tampv1.Predicate, error) {
	switch {
	case req.GetWhere() == "":
		return req.GetFilter(), nil
	case req.GetFilter() != nil:
		return nil, errors.New("give filter or where, not both")
	}
	return Parse(req.GetWhere())
}

// After an error, a parser has no more tokens.
type parser struct {
	// rest starts with token, which is empty if none can be read.
	rest, token string
	err         error
}

// A number takes any letters after it, so that "1and" is an error.
var tokenPattern = regexp.MustCompile(`^([xX]?'([^']|'')*'|"([^"]|"")*"|[-+]?[\d.]([eE][-+]|[\w.])*|[\pL_][\pL\d_]*|[<>!=]=|<>|[<>=(),])`)

func (p *parser) advance() (taken string) {
	taken, p.rest = p.token, strings.TrimSpace(p.rest[len(p.token):])
	p.token = tokenPattern.FindString(p.rest)
	return taken
}

func (p *parser) fail(wanted string) {
	switch {
	case p.err != nil:
	case p.rest == "":
		p.err = fmt.Errorf("the predicate ends where it needs %s", wanted)
	case p.token == "" && strings.ContainsAny(p.rest[:1], `'"`):
		p.err = fmt.Errorf("the predicate has a quote that is not closed, at %.30q", p.rest)
	default:
		p.err = fmt.Errorf("the predicate needs %s at %.30q", wanted, p.rest)
	}
	p.rest, p.token = "", ""
}

func (p *parser) take(token string) bool {
	return strings.EqualFold(p.token, token) && p.advance() != ""
}

func (p *parser) expect(token string) {
	if !p.take(token) {
		p.fail(`"` + token + `"`)
	}
}

func (p *parser) anyOf(depth int) *tampv1.Predicate {
	return p.joined(tampv1.Operator_OPERATOR_OR, func() *tampv1.Predicate {
		return p.joined(tampv1.Operator_OPERATOR_AND, func() *tampv1.Predicate { return p.term(depth) })
	})
}

func (p *parser) joined(operator tampv1.Operator, operand func() *tampv1.Predicate) *tampv1.Predicate {
	operands := []*tampv1.Predicate{operand()}
	for p.take(spellings[operator]) {
		operands = append(operands, operand())
	}
	if len(operands) == 1 {
		return operands[0]
	}
	return &tampv1.Predicate{Operator: operator, Operands: operands}
}

func (p *parser) term(depth int) *tampv1.Predicate {
	switch {
	case depth > MaxDepth:
		p.rest, p.token, p.err = "", "", errTooDeep
	case p.take("NOT"):
		return negate(p.term(depth + 1))
	case p.take("("):
		defer p.expect(")")
		return p.anyOf(depth + 1)
	}
	column := p.name()
	if p.take("IS") {
		defer p.expect("NULL")
		return p.negatable(func() *tampv1.Predicate { return test(column, tampv1.Operator_OPERATOR_IS_NULL) })
	}
	if operator, ok := comparisons[p.token]; ok {
		p.advance()
		return test(column, operator, p.value())
	}
	return p.negatable(func() *tampv1.Predicate { return p.listOrRange(column) })
}

var comparisons = map[string]tampv1.Operator{
	"=": tampv1.Operator_OPERATOR_EQUAL, "==": tampv1.Operator_OPERATOR_EQUAL,
	"!=": tampv1.Operator_OPERATOR_NOT_EQUAL, "<>": tampv1.Operator_OPERATOR_NOT_EQUAL,
	"<": tampv1.Operator_OPERATOR_LESS, "<=": tampv1.Operator_OPERATOR_LESS_OR_EQUAL,
	">": tampv1.Operator_OPERATOR_GREATER, ">=": tampv1.Operator_OPERATOR_GREATER_OR_EQUAL,
}

func test(column string, operator tampv1.Operator, values ...*tampv1.Value) *tampv1.Predicate {
	return &tampv1.Predicate{Operator: operator, Column: column, Values: values}
}

func (p *parser) negatable(read func() *tampv1.Predicate) *tampv1.Predicate {
	if p.take("NOT") {
		return negate(read())
	}
	return read()
}

// negate is SQL's NOT: a null still passes no comparison.
func negate(p *tampv1.Predicate) *tampv1.Predicate {
	p.Operator = opposite(p.GetOperator())
	for _, operand := range p.GetOperands() {
		negate(operand)
	}
	return p
}

func (p *parser) listOrRange(column string) *tampv1.Predicate {
	if p.take("BETWEEN") {
		from := test(column, tampv1.Operator_OPERATOR_GREATER_OR_EQUAL, p.value())
		p.expect("AND")
		to := test(column, tampv1.Operator_OPERATOR_LESS_OR_EQUAL, p.value())
		return &tampv1.Predicate{Operator: tampv1.Operator_OPERATOR_AND, Operands: []*tampv1.Predicate{from, to}}
	}
	if !p.take("IN") {
		p.fail("a comparison, IN, BETWEEN or IS NULL")
	}
	p.expect("(")
	values := []*tampv1.Value{p.value()}
	for p.take(",") {
		values = append(values, p.value())
	}
	p.expect(")")
	return test(column, tampv1.Operator_OPERATOR_IN, values...)
}

func unquoted(token string) string {
	quote := token[:1]
	return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote)
}

func (p *parser) name() string {
	if strings.HasPrefix(p.token, `"`) {
		return unquoted(p.advance())
	}
	if p.token == "" || isKeyword(p.token) || strings.HasSuffix(p.token, "'") || strings.ContainsAny(p.token[:1], "-+.0123456789<>!=(),") {
		p.fail("a column's name")
	}
	return p.advance()
}

func (p *parser) value() *tampv1.Value {
	// SQL may name a literal's type, which here the column decides.
	typed := p.take("TIMESTAMP") || p.take("TIMESTAMPTZ") || p.take("DATE") || p.take("TIME")
	switch upper := strings.ToUpper(p.token); {
	case strings.HasPrefix(upper, "'"):
		return &tampv1.Value{Value: &tampv1.Value_Text{Text: unquoted(p.advance())}}
	case typed:
	case upper == "TRUE", upper == "FALSE":
		p.advance()
		return &tampv1.Value{Value: &tampv1.Value_Boolean{Boolean: upper == "TRUE"}}
	case upper == "NULL":
		p.fail("IS NULL, since nothing equals a null,")
	case decimalPattern.MatchString(upper):
		return &tampv1.Value{Value: &tampv1.Value_Decimal{Decimal: p.advance()}}
	case strings.HasPrefix(upper, "X'"):
		if data, err := hex.DecodeString(unquoted(p.token[1:])); err == nil {
			p.advance()
			return &tampv1.Value{Value: &tampv1.Value_Binary{Binary: data}}
		}
		p.fail("pairs of hexadecimal digits")
	}
	p.fail("a value, such as 5 or 'text',")
	return nil
}
