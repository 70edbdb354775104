package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

type edit struct {
	from, to int
	text     string
}

func (r *repo) replace(f *file, from, to token.Pos, text string) {
	f.edits = append(f.edits, edit{r.offset(from), r.offset(to), text})
}

// edited returns some of a file's text, after the edits. An insertion comes before a replacement at the same place.
func (f *file) edited(from, to int) string {
	slices.SortStableFunc(f.edits, func(a, b edit) int { return cmp.Or(a.from-b.from, min(1, a.to-a.from)-min(1, b.to-b.from)) })
	var text strings.Builder
	for _, e := range f.edits {
		if e.from >= from && e.to <= to {
			text.WriteString(string(f.text[from:e.from]) + e.text)
			from = e.to
		}
	}
	return text.String() + string(f.text[from:to])
}

// An output is a file to write. Its imports may be more than its body needs.
type output struct {
	head, body string
	imports    map[string]string
}

// split returns the ends of a file's package clause and of its imports, and those imports.
func (r *repo) split(f *file) (clause, body int, imports map[string]string) {
	clause, imports = r.offset(f.syntax.Name.End()), maps.Clone(f.imports)
	body = clause
	for _, decl := range f.syntax.Decls {
		if general, ok := decl.(*ast.GenDecl); ok && general.Tok == token.IMPORT {
			body = r.offset(decl.End())
		}
	}
	for _, spec := range f.syntax.Imports {
		imported := f.pkg.TypesInfo.PkgNameOf(spec)
		if name := imported.Name(); name == "_" {
			imports["_"+imported.Imported().Path()] = imported.Imported().Path()
		} else {
			imports[name] = imported.Imported().Path()
		}
	}
	return clause, body, imports
}

func (c *carver) write() {
	outputs := map[string]*output{}
	add := func(target, head, body string, imports map[string]string) {
		if outputs[target] == nil {
			outputs[target] = &output{head: head, imports: map[string]string{}}
		}
		outputs[target].body += body
		maps.Copy(outputs[target].imports, imports)
	}
	for _, w := range c.walls {
		f := c.byKey[w.name].unit.file
		text, err := os.ReadFile(w.name + ".txt")
		must(err)
		body := string(text) + "\n" + c.methodsOf(w, f)
		_, _, imports := c.split(f)
		add(filepath.Join(c.root, w.home, strings.ToLower(w.name)+"reads.go"), "package "+path.Base(w.home), body, imports)
	}
	if len(c.errors) > 0 {
		return
	}
	// files.txt gives the files in which the moved declarations are gathered, and their order.
	gathered, order := map[string]string{}, map[string]int{}
	for _, row := range readTable("files.txt") {
		for i, name := range row[1:] {
			gathered[path.Dir(row[0])+" "+name], order[path.Dir(row[0])+" "+name] = path.Base(row[0]), i
		}
	}
	type piece struct {
		target, home, body string
		order              int
		imports            map[string]string
	}
	var pieces []piece
	slices.SortFunc(c.files, func(a, b *file) int { return strings.Compare(a.path, b.path) })
	for _, f := range c.files {
		clause, start, imports := c.split(f)
		if len(f.units) == 0 {
			if len(f.edits) > 0 {
				add(f.path, string(f.text[:clause]), f.edited(start, len(f.text)), imports)
			}
			continue
		}
		bodies := c.bodiesOf(f, start)
		if bodies[catalog] == "" {
			must(os.Remove(f.path))
		}
		for home, body := range bodies {
			if home == catalog {
				add(f.path, string(f.text[:clause]), body, imports)
				continue
			}
			key := strings.TrimPrefix(home, "internal/core/") + " " + filepath.Base(f.path)
			pieces = append(pieces, piece{filepath.Join(c.root, home, cmp.Or(gathered[key], filepath.Base(f.path))), home, body, order[key], imports})
			fmt.Println("file", filepath.Base(f.path), strings.TrimPrefix(pieces[len(pieces)-1].target, c.root+"/internal/core/"))
		}
	}
	slices.SortStableFunc(pieces, func(a, b piece) int { return a.order - b.order })
	for _, p := range pieces {
		add(p.target, "package "+path.Base(p.home), p.body, p.imports)
	}
	for target, o := range outputs {
		must(os.MkdirAll(filepath.Dir(target), 0o755))
		must(os.WriteFile(target, o.source(target), 0o644))
	}
}

// bodiesOf divides a file among the homes of its units. The comment that opens it goes with the most lines.
func (c *carver) bodiesOf(f *file, from int) map[string]string {
	bodies, constants, opening, groupHead := map[string]string{}, map[string]string{}, "", ""
	for i, u := range f.units {
		whole := u.decl
		if u.group != nil {
			whole = u.group
		}
		if start := c.offset(startOf(whole)); i == 0 {
			opening, from = string(f.text[from:start]), start
		}
		if u.group != nil && u.decl.End() == u.group.Specs[0].End() {
			groupHead = string(f.text[from : c.offset(u.group.Lparen)+1])
			from = c.offset(u.group.Lparen) + 1
		}
		end := c.offset(u.decl.End())
		for end < len(f.text) && f.text[end] != '\n' {
			end++
		}
		text := f.edited(from, end)
		switch from = end; {
		case u.group != nil:
			if constants[u.home] += c.withNewNames(u, text); u.decl.End() == u.group.Specs[len(u.group.Specs)-1].End() {
				for home, specs := range constants {
					if lines := strings.Split(strings.TrimSpace(specs), "\n"); !slices.ContainsFunc(lines[:len(lines)-1], isCode) {
						head := strings.TrimSuffix(groupHead, "const (")
						bodies[home] += head + strings.Join(append(lines[:len(lines)-1], "const "+lines[len(lines)-1]), "\n")
					} else {
						bodies[home] += groupHead + "\n" + strings.TrimSpace(specs) + "\n)"
					}
				}
				from, constants = c.offset(u.group.End()), map[string]string{}
			}
		case len(u.symbols) == 0 || c.fieldBehind(u.symbols[0]) == nil:
			bodies[u.home] += c.withNewNames(u, text)
		}
	}
	largest := catalog
	for _, home := range slices.Sorted(maps.Keys(bodies)) {
		if len(bodies[home]) > len(bodies[largest]) {
			largest = home
		}
	}
	for home, body := range bodies {
		if bodies[home] = "\n\n" + body; home == largest {
			bodies[home] = opening + body + string(f.text[from:])
		}
	}
	return bodies
}

func isCode(line string) bool { return !strings.HasPrefix(strings.TrimSpace(line), "//") }

func startOf(decl ast.Decl) token.Pos {
	if function, ok := decl.(*ast.FuncDecl); ok && function.Doc != nil {
		return function.Doc.Pos()
	} else if general, ok := decl.(*ast.GenDecl); ok && general.Doc != nil {
		return general.Doc.Pos()
	}
	return decl.Pos()
}

// withNewNames renames a unit's symbols where its comments begin with them.
func (c *carver) withNewNames(u *unit, text string) string {
	for _, s := range u.symbols {
		if s.name != s.object.Name() && c.walls[s] == nil && (s.isTop() || !isField(s.object) || !s.object.(interface{ Embedded() bool }).Embedded()) {
			text = regexp.MustCompile(`(?m)^(\s*// (?:An? |The )?)`+s.object.Name()+`\b( (?:is|are|[a-z]+s)\b)`).ReplaceAllStringFunc(text, func(found string) string {
				if !s.isTop() && !strings.HasPrefix(strings.TrimSpace(found), "// "+s.object.Name()) {
					return found
				}
				return strings.Replace(found, s.object.Name(), s.name, 1)
			})
		}
	}
	return text
}

// source has the imports that the body uses, in the repository's three groups.
func (o *output) source(name string) []byte {
	syntax, err := parser.ParseFile(token.NewFileSet(), name, o.head+"\n"+o.body, 0)
	must(err)
	var groups [3][]string
	for qualifier, imported := range o.imports {
		line := fmt.Sprintf("%q", imported)
		switch last := path.Base(regexp.MustCompile(`/v[2-9]$`).ReplaceAllString(imported, "")); {
		case strings.HasPrefix(qualifier, "_"):
			line = "_ " + line
		case !slices.ContainsFunc(syntax.Unresolved, func(i *ast.Ident) bool { return i.Name == qualifier }):
			continue
		case qualifier != last:
			line = qualifier + " " + line
		}
		group := 0
		if strings.HasPrefix(imported, module) {
			group = 2
		} else if first, _, _ := strings.Cut(imported, "/"); strings.Contains(first, ".") {
			group = 1
		}
		groups[group] = append(groups[group], line)
	}
	block := ""
	if all := slices.Concat(groups[:]...); len(all) == 1 {
		block = "import " + all[0]
	} else if len(all) > 1 {
		for _, group := range groups {
			block += strings.Join(group, "\n") + "\n\n"
		}
		block = "import (\n" + strings.TrimSpace(block) + "\n)"
	}
	formatted, err := format.Source([]byte(o.head + "\n\n" + block + "\n\n" + o.body + "\n"))
	must(err)
	return formatted
}
