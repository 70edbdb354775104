"""Finds the narrowest type text that holds two others, by the rules of format/parquet/README.md."""

import re
from dataclasses import dataclass, field, replace

_HEAD = re.compile(r'(?:[^<>(), ]|\((?:[^()"]|"(?:[^"\\]|\\.)*")*\))+')
_NAME = re.compile(r'(?:"(?:[^"]|"")*" )?')
_SUFFIX = re.compile("(?: NOT NULL| REPEATED)?")


class _MismatchError(Exception):
    pass


@dataclass(frozen=True)
class _Type:
    """head is all of a leaf's text, or what comes before a group's "<". Only a struct's fields have names."""

    head: str
    fields: list[tuple[str, "_Type"]] = field(default_factory=list)
    suffix: str = ""

    def __str__(self) -> str:
        inner = ", ".join(f"{name}{kind}" for name, kind in self.fields)
        return self.head + (f"<{inner}>" if inner else "") + self.suffix


def widen(table: str, file: str) -> str | None:
    """Returns None if no type holds both. Where they are one type, it keeps the table's spelling."""
    try:
        return table if table == file else str(_widen(_parse(table)[0], _parse(file)[0]))
    except _MismatchError:
        return None


def _take(pattern: re.Pattern[str], text: str) -> tuple[str, str]:
    if not (match := pattern.match(text)):
        raise _MismatchError
    return match[0], text[match.end() :]


def _parse(text: str) -> tuple[_Type, str]:
    head, text = _take(_HEAD, text)
    fields: list[tuple[str, _Type]] = []
    while text.startswith(separator := ", " if fields else "<"):
        name, text = _take(_NAME, text.removeprefix(separator))
        kind, text = _parse(text)
        fields.append((name, kind))
    suffix, text = _take(_SUFFIX, text.removeprefix(">") if fields else text)
    return _Type(head, fields, suffix), text


def _widen(a: _Type, b: _Type) -> _Type:
    if (a.suffix == " REPEATED") != (b.suffix == " REPEATED"):
        raise _MismatchError
    suffix = a.suffix if a.suffix == b.suffix else ""
    if b.head.endswith("/NULL"):
        return replace(a, suffix=suffix)
    if a.head.endswith("/NULL"):
        return replace(b, suffix=suffix)
    return _Type(_widen_head(a.head, b.head), _widen_fields(a, b), suffix)


def _widen_head(a: str, b: str) -> str:
    annotation = a.partition("/")[2]
    if a == b or (annotation.startswith("DECIMAL(") and annotation == b.partition("/")[2]):
        return a
    if min(a, b) == "LIST" and max(a, b).startswith("LIST("):
        return "LIST"
    raise _MismatchError


def _widen_fields(a: _Type, b: _Type) -> list[tuple[str, _Type]]:
    if a.head != "STRUCT":
        if [name for name, _ in a.fields] != [name for name, _ in b.fields]:
            raise _MismatchError
        return [(name, _widen(x, y)) for (name, x), (_, y) in zip(a.fields, b.fields, strict=True)]
    ours, theirs = dict(a.fields), dict(b.fields)
    wider: dict[str, _Type] = {}
    for name, kind in (ours | theirs).items():
        if name in ours and name in theirs:
            wider[name] = _widen(ours[name], kind)
        elif kind.suffix or (name not in ours and name.encode().lower() in (n.encode().lower() for n in wider)):
            raise _MismatchError
        else:
            wider[name] = kind
    return list(wider.items())
