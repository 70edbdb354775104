"""Makes the few edits that the carving needs first. Each leaves package catalog whole. Run it in the checkout."""

import re
import subprocess
from pathlib import Path

CATALOG = Path("internal/core/catalog")
IMPORT = '"github.com/quarrystone/tamp/internal/core/catalog"'
SOURCES = [
    Path(name)
    for name in subprocess.check_output(["git", "ls-files", "*.go"], text=True).split()
    if not name.startswith(("internal/legacy/level0/", "internal/legacy/level2/")) and not name.endswith(".pb.go")
]


def replace(path: Path, pattern: str, text: str) -> None:
    changed, count = re.subn(pattern, text, path.read_text(), flags=re.DOTALL)
    if count == 0:
        raise SystemExit(f"{path} no longer has {pattern}")
    path.write_text(changed)


def append(path: Path, text: str) -> None:
    path.write_text(path.read_text() + text)


def in_functions(receiver: str, pattern: str, text: str) -> None:
    """Replaces a pattern inside the catalog's functions whose first line begins in some way."""
    for path in CATALOG.glob("*.go"):
        if not path.name.endswith("_test.go"):
            function = rf"(?ms)^func {receiver}(?:[^\n]*\}}$|.*?^\}}$)"
            path.write_text(re.sub(function, lambda found: re.sub(pattern, text, found[0]), path.read_text()))


def wrap_calls(call: str, wrapper: str) -> None:
    """Wraps each call, except in the catalog itself."""
    for path in SOURCES:
        text = path.read_text()
        inside = path.parent == CATALOG and "package catalog\n" in text
        if inside and not path.name.endswith("_test.go"):
            continue
        for found in reversed(list(re.finditer(call, text))):
            end, depth = found.end(), 1
            while depth:
                depth += {"(": 1, ")": -1}.get(text[end], 0)
                end += 1
            qualifier = "" if inside else "catalog."
            text = f"{text[: found.start()]}{qualifier}{wrapper}({text[found.start() : end]}){text[end:]}"
        if f"catalog.{wrapper}(" in text and IMPORT not in text:
            text = text.replace("import (\n", f"import (\n\t{IMPORT}\n", 1)
        path.write_text(text)


def make_images_only_in_the_state() -> None:
    image = CATALOG / "image.go"
    replace(
        image,
        r"func \(t \*Table\) imageWith",
        "// imageWith returns a copy that never changes. The runs must be frozen.\nfunc (t *tableState) imageWith",
    )
    replace(image, r"&Image\{t.tableState\}", "&Image{*t}")
    replace(
        CATALOG / "deletionplan.go",
        r"im = new\(\*im\)\n\tim.deletions = swept",
        "im = im.withDeletions(swept)",
    )
    replace(
        CATALOG / "dropped.go",
        r"return &Image\{tableState\{folder: folder\{(.*?), id\}[^\n]*",
        r"return forgottenImage(\1, id)",
    )
    append(
        image,
        """
// withDeletions returns the image that the table would have with other deletions.
func (im *Image) withDeletions(deletions *wire.Deletions) *Image {
	other := *im
	other.deletions = deletions
	return &other
}

// storedImage returns that of a table which is asleep, from its header.
func storedImage(h *wire.TableHeader, of common, view pager.View) *Image {
	im := &Image{}
	im.load(h, of)
	im.runs = runstore.OpenFrozen(view, im.loadStored(h))
	im.freezeQueues(view)
	return im
}

// forgottenImage returns that of a dropped table of which nothing is left.
func forgottenImage(root string, id TableID) *Image {
	return &Image{tableState{folder: folder{root, id}, dropped: true, runs: runstore.NewList(nil)}}
}
""",
    )
    replace(
        CATALOG / "snapshot.go",
        r"h := (unpackHeader[^\n]*)\n\t*im = &Image\{\}\n.*?freezeQueues\(f.view\)",
        r"im = storedImage(\1, f.common, f.view)",
    )
    replace(
        CATALOG / "pruning_test.go",
        r"(r, image := [^\n]*), (withHours[^\n]*).Image\(\)\n\timage.joining = joining",
        r"owner := \2\n\towner.joining = joining\n\t\1, owner.imageWith(owner.runs.Frozen())",
    )
    replace(
        CATALOG / "join_test.go",
        r"image, want := withOldDefaults\(table.Image\(\)\), each.untied\n\t*if image.cached.windowSeconds = tied; tied != 0 \{",
        "state := table.tableState\nstate.setSpec(withOldDefaults(table.Image()).spec)\nstate.cached.windowSeconds = tied\n"
        "image, want := state.imageWith(table.runs.Frozen()), each.untied\nif tied != 0 {",
    )
    replace(CATALOG / "join_test.go", r"withOldDefaults\(table.Image\(\)\)", "withOldDefaults(table)")
    replace(
        CATALOG / "rangeguess_test.go",
        r"withOldDefaults\(image \*Image\) \*Image \{\n\told := \*image(.*?)return &old",
        r"withOldDefaults(t *Table) *Image {\nold := t.tableState\1return old.imageWith(t.runs.Frozen())",
    )
    replace(image, r"import \(\n", 'import (\n\t"github.com/quarrystone/tamp/internal/core/pager"\n')
    replace(image, r'\ttampv1 "', '\t"github.com/quarrystone/tamp/internal/wire"\n\ttampv1 "')
    replace(CATALOG / "dropped.go", r'\t"[^\n]*/runstore"\n', "")


def make_iterators_of_functions() -> None:
    """A method can be ranged over, and the function that it becomes cannot."""
    replace(
        CATALOG / "image.go",
        r"func \(im \*Image\) LiveFiles\(yield func\(\*tampv1.File\) bool\) \{(.*?)\n\}\n",
        r"func (im *Image) LiveFiles() iter.Seq[*tampv1.File] {\nreturn func(yield func(*tampv1.File) bool) {\1\n}\n}\n",
    )
    replace(CATALOG / "image.go", r"import \(\n", 'import (\n\t"iter"\n\n')
    for path in SOURCES:
        path.write_text(re.sub(r"\.LiveFiles\b(?=\)| \{)", ".LiveFiles()", path.read_text()))


def clone_without_a_listing() -> None:
    """What a clone is made from is logged, so it may not come from a view."""
    replace(
        CATALOG / "clone.go",
        r"image.List\(&tampv1.ListFilesRequest\{\}, ",
        "image.UnpackedRuns(",
    )
    append(
        CATALOG / "encode.go",
        """
// UnpackedRuns yields every live run, as a listing with no filter has it.
func (im *Image) UnpackedRuns(yield func(*tampv1.Run) bool) {
	e := runEncoder{folder: im.folder, builds: im.builds, listing: true, joining: im.joining, minWindow: math.MinInt64}
	im.runsIn(&tampv1.Cells{}, func(run *Run) bool {
		if !e.encode(run) {
			return true
		}
		unpacked := &tampv1.Run{}
		if err := unpacked.UnmarshalVT(e.run); err != nil {
			panic(err)
		}
		return yield(unpacked)
	})
}
""",
    )
    replace(CATALOG / "encode.go", r'"encoding/binary"', '"encoding/binary"\n\t"math"')


def part_facts_from_judgements() -> None:
    """The catalog may not import a view. So it returns plain facts, and package collect wraps those."""
    replace(
        CATALOG / "due.go",
        r"type Garbage struct \{\n(.*?)(\t// The outputs that were last looked up.*?\n\})\n",
        r"""type Garbage struct {
	GarbageFacts
\2

// GarbageFacts is what the catalog knew of one table's garbage at one moment. It never changes. Package collect judges it.
type GarbageFacts struct {
\1}

// OpenGarbage returns a view of each table's garbage.
func OpenGarbage(facts []*GarbageFacts) (all []*Garbage) {
	for _, f := range facts {
		all = append(all, &Garbage{GarbageFacts: *f})
	}
	return all
}
""",
    )
    replace(
        CATALOG / "sweep.go",
        r"type Sweep struct \{\n",
        """type Sweep struct{ SweepFacts }

// NewSweep returns one that judges by some facts.
func NewSweep(facts *SweepFacts) *Sweep { return &Sweep{*facts} }

// SweepFacts is what the catalog knew of its tokens and of some tables at one moment. Package collect judges objects by it.
type SweepFacts struct {
""",
    )
    replace(CATALOG / "lapsed.go", r"\(s \*Sweep\) SparedIn", "(s *SweepFacts) SparedIn")
    in_functions(r"\(c \*Catalog\)", r"([*&])(Sweep|Garbage)\b", r"\1\2Facts")
    wrap_calls(r"\b(?:\w+\.)+(?:Due|Held)Garbage\(", "OpenGarbage")
    wrap_calls(r"\b(?!seen\.)(?:\w+\.)+(?<!\.seen\.)Sweep(?:Earlier)?\((?!\))", "NewSweep")
    replace(
        CATALOG / "join_test.go", r"s.c.garbageOf\(table\)", "OpenGarbage([]*GarbageFacts{s.c.garbageOf(table)})[0]"
    )
    orphans = Path("internal/chores/collector/orphans.go")
    replace(orphans, r"\(\*catalog.Catalog\).Sweep\b", "sweepThisEpoch")
    append(
        orphans,
        "\nfunc sweepThisEpoch(c *catalog.Catalog, tables []catalog.TableID) *catalog.Sweep {\n"
        "\treturn catalog.NewSweep(c.Sweep(tables))\n}\n",
    )


make_images_only_in_the_state()
make_iterators_of_functions()
clone_without_a_listing()
part_facts_from_judgements()
