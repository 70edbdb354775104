package main

import (
	"go/ast"
	"go/types"
	"strings"
)

// stateField is the name under which a Table and an Image have their State. They used to embed it.
const stateField = "state"

// A wall is a type that has a State, and the members of that which code outside its package uses.
type wall struct {
	name, home string
	members    map[*symbol]bool
}

type carver struct {
	*repo
	walls map[*symbol]*wall // By the field that has the State.
	// getters has, for a field of the State, the method that only returns it.
	getters map[*symbol]*symbol
}

func newCarver(r *repo) *carver {
	c := &carver{repo: r, getters: map[*symbol]*symbol{}, walls: map[*symbol]*wall{
		r.byKey["Table.tableState"]: {"Table", catalog, map[*symbol]bool{}},
		r.byKey["Image.tableState"]: {"Image", table, map[*symbol]bool{}},
	}}
	for _, u := range r.units {
		function, ok := u.decl.(*ast.FuncDecl)
		if !ok || u.receiver != r.byKey["tableState"] || len(function.Body.List) != 1 || function.Type.Params.NumFields() > 0 {
			continue
		}
		if result, ok := function.Body.List[0].(*ast.ReturnStmt); ok && len(result.Results) == 1 {
			if selector, ok := result.Results[0].(*ast.SelectorExpr); ok && isIdent(selector.X) {
				if field := r.symbolOf(u.file.pkg.TypesInfo.Uses[selector.Sel]); field != nil && isField(field.object) {
					c.getters[field] = u.symbols[0]
				}
			}
		}
	}
	return c
}

func isIdent(x ast.Expr) bool {
	_, ok := x.(*ast.Ident)
	return ok
}

// wallOn returns the wall that a selector passes, if any.
func (c *carver) wallOn(selection *types.Selection) *wall {
	if selection != nil {
		for _, field := range embeddedOnTheWay(selection) {
			if w := c.walls[c.symbolOf(field)]; w != nil {
				return w
			}
		}
	}
	return nil
}

// name exports what crosses between packages, and applies names.txt.
func (c *carver) name() {
	export := func(s *symbol, from string) {
		if s != nil && s.unit.home != from && s.unit.home != catalog {
			s.name = capital(s.name)
		}
	}
	c.walk(func(f *file, home string, n ast.Node, ancestors []ast.Node) {
		switch n := n.(type) {
		case *ast.Ident:
			s := c.symbolOf(f.pkg.TypesInfo.Uses[n])
			if selector, ok := ancestors[len(ancestors)-1].(*ast.SelectorExpr); ok && s != nil && selector.Sel == n && !s.unit.isDetached() {
				if w := c.wallOn(f.pkg.TypesInfo.Selections[selector]); w != nil && w.home != home {
					if getter := c.getters[s]; getter != nil {
						s = getter
					}
					if w.members[s], home = true, w.home; w.home == table {
						return
					}
				}
			}
			if export(s, home); s != nil && isField(s.object) && s.object.(*types.Var).Embedded() && c.walls[s] == nil {
				export(c.byKey[s.object.Name()], home)
			}
		case *ast.CompositeLit:
			fields, isStruct := pointee(f.pkg.TypesInfo.TypeOf(n)).Underlying().(*types.Struct)
			if isStruct && len(n.Elts) > 0 && !isKeyed(n) {
				for field := range fields.Fields() {
					if export(c.symbolOf(field), home); field.Embedded() {
						export(c.byKey[field.Name()], home)
					}
				}
			}
		}
	})
	for _, row := range readTable("names.txt") {
		if s := c.byKey[row[0]]; s != nil {
			s.name = row[1]
		}
	}
	for _, s := range c.symbols {
		if c.walls[s] != nil {
			s.name = stateField
		} else if isField(s.object) && s.object.(*types.Var).Embedded() && c.byKey[s.object.Name()] != nil {
			s.name = c.byKey[s.object.Name()].name
		}
	}
	c.findClashes()
}

func isKeyed(literal *ast.CompositeLit) bool {
	_, ok := literal.Elts[0].(*ast.KeyValueExpr)
	return ok
}

// fieldBehind returns the field that has taken a getter's name, and so its place, or nil.
func (c *carver) fieldBehind(getter *symbol) *symbol {
	for field, its := range c.getters {
		if its == getter && field.name == getter.name {
			return field
		}
	}
	return nil
}

// findClashes also finds a name that would hide an embedded type's, which the compiler would accept.
func (c *carver) findClashes() {
	taken := map[string]*symbol{}
	claim := func(scope string, s *symbol, name string) {
		other := taken[scope+" "+name]
		if taken[scope+" "+name] = s; other != nil && other != s && other.object.Name() != s.object.Name() {
			c.failf(s.object.Pos(), "%s and %s would both be %s in %s: choose a name in names.txt", s.key, other.key, name, scope)
		}
	}
	for _, u := range c.units {
		for _, s := range u.symbols {
			if s.isTop() || u.isDetached() && s == u.symbols[0] {
				claim(u.home, s, s.name)
			}
			if name, ok := s.object.(*types.TypeName); ok && !name.IsAlias() {
				c.eachMember(name.Type(), func(member *symbol) { claim(s.key, member, member.name) })
			}
		}
	}
	for _, w := range c.walls {
		for member := range w.members {
			claim(w.name, member, capital(member.name))
		}
	}
}

func (c *carver) eachMember(t types.Type, each func(*symbol)) {
	member := func(object types.Object) {
		s := c.symbolOf(object)
		if s == nil && object.Exported() {
			s = &symbol{object: object, key: object.Pkg().Name() + "." + object.Name(), name: object.Name()}
		}
		if s != nil && (s.unit == nil || !s.unit.isDetached() && c.fieldBehind(s) == nil) {
			each(s)
		}
	}
	if named, ok := types.Unalias(pointee(t)).(*types.Named); ok {
		for method := range named.Methods() {
			member(method)
		}
	}
	if fields, ok := pointee(t).Underlying().(*types.Struct); ok {
		for field := range fields.Fields() {
			if member(field); field.Embedded() && c.walls[c.symbolOf(field)] == nil {
				c.eachMember(field.Type(), each)
			}
		}
	}
}

func capital(name string) string { return strings.ToUpper(name[:1]) + name[1:] }
