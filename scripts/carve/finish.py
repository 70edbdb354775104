"""Mends the comments, the docs and the tests that name what has moved. Give it the carving's output, in the checkout."""

import re
import sys
from pathlib import Path

CORE = Path("internal/core")
HERE = Path(__file__).parent
ROWS = [line.split() for line in Path(sys.argv[1]).read_text().splitlines()]
FILES = {row[1]: row[2] for row in sorted(ROWS, reverse=True) if row[0] == "file"}
RENAMED = {row[1]: row[2] for row in ROWS if row[0] != "file" and row[1].split(".")[-1] != row[2]}
# A name of one word could be plain English.
COMPOUND = {key.split(".")[-1]: name for key, name in RENAMED.items() if re.search("[a-z][A-Z]", key.split(".")[-1])}


def replace(path: Path, pattern: str, text: str) -> None:
    changed, count = re.subn(pattern, text, path.read_text(), count=1)
    if count == 0:
        raise SystemExit(f"{path} no longer has {pattern}")
    path.write_text(changed)


def mend_comment(comment: str, folder: Path, declared: set[str]) -> str:
    def file_now(found: re.Match[str]) -> str:
        name = found[0]
        if (folder / name).exists():
            return name
        moved = FILES.get(name, "")
        if CORE / moved == folder / Path(moved).name:
            return Path(moved).name
        return f"catalog/{name}" if (CORE / "catalog" / name).exists() else moved or name

    def name_now(found: re.Match[str]) -> str:
        name = found[0]
        return name if name in declared else COMPOUND.get(name, name)

    return re.sub(r"\w+", name_now, re.sub(r"(?<![\w/])[a-z]+\.go\b", file_now, comment))


def mend_comments() -> None:
    for folder in [CORE / "catalog", CORE / "table", *(CORE / "view").iterdir()]:
        code = re.sub("//.*", "", "".join(path.read_text() for path in folder.glob("*.go")))
        declared = set(re.findall(r"\w+", code))
        for path in folder.glob("*.go"):
            parts = re.split(r"((?<!\S)// .*)", path.read_text())
            parts[1::2] = [mend_comment(comment, folder, declared) for comment in parts[1::2]]
            path.write_text("".join(parts))


def mend_the_list_of_fields() -> None:
    fields = {
        key.split(".")[1]: name for key, name in RENAMED.items() if re.match(r"(tableState|folder|imports)\.", key)
    }
    path = CORE / "catalog/doors_test.go"
    head, rest = re.split(r"(?=\btravels += )", path.read_text(), maxsplit=1)
    lists, tail = re.split(r"(?=\tclassed := )", rest, maxsplit=1)
    parts = re.split(r'("[\w ]+")', lists)
    parts[1::2] = ["".join(fields.get(word, word) for word in re.split(r"(\w+)", names)) for names in parts[1::2]]
    path.write_text(head + "".join(parts) + tail)


def allow_the_imports() -> None:
    def imports_of(folder: Path) -> list[str]:
        text = "".join(path.read_text() for path in folder.glob("*.go") if not path.name.endswith("_test.go"))
        return sorted(set(re.findall(r'tamp/(internal/core/[\w/]+)"', text)) - {"internal/core/timing"})

    test = Path("imports_test.go")
    for folder in [CORE / "table", *sorted((CORE / "view").iterdir())]:
        listed = ", ".join(f'"{name}"' for name in imports_of(folder))
        replace(test, '(?=\t"internal/core/catalog":)', f'\t"{folder}": {{{listed}}},\n')
    for folder in CORE.iterdir():
        for name in imports_of(folder):
            if re.search("table|view", name):
                replace(test, f'(?<=\t"{folder}":) *{{', f' {{"{name}", ')
    replace(
        test,
        r'dirs, _ := filepath.Glob\("internal/core/\*"\) // The pattern is valid.',
        'dirs, _ := filepath.Glob("internal/core/*") // The patterns are valid.\n'
        'views, _ := filepath.Glob("internal/core/view/*")\n'
        'dirs = append(slices.DeleteFunc(dirs, func(dir string) bool { return dir == "internal/core/view" }), views...)',
    )
    replace(
        test,
        "(?=var core = )",
        "// Neither the catalog nor package table may ever import a view: that is what lets a view change without a new level.\n",
    )


def mend_the_docs() -> None:
    for text in (HERE / "add").rglob("doc.txt"):
        (CORE / text.relative_to(HERE / "add").with_suffix(".go")).write_text(text.read_text())
    readme, doc = Path("internal/README.md"), CORE / "catalog/doc.go"
    replace(
        readme,
        r"(?=\| \| `internal/core/pager`)",
        "| | `internal/core/table` | One table's part of that state, and its `Image`, a copy that only reads |\n"
        "| | `internal/core/view/listing`, `rewrite`, `collect` | What is worked out from images: listings; "
        "the runs that deletions and downsampling must rewrite; the objects that may be deleted |\n",
    )
    replace(
        readme,
        "(?<=## What needs a level\n\n)",
        "**A change under `core/view` never needs a level,** since the catalog may not import those packages.\n",
    )
    replace(
        doc,
        r"// A Catalog belongs to one goroutine\..*",
        "// A Catalog belongs to one goroutine. A table.Image and the result of Freeze never change, and may be used on any.\n//\n"
        "// One table's own state, and the rules that need nothing else, are in package table. A Table adds what joins it to\n"
        "// the rest: its jobs, its pins, and this replica's caches. What only reads is in the packages under core/view, which\n"
        "// this one may not import. So a change that Apply can reach needs a level, and a change in a view never does.",
    )
    replace(doc, r" live\.go works out what their records say, and marks\.go", " marks.go")
    replace(doc, r"sweep\.go say what may be deleted\.", "sweep.go give package collect its facts.")
    replace(doc, r"folds\.go finds and stamps", "folds.go stamps")
    replace(doc, r" join\.go does that, and joined\.go has what follows for the rest\.", " and join.go does that.")
    replace(
        doc,
        r"image\.go, listing\.go and history\.go serve readers\.",
        "image.go and history.go give readers their images. tablereads.go has what other packages can read of a Table.",
    )


mend_the_docs()
mend_comments()
mend_the_list_of_fields()
allow_the_imports()
