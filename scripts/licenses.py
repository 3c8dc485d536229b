"""Checks the licence of every crate that builds `lotus`, and writes third-party notices."""

import argparse
import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

# Permissive licences, which at most require a notice with a distributed binary.
ALLOWED_LICENSES = {
    "0BSD",
    "Apache-2.0",
    "Apache-2.0 WITH LLVM-exception",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "CC0-1.0",
    "ISC",
    "MIT",
    "MIT-0",
    "Unicode-3.0",
    "Zlib",
}
OPERATORS = {"AND": "and", "OR": "or", "/": "or", "(": "(", ")": ")"}
NOTICE_FILE_NAME = re.compile(r"(licen[cs]e|copying|copyright|notice)(?!.*\.rs$)", re.IGNORECASE)

Package = dict[str, Any]


def is_allowed(expression: str | None) -> bool:
    """Returns whether ALLOWED_LICENSES satisfy an SPDX expression.

    >>> [is_allowed(text) for text in ["MIT/GPL-3.0", "(GPL-2.0 OR MIT) AND ISC"]]
    [True, True]
    >>> [is_allowed(text) for text in [None, "MIT AND GPL-3.0", "MIT WITH Commons-Clause"]]
    [False, False, False]
    """
    tokens = re.findall(r"[()/]|[^\s()/]+(?: WITH [^\s()/]+)?", expression or "NONE")
    # Only operators, True and False reach eval.
    terms = (OPERATORS.get(token, str(token in ALLOWED_LICENSES)) for token in tokens)
    return bool(eval(" ".join(terms)))


def run_cargo(arguments: str) -> str:
    command = ["cargo", *arguments.split(), "--locked"]
    return subprocess.check_output(command, cwd=Path(__file__).parent, text=True)


def list_dependencies() -> list[Package]:
    tree = run_cargo("tree --package lotus --edges normal,build --prefix none")
    used = {tuple(line.split()[:2]) for line in tree.splitlines()}
    metadata = json.loads(run_cargo("metadata --format-version 1 --filter-platform host-tuple"))
    return [
        package
        for package in metadata["packages"]
        if package["source"] and (package["name"], f"v{package['version']}") in used
    ]


def format_notices(packages: list[Package]) -> str:
    """Lists the packages, then each distinct notice, including those of bundled C libraries."""
    lines = ["Lotus Exchange is built with the Rust standard library (MIT OR Apache-2.0) and:", ""]
    sources_by_text = defaultdict(list)
    for package in packages:
        name, root = (
            f"{package['name']} {package['version']}",
            Path(package["manifest_path"]).parent,
        )
        lines.append(f"{name}: {package['license']} {package['repository'] or ''}".rstrip())
        paths = [
            path for path in root.rglob("*") if NOTICE_FILE_NAME.match(path.name) and path.is_file()
        ]
        if not paths:
            authors = ", ".join(package["authors"]) or "not stated"
            lines.append(f"    The package has no licence file. Authors: {authors}")
        for path in sorted(paths):
            text = path.read_text(encoding="utf-8", errors="replace").strip()
            sources_by_text[text].append(f"{name}: {path.relative_to(root)}")
    for text, sources in sources_by_text.items():
        lines += ["", "=" * 80, *sources, "-" * 80, text]
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--notices", type=Path, metavar="FILE", help="write the notices to FILE")
    notices_file = parser.parse_args().notices
    packages = list_dependencies()
    errors = [
        f"error: {package['name']} has the licence {package['license']}; replace the crate, "
        "or review the licence and add it to ALLOWED_LICENSES"
        for package in packages
        if not is_allowed(package["license"])
    ]
    if errors or not packages:
        sys.exit("\n".join(errors) or "error: cargo listed no dependencies")
    if notices_file:
        notices_file.write_text(format_notices(packages), encoding="utf-8")
    print(f"The licences of {len(packages)} crates are allowed.", file=sys.stderr)


if __name__ == "__main__":
    main()
