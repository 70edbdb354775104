package tamp

import (
	"flag"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var rewriteLocalUses = flag.Bool("rewrite-local-uses", false, "rewrite the list of the apply's uses of local state")

const localUsesFile = "testdata/localuses.txt"

// localFields differ between the replicas of a shard. Each type's entry is its first such field and its last.
// Replicas agree on a catalog's other fields, or on what those say.
var localFields = map[string][2]string{
	"shared":       {"pager", "replaying"},
	"tableSet":     {"images", "followed"},
	"shardHistory": {"activity", "lookedIn"},
	"applier":      {"committedAt", "committedAt"},
	"Table":        {"image", "asleep"},
}

// Every replica must make the same of an entry, so nothing local may decide its result. For example, a commit that
// was refused if mayBeStale was set would be refused by a replica that had just restarted, and applied by the others.
//
// The apply does have to keep local state up to date, such as the list of tables to save. Each such use is in a list,
// and this test fails on any other.
func TestTheApplyUsesNoNewLocalState(t *testing.T) {
	g := graphOf(t, "internal/core/catalog")
	reached := g.reach("Catalog.Apply", "Catalog.Replay")
	for name, want := range map[string]bool{"applier.commit": true, "applier.claimKey": true, "tableSet.wake": true, "Reader.Follow": false} {
		if g.byName[name] == nil || (reached[g.byName[name]] != nil) != want {
			t.Fatalf("the apply should reach %s: %v", name, want)
		}
	}
	chains := map[string]string{}
	for _, field := range g.localFields(t) {
		for user := range reached {
			if g.uses[user][field] {
				chains[g.names[field]+" in "+g.names[user]] = g.chainTo(user, reached)
			}
		}
	}
	uses := slices.Sorted(maps.Keys(chains))
	if *rewriteLocalUses {
		if err := os.WriteFile(localUsesFile, []byte(strings.Join(uses, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	listed, err := os.ReadFile(localUsesFile)
	if err != nil {
		t.Fatal(err)
	}
	for _, use := range uses {
		if !strings.Contains("\n"+string(listed), "\n"+use+"\n") {
			t.Errorf("the apply now uses %s, by way of %s.\nIf that can change no state and no outcome, list it: go test . -run NewLocalState -rewrite-local-uses", use, chains[use])
		}
	}
}

// A change to a method of these roles needs no level, so no log entry may depend on one. The applier has no pointer to
// them, but it could get one from a whole Catalog, which it handles while it adopts another state.
func TestTheApplyReachesNoReader(t *testing.T) {
	g := graphOf(t, "internal/core/catalog")
	reached := g.reach("Catalog.Apply", "Catalog.Replay")
	for object := range reached {
		if role, _, isMember := strings.Cut(g.names[object], "."); isMember && slices.Contains([]string{"Reader", "lookahead", "Offline"}, role) {
			t.Errorf("the apply reaches %s.\nMove what it needs to shardState or to an owner.", g.chainTo(object, reached))
		}
		if g.uses[object][g.byName["applier.whole"]] && !slices.Contains([]string{"applier.adopt", "Catalog.connect"}, g.names[object]) {
			t.Errorf("%s uses the whole catalog, which is only for adopting another state", g.names[object])
		}
	}
}

// A useGraph says what each of a package's functions, variables and fields refers to. A field refers to the
// functions that are anywhere put in it, and an interface's method to every method of that name. So it errs towards too much.
type useGraph struct {
	pkg    *types.Package
	info   *types.Info
	uses   map[types.Object]map[types.Object]bool
	names  map[types.Object]string
	byName map[string]types.Object
}

func graphOf(t *testing.T, dir string) *useGraph {
	g := &useGraph{uses: map[types.Object]map[types.Object]bool{}, names: map[types.Object]string{}, byName: map[string]types.Object{}}
	files := g.check(t, dir)
	g.nameAll()
	for _, file := range files {
		for _, decl := range file.Decls {
			ast.Inspect(decl, func(n ast.Node) bool {
				switch n := n.(type) {
				case *ast.FuncDecl:
					g.note(g.info.Defs[n.Name], n)
				case *ast.ValueSpec:
					g.note(g.info.Defs[n.Names[0]], n)
				default:
					return true
				}
				return false
			})
		}
	}
	for method := range g.names {
		if f, ok := method.(*types.Func); ok && f.Signature().Recv() != nil && types.IsInterface(f.Signature().Recv().Type()) {
			g.uses[method] = map[types.Object]bool{}
			for other := range g.names {
				if _, ok := other.(*types.Func); ok && other.Name() == method.Name() {
					g.uses[method][other] = true
				}
			}
		}
	}
	return g
}

func (g *useGraph) check(t *testing.T, dir string) (files []*ast.File) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", "./"+dir).Output()
	if err != nil {
		t.Fatal(err)
	}
	exports := map[string]string{}
	for line := range strings.Lines(string(out)) {
		importPath, export, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[importPath] = export
	}
	positions := token.NewFileSet()
	names, _ := filepath.Glob(dir + "/*.go") // The pattern is valid.
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(positions, name, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exports[importPath]) })}
	g.info = &types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
	if g.pkg, err = config.Check(module+dir, positions, files, g.info); err != nil {
		t.Fatal(err)
	}
	return files
}

func (g *useGraph) nameAll() {
	for _, name := range g.pkg.Scope().Names() {
		object := g.pkg.Scope().Lookup(name)
		g.names[object] = name
		named, isNamed := object.Type().(*types.Named)
		if _, isType := object.(*types.TypeName); !isType || !isNamed {
			continue
		}
		member := func(m types.Object) { g.names[m], g.byName[name+"."+m.Name()] = name+"."+m.Name(), m }
		for method := range named.Methods() {
			member(method)
		}
		switch inner := named.Underlying().(type) {
		case *types.Struct:
			for field := range inner.Fields() {
				member(field)
			}
		case *types.Interface:
			for method := range inner.ExplicitMethods() {
				member(method)
			}
		}
	}
}

// objectOf returns what a name or a selector stands for, as it was declared, or nil if that is not one of the package's.
func (g *useGraph) objectOf(x ast.Node) types.Object {
	if selector, ok := x.(*ast.SelectorExpr); ok {
		x = selector.Sel
	}
	ident, _ := x.(*ast.Ident)
	object := g.info.Uses[ident]
	switch generic := object.(type) {
	case *types.Func:
		object = generic.Origin()
	case *types.Var:
		object = generic.Origin()
	}
	if g.names[object] == "" {
		return nil
	}
	return object
}

func (g *useGraph) note(user types.Object, code ast.Node) {
	if g.uses[user] == nil {
		g.uses[user] = map[types.Object]bool{}
	}
	put := func(target, value ast.Node) {
		if field := g.objectOf(target); field != nil && holdsFunction(field) {
			g.note(field, value)
		}
	}
	ast.Inspect(code, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.KeyValueExpr:
			put(n.Key, n.Value)
		case *ast.AssignStmt:
			for i, value := range n.Rhs {
				put(n.Lhs[i], value)
			}
		case *ast.Ident:
			if used := g.objectOf(n); used != nil {
				g.uses[user][used] = true
			}
		}
		return true
	})
}

func holdsFunction(object types.Object) bool {
	_, ok := object.Type().Underlying().(*types.Signature)
	return ok
}

// reach returns all that some methods reach, each with the one that leads to it.
func (g *useGraph) reach(roots ...string) map[types.Object]types.Object {
	from := map[types.Object]types.Object{}
	var queue []types.Object
	for _, name := range roots {
		from[g.byName[name]], queue = g.byName[name], append(queue, g.byName[name])
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for used := range g.uses[queue[0]] {
			if from[used] == nil {
				from[used], queue = queue[0], append(queue, used)
			}
		}
	}
	return from
}

func (g *useGraph) chainTo(object types.Object, from map[types.Object]types.Object) string {
	if from[object] == object {
		return g.names[object]
	}
	return fmt.Sprint(g.chainTo(from[object], from), " > ", g.names[object])
}

func (g *useGraph) localFields(t *testing.T) (fields []*types.Var) {
	for name, ends := range localFields {
		all := slices.Collect(g.pkg.Scope().Lookup(name).Type().Underlying().(*types.Struct).Fields())
		first := slices.IndexFunc(all, func(f *types.Var) bool { return f.Name() == ends[0] })
		last := slices.IndexFunc(all, func(f *types.Var) bool { return f.Name() == ends[1] })
		if first < 0 || last < first {
			t.Fatalf("%s has no fields from %s to %s", name, ends[0], ends[1])
		}
		fields = append(fields, all[first:last+1]...)
	}
	return fields
}
