package main

import (
	"fmt"
	"go/ast"
	"go/types"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var ofTheCatalog = regexp.MustCompile(`«\.(\w+)`)

// methodsOf returns the source of the methods through which other packages read a wall's State.
func (c *carver) methodsOf(w *wall, into *file) string {
	describe := func(t types.Type) string {
		text := types.TypeString(t, func(p *types.Package) string {
			if p.Path() == module+catalog {
				return "«"
			}
			into.imports[p.Name()] = p.Path()
			return p.Name()
		})
		return ofTheCatalog.ReplaceAllStringFunc(text, func(found string) string { return c.refer(into, w.home, c.byKey[found[len("«."):]]) })
	}
	receiver := map[string]string{"Table": "t", "Image": "im"}[w.name]
	var fields, methods string
	for _, s := range slices.SortedFunc(maps.Keys(w.members), func(a, b *symbol) int { return strings.Compare(capital(a.name), capital(b.name)) }) {
		head, member := fmt.Sprintf("func (%s *%s) %s", receiver, w.name, capital(s.name)), receiver+"."+stateField+"."+s.name
		switch {
		case isField(s.object) && isLentByPointer(s):
			fields += fmt.Sprintf("%s() *%s { return &%s }\n", head, describe(s.object.Type()), member)
		case isField(s.object):
			fields += fmt.Sprintf("%s() %s { return %s }\n", head, describe(s.object.Type()), member)
		case c.fieldBehind(s) != nil:
			fields += fmt.Sprintf("%s%s { return %s }\n", head, strings.TrimPrefix(describe(s.object.Type()), "func"), member)
		default:
			if c.writes(s.unit, map[*unit]bool{}) {
				c.failf(s.object.Pos(), "%s changes the State, and is called on %s from outside its package", s.key, w.name)
			}
			signature := s.object.(*types.Func).Signature()
			var arguments []string
			for parameter := range signature.Params().Variables() {
				arguments = append(arguments, parameter.Name())
			}
			call := member + "(" + strings.Join(arguments, ", ") + ")"
			if signature.Results().Len() > 0 {
				call = "return " + call
			}
			methods += fmt.Sprintf("%s%s { %s }\n\n", head, strings.TrimPrefix(describe(signature), "func"), call)
		}
	}
	return fields + "\n" + methods
}

// writes reports whether a method assigns to a field of its receiver, by itself or through the receiver's other methods.
func (c *carver) writes(u *unit, seen map[*unit]bool) (found bool) {
	function, ok := u.decl.(*ast.FuncDecl)
	if !ok || seen[u] || u.receiver != c.byKey["tableState"] {
		return false
	}
	seen[u] = true
	receiver := function.Recv.List[0].Names[0].Name
	ast.PreorderStack(function, nil, func(n ast.Node, ancestors []ast.Node) bool {
		if selector, ok := n.(*ast.SelectorExpr); ok && strings.HasPrefix(types.ExprString(selector), receiver+".") {
			s := c.symbolOf(u.file.pkg.TypesInfo.Uses[selector.Sel])
			found = found || isWritten(selector, ancestors[len(ancestors)-1]) || s != nil && isIdent(selector.X) && c.writes(s.unit, seen)
		}
		return true
	})
	return found
}
