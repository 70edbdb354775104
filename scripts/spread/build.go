package main

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A suite is one package's tests, compiled.
type suite struct{ importPath, dir, program string }

// go test -list prints benchmarks too, which go test does not run.
var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// build compiles and vets the packages into dir, and lists their tests.
func build(ctx context.Context, o options, dir string, patterns []string, out io.Writer) ([]*test, error) {
	flags := []string{"-tags=" + o.tags, "-race=" + strconv.FormatBool(o.race)}
	list := exec.CommandContext(ctx, "go", slices.Concat([]string{"list", "-f", "{{.ImportPath}} {{or .TestGoFiles .XTestGoFiles | len}} {{.Dir}}"}, flags, patterns)...)
	list.Stderr = out
	lines, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	// go test -c names a program for the last part of its import path, so namesakes are built in separate rounds.
	var suites []*suite
	rounds, namesakes := map[int][]string{}, map[string]int{}
	for line := range strings.Lines(string(lines)) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 3)
		name := path.Base(fields[0])
		round := namesakes[name]
		namesakes[name]++
		rounds[round] = append(rounds[round], fields[0])
		if fields[1] != "0" {
			suites = append(suites, &suite{importPath: fields[0], dir: fields[2], program: filepath.Join(dir, strconv.Itoa(round), name+".test")})
		}
	}
	for round := range len(rounds) {
		// The compiler yields to tests that run beside it. As under go test, programs have no data for debuggers.
		compile := exec.CommandContext(ctx, "nice", slices.Concat([]string{"-n", "10", "go", "test", "-c", "-ldflags=-s -w", "-o", filepath.Join(dir, strconv.Itoa(round)) + "/"}, flags, rounds[round])...)
		if text, err := compile.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("building the tests: %w\n%s", err, text)
		}
	}
	tests := make([][]*test, len(suites))
	var group errgroup.Group
	group.SetLimit(max(o.most, 1))
	for i, s := range suites {
		group.Go(func() error {
			text, err := s.command(ctx, "-test.list="+o.run).CombinedOutput()
			if err != nil {
				return fmt.Errorf("listing the tests of %s: %w\n%s", s.importPath, err, text)
			}
			for _, name := range testName.FindAllString(string(text), -1) {
				tests[i] = append(tests[i], &test{suite: s, name: name})
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.Concat(tests...), err
}
