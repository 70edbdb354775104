package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// spreadOver runs the tests of a module that has one test file in each of the given folders.
func spreadOver(t *testing.T, files map[string]string, flags ...string) (string, error) {
	t.Helper()
	t.Chdir(t.TempDir())
	write := func(name, text string) {
		if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("go.mod", "module m\ngo 1.26\n")
	for dir, text := range files {
		write(dir+"/p_test.go", `package p; import ("fmt"; "os"; "testing"); var _, _, _ = fmt.Print, os.Exit, testing.Short`+"\n"+text)
	}
	var out strings.Builder
	err := run(t.Context(), slices.Concat([]string{"-times", t.TempDir()}, flags, []string{"./..."}), &out)
	if err != nil {
		out.WriteString(err.Error())
	}
	return out.String(), err
}

func TestEveryKindOfTestRunsAloneInItsFolder(t *testing.T) {
	out, err := spreadOver(t, map[string]string{
		"a/same": `var ran bool
			func alone(t *testing.T) { if _, err := os.Stat("p_test.go"); err != nil || ran { t.Fatal(err, ran) }; ran = true }
			func TestOne(t *testing.T) { alone(t) }
			func TestOneMore(t *testing.T) { alone(t) }
			func TestSkipped(t *testing.T) { t.Skip() }`,
		"b/same": `func FuzzSeeds(f *testing.F) { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }
			func BenchmarkNotRun(b *testing.B) { b.Fatal() }
			func Example() { fmt.Println(1)
				// Output: 1
			}`,
	})
	for _, want := range []string{"ok  \tm/a/same\t", "ok  \tm/b/same\t", "\n4 passed, 0 failed, 1 skipped\n"} {
		if err != nil || !strings.Contains(out, want) {
			t.Errorf("want success and %q, got:\n%s", want, out)
		}
	}
}

func TestEveryKindOfFailureFailsTheRun(t *testing.T) {
	const good = "func TestGood(t *testing.T) {}\n"
	for _, c := range []struct{ name, source, want string }{
		{"a subtest", good + `func TestBad(t *testing.T) { t.Run("sub", func(t *testing.T) { t.Error("the cause") }) }`, "the cause"},
		{"a panic", good + `func TestBad(t *testing.T) { panic("the cause") }`, "1 passed, 1 failed"},
		{"a check after the tests", good + `func TestMain(m *testing.M) { m.Run(); if !testing.Verbose() { return }; os.Exit(1) }`, "FAIL\tm/p\t"},
		{"a quiet exit", good + `func TestMain(m *testing.M) { if os.Args[1] == "-test.list=." { m.Run() } }`, "without a verdict"},
		{"the compiler", `func TestBad(t *testing.T) { missing() }`, "undefined: missing"},
		{"vet", `func TestBad(t *testing.T) { t.Logf("%d", "text") }`, "wrong type"},
		{"no tests", "", "no such test"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if out, err := spreadOver(t, map[string]string{"p": c.source}); err == nil || !strings.Contains(out, c.want) {
				t.Errorf("want a failure and %q, got:\n%s", c.want, out)
			}
		})
	}
}

func TestNewTestsStartFirstAndThenTheLongest(t *testing.T) {
	o, s := options{times: t.TempDir()}, &suite{importPath: "m/p"}
	short, long, fresh := &test{suite: s, name: "TestShort", took: time.Second}, &test{suite: s, name: "TestLong", took: time.Minute, cpu: 3 * time.Minute}, &test{suite: s, name: "TestNew"}
	if err := remember(o, []*test{short, long}); err != nil {
		t.Fatal(err)
	}
	tests := []*test{short, long, fresh}
	if longestFirst(o, tests); !slices.Equal(tests, []*test{fresh, long, short}) {
		t.Errorf("the order is %v", tests)
	}
	crowd := &test{suite: &suite{importPath: module + "cmd/tamp"}, name: "TestScripts"}
	for test, want := range map[*test][2]int64{fresh: {1500, 250}, long: {3000, 3000}, short: {250, 250}, crowd: {8000, 8000}} {
		if first, later := chargeOf(options{parallel: 8}, test); [2]int64{first, later} != want {
			t.Errorf("%s is charged %d and then %d millicores, want %v", test.name, first, later, want)
		}
	}
}

func TestOnlyAllowedCoresCountAndNiceWorkIsNotBusy(t *testing.T) {
	got := parseTicks("Cpus_allowed:\t00000001,00000002\nCpus_allowed_list:\t1,32\n",
		"cpu  1 900 900 900 900 0 0 0 0 0\ncpu0 500 0 0 0 0 0 0 0 0 0\ncpu1 10 20 5 60 5 0 0 0 0 0\ncpu32 35 65 0 0 0 0 0 0 0 0\nintr 1\n")
	if busy := got.busySince(ticks{}); busy != 0.25 {
		t.Errorf("%v is %v busy, want 0.25", got, busy)
	}
	if busy := parseTicks("", "").busySince(ticks{}); busy != 1 {
		t.Errorf("an unknown machine is %v busy, want 1", busy)
	}
}

func TestTheLastLinesNameEachFailedSubtestWithItsMessage(t *testing.T) {
	out, _ := spreadOver(t, map[string]string{"p": `
		func TestBad(t *testing.T) {
			for _, name := range []string{"sound", "one", "two"} {
				t.Run(name, func(t *testing.T) { t.Parallel(); if t.Log("from", name); name != "sound" { t.Fail() } })
			}
		}
		func TestCrash(t *testing.T) { go panic("the crash"); select {} }`})
	_, last, _ := strings.Cut(out, "\nfailed: ")
	for _, want := range []string{`TestBad/one\n.*from one`, `TestBad/two\n.*from two`, "panic: the crash"} {
		if !regexp.MustCompile(want).MatchString(last) || strings.Contains(last, "sound") {
			t.Errorf("want %q, and nothing of the subtest that passed:%s", want, last)
		}
	}
}

func TestRunsShareOneBudget(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "charges"), 0o755); err != nil {
		t.Fatal(err)
	}
	one, other := &budget{dir: dir, millicores: 4000, fewest: 2}, &budget{dir: dir, millicores: 4000, fewest: 2}
	waitsNot, cancel := context.WithCancel(t.Context())
	cancel()
	try := func(b *budget, millicores int64, fits bool) charge {
		t.Helper()
		taken, err := b.take(waitsNot, millicores)
		if (err == nil) != fits {
			t.Fatalf("taking %d millicores gave %v", millicores, err)
		}
		return taken
	}
	whole := try(one, 9000, true) // It is too large, so it runs alone.
	try(other, 1, false)
	if _, err := other.take(t.Context(), largeMillicores); !errors.Is(err, errLongWait) {
		t.Fatalf("a second large test gave %v", err)
	}
	whole.lower(3000)
	try(other, 1001, false)
	other.busy.Store(3900)
	second := try(other, 500, true) // Two tests run however busy the cores are.
	try(other, 500, false)
	third := try(one, 500, true)
	whole.release()
	_ = second.file.Close() // As when its run is killed.
	try(one, 3500, true).release()
	third.release()
}

func TestEachTestThatIsChargedForClustersExists(t *testing.T) {
	for _, listed := range startsClusters {
		dir, name, _ := strings.Cut(listed, " ")
		files, _ := filepath.Glob(filepath.Join("../..", dir, "*_test.go"))
		if !slices.ContainsFunc(files, func(file string) bool {
			text, _ := os.ReadFile(file)
			return strings.Contains(string(text), "func "+name+"(")
		}) {
			t.Errorf("there is no %s", listed)
		}
	}
}
