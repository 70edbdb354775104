package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

const (
	module  = "github.com/quarrystone/tamp/"
	catalog = "internal/core/catalog"
)

// A file is one source file of the repository, with the types of one build that has it.
type file struct {
	path, dir string
	text      []byte
	syntax    *ast.File
	pkg       *packages.Package
	isTest    bool
	edits     []edit
	// imports has the packages that the edits have brought in, by the name that they use.
	imports map[string]string
	// units is empty outside package catalog.
	units []*unit
}

// A unit is a declaration at the top of one of package catalog's files.
type unit struct {
	file *file
	decl ast.Decl
	// group is set if this is one of several constants in parentheses, which may part.
	group   *ast.GenDecl
	symbols []*symbol
	// receiver is the type of which this is a method, or nil.
	receiver    *symbol
	uses, users []*unit
	// home is the folder of the package in which it ends.
	home string
}

// A symbol is a name that package catalog declares, outside functions.
type symbol struct {
	object types.Object
	unit   *unit
	// key is as in names.txt: a name, or for a field or a method its type's name, a dot and its own.
	key, name string
}

type repo struct {
	root    string
	fset    *token.FileSet
	files   []*file
	units   []*unit
	types   *types.Package
	symbols map[token.Position]*symbol
	byKey   map[string]*symbol
	errors  []string
}

func load(root string) *repo {
	r := &repo{root: root, fset: token.NewFileSet(), symbols: map[token.Position]*symbol{}, byKey: map[string]*symbol{}}
	all, err := packages.Load(&packages.Config{
		Mode: packages.LoadAllSyntax, Dir: root, Tests: true, Fset: r.fset, ParseFile: r.parse,
		BuildFlags: []string{"-tags=interop,iceberg,kubernetes"}, Env: append(os.Environ(), "CGO_ENABLED=0"),
	}, "./...")
	must(err)
	for _, p := range all {
		for _, e := range p.Errors {
			if strings.HasPrefix(e.Pos, root) && !strings.Contains(e.Pos, ".pb.go") {
				r.errors = append(r.errors, e.Error())
			}
		}
	}
	r.stopIfFailed()
	// A package's build for its own tests has the most files.
	slices.SortStableFunc(all, func(a, b *packages.Package) int { return len(b.Syntax) - len(a.Syntax) })
	seen := map[string]bool{}
	for _, p := range all {
		for _, syntax := range p.Syntax {
			path := r.fset.File(syntax.Pos()).Name()
			dir, inside := strings.CutPrefix(filepath.Dir(path), root+"/")
			if seen[path] || !inside || strings.HasSuffix(path, ".pb.go") {
				continue
			}
			seen[path] = true
			f := &file{path: path, dir: dir, syntax: syntax, pkg: p, isTest: strings.HasSuffix(path, "_test.go"), imports: map[string]string{}}
			f.text, err = os.ReadFile(path)
			must(err)
			if r.files = append(r.files, f); p.PkgPath == module+catalog {
				r.types = p.Types
				r.declare(f)
			} else if strings.HasSuffix(p.Name, "_test") {
				f.dir += "_test"
			}
		}
	}
	for _, u := range r.units {
		r.link(u)
	}
	return r
}

// parse leaves out the bodies of functions that will not be edited, which makes loading much faster than a build.
func (r *repo) parse(fset *token.FileSet, path string, text []byte) (*ast.File, error) {
	syntax, err := parser.ParseFile(fset, path, text, parser.ParseComments|parser.SkipObjectResolution)
	if err == nil && (!strings.HasPrefix(path, r.root) || strings.HasSuffix(path, ".pb.go")) {
		for _, decl := range syntax.Decls {
			if function, ok := decl.(*ast.FuncDecl); ok {
				function.Body = nil
			}
		}
	}
	return syntax, err
}

func (r *repo) stopIfFailed() {
	if slices.Sort(r.errors); len(r.errors) > 0 {
		log.Fatal(strings.Join(slices.Compact(r.errors), "\n"))
	}
}

func (r *repo) declare(f *file) {
	for _, decl := range f.syntax.Decls {
		general, _ := decl.(*ast.GenDecl)
		switch {
		case general != nil && general.Tok == token.IMPORT:
		case general != nil && general.Tok == token.CONST && general.Lparen.IsValid() && !bytes.Contains(f.text[r.offset(decl.Pos()):r.offset(decl.End())], []byte("iota")):
			for _, spec := range general.Specs {
				f.units = append(f.units, &unit{file: f, decl: &ast.GenDecl{Tok: token.CONST, Specs: []ast.Spec{spec}}, group: general, home: catalog})
			}
		default:
			f.units = append(f.units, &unit{file: f, decl: decl, home: catalog})
		}
	}
	r.units = append(r.units, f.units...)
	for _, u := range f.units {
		decl := u.decl
		function, _ := decl.(*ast.FuncDecl)
		owner := ""
		if function != nil && function.Recv != nil {
			owner = nameOf(f.pkg.TypesInfo.TypeOf(function.Recv.List[0].Type))
		}
		ast.Inspect(decl, func(n ast.Node) bool {
			if spec, ok := n.(*ast.TypeSpec); ok {
				owner = spec.Name.Name
			}
			ident, _ := n.(*ast.Ident)
			object := f.pkg.TypesInfo.Defs[ident]
			_, isFunction := object.(*types.Func)
			if object == nil || object.Parent() != f.pkg.Types.Scope() && !isFunction && !isField(object) {
				return true
			}
			s := &symbol{object: object, unit: u, key: object.Name(), name: object.Name()}
			if object.Parent() == nil && object.Name() != "init" {
				s.key = owner + "." + s.key
			}
			u.symbols, r.symbols[r.fset.Position(object.Pos())] = append(u.symbols, s), s
			if r.byKey[s.key] == nil {
				r.byKey[s.key] = s
			}
			return true
		})
	}
}

func (r *repo) link(u *unit) {
	if function, ok := u.decl.(*ast.FuncDecl); ok && function.Recv != nil {
		u.receiver = r.byKey[nameOf(u.file.pkg.TypesInfo.TypeOf(function.Recv.List[0].Type))]
	}
	ast.Inspect(u.decl, func(n ast.Node) bool {
		ident, _ := n.(*ast.Ident)
		if s := r.symbolOf(u.file.pkg.TypesInfo.Uses[ident]); s != nil && s.unit != u && !isAlias(s) && !slices.Contains(u.uses, s.unit) {
			u.uses, s.unit.users = append(u.uses, s.unit), append(s.unit.users, u)
		}
		return true
	})
}

// symbolOf goes by position, because each build of a package has objects of its own.
func (r *repo) symbolOf(object types.Object) *symbol {
	if object == nil || object.Pkg() == nil || object.Pkg().Path() != module+catalog {
		return nil
	}
	return r.symbols[r.fset.Position(object.Pos())]
}

func (r *repo) offset(pos token.Pos) int { return r.fset.Position(pos).Offset }

func (r *repo) failf(pos token.Pos, format string, args ...any) {
	r.errors = append(r.errors, fmt.Sprint(r.fset.Position(pos), ": ", fmt.Sprintf(format, args...)))
}

// walk visits the nodes of each declaration, outer ones first, with their ancestors and the folder in which they end.
func (r *repo) walk(visit func(f *file, home string, n ast.Node, ancestors []ast.Node)) {
	for _, f := range r.files {
		inspect := func(root ast.Node, home string) {
			ast.PreorderStack(root, nil, func(n ast.Node, ancestors []ast.Node) bool {
				visit(f, home, n, ancestors)
				return true
			})
		}
		if len(f.units) == 0 {
			inspect(f.syntax, f.dir)
		}
		for _, u := range f.units {
			inspect(u.decl, u.home)
		}
	}
}

func (s *symbol) isTop() bool { return s.object.Parent() != nil }

func isAlias(s *symbol) bool {
	name, ok := s.object.(*types.TypeName)
	return ok && name.IsAlias() && filepath.Base(s.unit.file.path) == "runs.go"
}

func isField(object types.Object) bool {
	v, ok := object.(*types.Var)
	return ok && v.IsField()
}

func isPointer(t types.Type) bool {
	_, ok := t.Underlying().(*types.Pointer)
	return ok
}

func pointee(t types.Type) types.Type {
	if pointer, ok := t.Underlying().(*types.Pointer); ok {
		return pointer.Elem()
	}
	return t
}

func nameOf(t types.Type) string {
	if named, ok := types.Unalias(pointee(t)).(*types.Named); ok {
		return named.Obj().Name()
	}
	return ""
}

// embeddedOnTheWay returns the fields that a selector passes without naming them.
func embeddedOnTheWay(selection *types.Selection) (fields []*types.Var) {
	t, index := selection.Recv(), selection.Index()
	for _, i := range index[:len(index)-1] {
		field := pointee(t).Underlying().(*types.Struct).Field(i)
		fields, t = append(fields, field), field.Type()
	}
	return fields
}

// readTable returns the words of each line of one of the tables beside this program.
func readTable(name string) (rows [][]string) {
	text, err := os.ReadFile(name)
	must(err)
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			rows = append(rows, words)
		}
	}
	return rows
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
