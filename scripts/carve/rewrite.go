package main

import (
	"go/ast"
	"go/token"
	"go/types"
	"path"
	"slices"
	"strings"
)

// rewrite makes every use of a symbol fit the symbol's new name and home.
func (c *carver) rewrite() {
	done := map[*ast.Ident]bool{}
	shadows := map[types.Object]bool{}
	c.walk(func(f *file, home string, n ast.Node, ancestors []ast.Node) {
		info := f.pkg.TypesInfo
		// refer also notes a variable that would hide the name of the symbol's package.
		refer := func(s *symbol) string {
			text := c.refer(f, home, s)
			if qualifier, _, ok := strings.Cut(text, "."); ok {
				if _, hiding := f.pkg.Types.Scope().Innermost(n.Pos()).LookupParent(qualifier, n.Pos()); hiding != nil {
					if _, isImport := hiding.(*types.PkgName); !isImport && hiding.Parent() != f.pkg.Types.Scope() {
						shadows[hiding] = true
					}
				}
				for _, ancestor := range ancestors {
					if field, ok := ancestor.(*ast.Field); ok && len(field.Names) == 1 && field.Names[0].Name == qualifier && !isField(info.Defs[field.Names[0]]) {
						shadows[info.Defs[field.Names[0]]] = true
					}
				}
			}
			return text
		}
		switch n := n.(type) {
		case *ast.FuncDecl:
			if s := c.symbolOf(info.Defs[n.Name]); s != nil && s.unit.isDetached() {
				done[n.Name] = true
				c.replace(f, n.Recv.Opening, n.Recv.Opening, s.name)
				c.replace(f, n.Recv.Closing, n.Type.Params.Opening+1, commaIf(n.Type.Params.NumFields() > 0))
			}
		case *ast.CompositeLit: // Vet wants keys in a literal of another package's struct.
			if fields, ok := pointee(info.TypeOf(n)).Underlying().(*types.Struct); ok && len(n.Elts) > 0 && !isKeyed(n) {
				for i, element := range n.Elts {
					if s := c.symbolOf(fields.Field(i)); s != nil && s.unit.home != home {
						c.replace(f, element.Pos(), element.Pos(), s.name+": ")
					}
				}
			}
		case *ast.SelectorExpr:
			s, selection := c.symbolOf(info.Uses[n.Sel]), info.Selections[n]
			switch {
			case s == nil:
			case selection == nil:
				if done[n.Sel] = true; s.unit.home != catalog {
					c.replace(f, n.Pos(), n.End(), refer(s))
				}
			case s.unit.isDetached() && !isField(s.object):
				done[n.Sel] = true
				c.callAsFunction(f, n, ancestors, refer(s))
			default:
				done[n.Sel] = true
				c.selectMember(f, home, n, ancestors, s)
			}
		case *ast.Ident:
			s := c.symbolOf(info.Uses[n])
			if defined := c.symbolOf(info.Defs[n]); s == nil {
				s = defined
			} else if c.walls[defined] != nil {
				c.replace(f, n.Pos(), n.Pos(), stateField+" ")
			}
			if s == nil || done[n] {
				return
			}
			text := s.name
			if s.isTop() {
				text = refer(s)
			}
			if text != n.Name {
				c.replace(f, n.Pos(), n.End(), text)
			}
		}
	})
	c.walk(func(f *file, _ string, n ast.Node, _ []ast.Node) {
		if ident, ok := n.(*ast.Ident); ok && shadows[f.pkg.TypesInfo.ObjectOf(ident)] {
			c.replace(f, ident.Pos(), ident.End(), otherName(f.pkg.TypesInfo.ObjectOf(ident)))
		}
	})
}

// otherName renames a variable that has the name of one of the new packages.
func otherName(v types.Object) string {
	suffixes := map[string]string{"string": "Name", "uint64": "ID"}
	suffix, ok := suffixes[v.Type().Underlying().String()]
	if name := v.Name() + suffix; ok {
		return name
	}
	if kind := nameOf(v.Type()); kind == "Image" {
		return "image"
	}
	if v.Name() == "table" {
		return "tbl"
	}
	return "the" + capital(v.Name())
}

// refer returns how code in some home names a symbol of a package's scope.
func (c *carver) refer(f *file, home string, s *symbol) string {
	target, name := s.unit.home, s.name
	if isAlias(s) && home != catalog {
		target = strings.TrimPrefix(types.Unalias(s.object.Type()).(*types.Named).Obj().Pkg().Path(), module)
	}
	if target == home {
		return name
	}
	qualifier := path.Base(target)
	taken := f.pkg.Types.Scope().Lookup(qualifier)
	if imported, ok := f.pkg.TypesInfo.Scopes[f.syntax].Lookup(qualifier).(*types.PkgName); ok && imported.Imported().Path() != module+target {
		taken = imported
	}
	if other := c.symbolOf(taken); taken != nil && (other == nil || other.name == qualifier && other.unit.home == home) {
		qualifier = path.Base(path.Dir(target)) + qualifier
	}
	f.imports[qualifier] = module + target
	return qualifier + "." + name
}

// callAsFunction turns x.m(a) into m(x, a).
func (c *carver) callAsFunction(f *file, selector *ast.SelectorExpr, ancestors []ast.Node, function string) {
	call, ok := ancestors[len(ancestors)-1].(*ast.CallExpr)
	if !ok || call.Fun != selector {
		c.failf(selector.Pos(), "%s becomes a function, and is not called here: mend that in prepare.py", selector.Sel.Name)
		return
	}
	selection := f.pkg.TypesInfo.Selections[selector]
	given, after := selection.Recv(), ""
	for _, field := range embeddedOnTheWay(selection) {
		name := field.Name()
		if s := c.symbolOf(field); s != nil {
			name = s.name
		}
		given, after = field.Type(), after+"."+name
	}
	before := map[[2]bool]string{{true, false}: "&", {false, true}: "*"}[[2]bool{isPointer(selection.Obj().(*types.Func).Signature().Recv().Type()), isPointer(given)}]
	c.replace(f, selector.Pos(), selector.Pos(), function+"("+before)
	c.replace(f, selector.X.End(), call.Lparen+1, after+commaIf(len(call.Args) > 0))
}

// selectMember reaches a member of the State through the field inside its wall's package, and through a method outside it.
func (c *carver) selectMember(f *file, home string, selector *ast.SelectorExpr, ancestors []ast.Node, s *symbol) {
	w, parent, text := c.wallOn(f.pkg.TypesInfo.Selections[selector]), ancestors[len(ancestors)-1], s.name
	switch {
	case w != nil && w.home != home && isField(s.object):
		if isWritten(selector, parent) {
			c.failf(selector.Pos(), "%s is changed from outside %s's package: mend that in prepare.py", s.key, w.name)
		}
		if text = capital(s.name) + "()"; c.getters[s] != nil {
			text = capital(c.getters[s].name) + "()"
		} else if unary, ok := parent.(*ast.UnaryExpr); ok && unary.Op == token.AND && isLentByPointer(s) {
			c.replace(f, unary.Pos(), unary.X.Pos(), "")
		} else if _, goesOn := parent.(*ast.SelectorExpr); !goesOn && isLentByPointer(s) {
			c.replace(f, selector.Pos(), selector.Pos(), "*")
		}
	case w != nil && w.home != home:
		text = capital(s.name)
	case w != nil && w.members[s] && !isField(s.object) && s.object.Exported():
	default:
		if call, ok := parent.(*ast.CallExpr); ok && call.Fun == selector && c.fieldBehind(s) != nil {
			c.replace(f, call.Lparen, call.Rparen+1, "")
		}
		if w != nil {
			text = stateField + "." + text
		}
	}
	if text != selector.Sel.Name {
		c.replace(f, selector.Sel.Pos(), selector.Sel.End(), text)
	}
}

func isWritten(x ast.Expr, parent ast.Node) bool {
	assignment, ok := parent.(*ast.AssignStmt)
	_, isCounted := parent.(*ast.IncDecStmt)
	return isCounted || ok && slices.Contains(assignment.Lhs, x)
}

// isLentByPointer reports whether a field is a struct that its getter should not copy.
func isLentByPointer(field *symbol) bool {
	t := field.object.Type()
	_, isStruct := t.Underlying().(*types.Struct)
	return isStruct && types.NewMethodSet(types.NewPointer(t)).Len() > types.NewMethodSet(t).Len()
}

func commaIf(needed bool) string {
	if needed {
		return ", "
	}
	return ""
}
