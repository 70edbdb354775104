package tamp

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/quarrystone/tamp/"

// The core is made of step machines, so that a simulation runs the shipped code from a seed.
// Each package may import those listed for it, the messages and the timings.
// Neither the catalog nor package table may ever import a view: that is what lets a view change without a new level.
var core = map[string][]string{
	"internal/core/prefetch":     {},
	"internal/core/intact":       {},
	"internal/core/flatmap":      {"internal/core/prefetch"},
	"internal/core/segment":      {},
	"internal/core/pager":        {"internal/core/flatmap", "internal/core/segment"},
	"internal/core/runstore":     {"internal/core/pager", "internal/core/segment", "internal/core/segment", "internal/core/intact", "internal/core/prefetch", "internal/core/flatmap"},
	"internal/core/rules":        {"internal/core/predicate", "internal/core/runstore"},
	"internal/core/nametree":     {"internal/core/intact", "internal/core/pager", "internal/core/runstore", "internal/core/segment"},
	"internal/core/hashtrie":     {"internal/core/segment", "internal/core/pager"},
	"internal/core/queue":        {"internal/core/intact", "internal/core/prefetch", "internal/core/runstore", "internal/core/segment", "internal/core/pager"},
	"internal/core/garbage":      {"internal/core/intact", "internal/core/runstore", "internal/core/pager", "internal/core/queue"},
	"internal/core/packset":      {"internal/core/intact"},
	"internal/core/ancestry":     {"internal/core/rules"},
	"internal/core/cluster":      {},
	"internal/core/fileset":      {},
	"internal/core/predicate":    {},
	"internal/core/chainstate":   {},
	"internal/core/outbox":       {"internal/core/segment", "internal/core/intact", "internal/core/catalog"},
	"internal/core/table":        {"internal/core/nametree", "internal/core/segment", "internal/core/packset", "internal/core/garbage", "internal/core/intact", "internal/core/pager", "internal/core/predicate", "internal/core/queue", "internal/core/rules", "internal/core/runstore"},
	"internal/core/view/collect": {"internal/core/fileset", "internal/core/garbage", "internal/core/rules", "internal/core/runstore", "internal/core/table"},
	"internal/core/view/listing": {"internal/core/predicate", "internal/core/runstore", "internal/core/table"},
	"internal/core/view/rewrite": {"internal/core/runstore", "internal/core/table"},
	"internal/core/catalog":      {"internal/core/packset", "internal/core/table", "internal/core/predicate", "internal/core/pager", "internal/core/segment", "internal/core/intact", "internal/core/prefetch", "internal/core/flatmap", "internal/core/runstore", "internal/core/rules", "internal/core/hashtrie", "internal/core/queue", "internal/core/garbage", "internal/core/fileset", "internal/core/cluster", "internal/core/chainstate"},
	"internal/core/oldstate":     {"internal/core/catalog"},
	"internal/core/dispatch":     {"internal/core/table", "internal/core/prefetch", "internal/core/rules", "internal/core/runstore", "internal/core/catalog"},
	"internal/core/batcher":      {"internal/core/rules", "internal/core/catalog"},
	"internal/core/balance":      {},
	"internal/core/histogram":    {},
	"internal/core/idset":        {},
	"internal/core/pace":         {},
	"internal/core/timing":       {},
	"internal/core/placement":    {},
	"internal/core/recovery":     {},
	"internal/core/replica":      {"internal/core/segment", "internal/core/intact", "internal/core/recovery"},
	"internal/core/shard":        {"internal/core/pager", "internal/core/segment", "internal/core/chainstate", "internal/core/outbox", "internal/core/rules", "internal/core/catalog", "internal/core/oldstate", "internal/core/dispatch", "internal/core/batcher", "internal/core/replica", "internal/core/recovery", "internal/core/histogram", "internal/core/idset"},
	"internal/core/door":         {"internal/core/prefetch", "internal/core/rules", "internal/core/pace", "internal/core/catalog", "internal/core/histogram", "internal/core/recovery"},
}

var messages = []string{"proto/tamp/v1", "internal/wire", "internal/core/timing", "internal/memo", "internal/packname"}

func under(importPath string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return importPath == root || strings.HasPrefix(importPath, root+"/") })
}

// impurities lists what in a file could make two runs from one seed differ.
func impurities(files *token.FileSet, file *ast.File) []string {
	var found []string
	report := func(node ast.Node, what string) {
		found = append(found, files.Position(node.Pos()).String()+": "+what)
	}
	imported := map[string]string{}
	for _, spec := range file.Imports {
		importPath, _ := strconv.Unquote(spec.Path.Value)
		if importPath != "net/url" && importPath != "sync" && under(importPath, "net", "os", "sync", "syscall", "context", "crypto/rand", "hash/maphash", "golang.org/x/sync", "golang.org/x/sys",
			"google.golang.org/grpc", "github.com/cockroachdb/pebble") {
			report(spec, "imports "+importPath)
		}
		name := path.Base(strings.TrimSuffix(importPath, "/v2"))
		if spec.Name != nil {
			name = spec.Name.Name
		}
		imported[name] = importPath
	}
	clock := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	seeded := []string{"New", "NewPCG", "NewChaCha8", "NewSource", "NewZipf", "Rand", "Source", "PCG", "ChaCha8", "Zipf"}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			report(node, "starts a goroutine")
		case *ast.ChanType:
			report(node, "uses a channel")
		case *ast.SelectorExpr:
			owner, ok := node.X.(*ast.Ident)
			switch {
			case !ok:
			case imported[owner.Name] == "sync" && node.Sel.Name != "OnceValue": // Which caller works out a fixed value changes nothing.
				report(node, "uses sync."+node.Sel.Name)
			case imported[owner.Name] == "time" && slices.Contains(clock, node.Sel.Name):
				report(node, "reads the clock")
			case under(imported[owner.Name], "math/rand") && !slices.Contains(seeded, node.Sel.Name):
				report(node, "uses unseeded randomness")
			}
		}
		return true
	})
	return found
}

func TestCoreIsPureAndImportsOnlyDownwards(t *testing.T) {
	dirs, _ := filepath.Glob("internal/core/*") // The patterns are valid.
	views, _ := filepath.Glob("internal/core/view/*")
	dirs = append(slices.DeleteFunc(dirs, func(dir string) bool { return dir == "internal/core/view" }), views...)
	if len(dirs) != len(core) {
		t.Errorf("internal/core holds %q; update the list of core packages", dirs)
	}
	for _, dir := range dirs {
		allowed := core[dir]
		names, _ := filepath.Glob(dir + "/*.go")
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			files := token.NewFileSet()
			file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, impurity := range impurities(files, file) {
				t.Error(impurity)
			}
			for _, spec := range file.Imports {
				importPath, _ := strconv.Unquote(spec.Path.Value)
				if ours, ok := strings.CutPrefix(importPath, module); ok && !slices.Contains(allowed, ours) && !slices.Contains(messages, ours) {
					t.Errorf("%s imports %s, which is not below it", name, ours)
				}
			}
		}
	}
}

// A frozen catalog that used live code would change with it, and old logs would then replay otherwise.
func TestFrozenCatalogsImportNoLiveRule(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./internal/legacy/level0/...", "./internal/legacy/level2/...").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for dependency := range strings.FieldsSeq(string(out)) {
		ours, ok := strings.CutPrefix(dependency, module)
		if ok && !under(ours, "internal/legacy", "internal/core/flatmap", "internal/core/intact", "internal/core/prefetch") {
			t.Errorf("they import %s", ours)
		}
	}
}

func TestPurityCheckNoticesEachKind(t *testing.T) {
	for source, want := range map[string]int{
		`import "sync/atomic"`:                                    1,
		`import "net"`:                                            1,
		`import clock "time"; var t = clock.Now`:                  1,
		`import "math/rand/v2"; var n = rand.IntN(3)`:             1,
		`func f() { go f() }`:                                     1,
		`var c chan int`:                                          1,
		`import "time"; var d = time.Second`:                      0,
		`import "math/rand/v2"; var r = rand.New(rand.NewPCG(1))`: 0,
	} {
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, "p.go", "package p; "+source, 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := impurities(files, file); len(got) != want {
			t.Errorf("%s: found %q, want %d", source, got, want)
		}
	}
}

func TestPackagesLinkOnlyWhatTheyNeed(t *testing.T) {
	heavy := []string{"go.etcd.io/raft", "github.com/cockroachdb/pebble", "github.com/versity/versitygw", "github.com/minio/minio-go"}
	for pkg, forbidden := range map[string][]string{
		"./client": heavy,
		"./worker": heavy,
		// The frozen catalogs are plugged in from outside.
		"./internal/core/...": {module + "internal/legacy"},
		// The coordinator never opens a data file.
		"./internal/server": {module + "format", module + "worker"},
		"./cmd/tamp":        {module + "internal/proof"},
		// Its pipes make timers that are already due, and in a synctest bubble two of those at once crash the race detector.
		"./internal/proof/fakes/scripted": {"google.golang.org/grpc/test/bufconn"},
		// The server build leaves out the embedded store.
		"-tags=nostore ./cmd/tamp": {module + "internal/dev/store", "github.com/versity/versitygw"},
	} {
		out, err := exec.CommandContext(t.Context(), "go", append([]string{"list", "-deps"}, strings.Fields(pkg)...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("go list %s: %v\n%s", pkg, err, out)
		}
		for dependency := range strings.FieldsSeq(string(out)) {
			if under(dependency, forbidden...) {
				t.Errorf("%s links %s", pkg, dependency)
			}
		}
	}
}
