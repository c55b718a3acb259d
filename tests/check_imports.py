#!/usr/bin/env python3
"""Fails if the modules of a crate import each other in a cycle.

usage: tests/check_imports.py CRATE_DIRECTORY...

It checks the modules at each level of a crate. A module may use the items that its parent defines,
but none through the crate's root, whose re-exports would hide a cycle. Tests are exempt.
"""

import graphlib
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

Module = tuple[str, ...]


def read_code(file: Path) -> str:
    """Returns `file` without its comments and its inline tests."""
    code = file.read_text().partition("#[cfg(test)]\nmod tests {")[0]
    return re.sub(r"//.*", "", code)


def expand_groups(code: str) -> str:
    """Rewrites each `a::{b, c}` in `code` to `a::b, a::c`, innermost first."""

    def expand(match: re.Match[str]) -> str:
        return ", ".join(
            match[1] + item.strip() for item in match[2].split(",") if item.strip()
        )

    count = 1
    while count:
        code, count = re.subn(r"((?:\w+::)+)\{([^{}]*)\}", expand, code)
    return code


def list_imports(module: Module, code: str) -> Iterator[Module]:
    """Yields the absolute path of each item of its own crate that `module` names."""
    for path in re.findall(
        r"(?<![\w:])(?:crate|super|self)(?:::\w+)+", expand_groups(code)
    ):
        resolved = list(module)
        for name in path.split("::"):
            if name == "crate":
                resolved.clear()
            elif name == "super":
                resolved.pop()
            elif name != "self":
                resolved.append(name)
        yield tuple(resolved)


def list_errors(crate: Path) -> Iterator[str]:
    source = crate / "src"
    files = {
        tuple(
            name
            for name in file.relative_to(source).with_suffix("").parts
            if name != "mod"
        ): file
        for file in sorted(source.rglob("*.rs"))
        if file != source / "lib.rs"
    }
    if not files:
        yield f"{source} has no modules"
    graph: defaultdict[Module, set[Module]] = defaultdict(set)
    for module, file in files.items():
        if "tests" in module:
            continue
        for path in list_imports(module, read_code(file)):
            if path[:1] not in files:
                yield f"{file} imports {path[0]} through the crate's root; name its module"
            # The two paths are in sibling modules at the first depth at which they differ.
            for depth in range(1, len(module) + 1):
                if module[:depth] != path[:depth]:
                    if path[:depth] in files:
                        graph[module[:depth]].add(path[:depth])
                    break
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = " -> ".join("::".join(module) for module in reversed(error.args[1]))
        yield f"{crate} has an import cycle: {cycle}"


if __name__ == "__main__":
    errors = [error for crate in sys.argv[1:] for error in list_errors(Path(crate))]
    sys.exit("\n".join(errors) or 0)
