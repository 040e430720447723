#!/usr/bin/env python3
"""Keeps the links between Markdown pages whole, in the repository and in the package.

usage: scripts/links.py check [FOLDER]   lists dead links in FOLDER or in the repository, and fails if there are any
       scripts/links.py copy FOLDER      copies every page and picture to FOLDER, for the package
"""

import functools
import os
import re
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[1]
BLOCK = r"^ *```.*?^ *```"
# Code is matched too, so that what looks like a link inside it is passed over.
CODE_OR_LINK = re.compile(
    rf"{BLOCK}|`[^`\n]*`|\[(?P<text>(?:`[^`\n]*`|[^][`])*)\]\((?![a-z]+:)(?P<path>[^)#\s]*)#?(?P<anchor>[^)\s]*)\)",
    re.DOTALL | re.MULTILINE,
)
ENTRY_OF_THE_JOURNAL = re.compile(r"\bjournal/[a-z0-9/-]+\.md")


def project_files() -> list[Path]:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(command, cwd=PROJECT, text=True).split("\0")
    return [PROJECT / name for name in names if (PROJECT / name).is_file()]


def target_of(page: Path, link: re.Match[str]) -> Path:
    return Path(os.path.normpath(page.parent / link["path"])) if link["path"] else page


@functools.cache
def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives to the page's headings."""
    prose = re.sub(BLOCK, "", page.read_text("utf-8"), flags=re.DOTALL | re.MULTILINE)
    headings = (re.sub(r"\]\(.*?\)", "", heading) for heading in re.findall(r"^#+ (.*)", prose, re.MULTILINE))
    counts = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{name}-{index}" if index else name for name, count in counts.items() for index in range(count)}


def dead_links(page: Path) -> Iterator[str]:
    for link in CODE_OR_LINK.finditer(page.read_text("utf-8")):
        if link["path"] is None:
            continue
        target = target_of(page, link)
        if not target.exists():
            yield f"there is no {link['path']}"
        elif link["anchor"] and target.suffix == ".md" and link["anchor"] not in anchors(target):
            yield f"{link['path'] or page.name} has no heading #{link['anchor']}"


def dead_mentions(source: Path) -> Iterator[str]:
    """Comments name an entry of the journal by its path from the root."""
    for entry in ENTRY_OF_THE_JOURNAL.findall(source.read_text("utf-8", errors="replace")):
        if not (PROJECT / entry).exists():
            yield f"there is no {entry}"


def check(files: list[Path]) -> int:
    faults = [
        f"{os.path.relpath(file)}: {fault}"
        for file in files
        for fault in (dead_links(file) if file.suffix == ".md" else dead_mentions(file))
    ]
    pages = sum(file.suffix == ".md" for file in files)
    print(*faults, f"{pages} pages, {len(faults)} dead links", sep="\n")
    return 1 if faults or not pages else 0


def copy(folder: Path) -> int:
    """The package has no source code, so a link to that becomes its text and its path."""
    copied = {file for file in project_files() if file.suffix in (".md", ".png", ".svg") or file.name == "LICENSE"}

    def keep_or_spell_out(page: Path, link: re.Match[str]) -> str:
        if link["path"] is None:
            return link[0]
        target = target_of(page, link)
        if target in copied or target / "README.md" in copied:
            return link[0]
        return f"{link['text']} (`{target.relative_to(PROJECT)}` in the source)"

    for file in copied:
        destination = folder / file.relative_to(PROJECT)
        destination.parent.mkdir(parents=True, exist_ok=True)
        if file.suffix == ".md":
            text = CODE_OR_LINK.sub(functools.partial(keep_or_spell_out, file), file.read_text("utf-8"))
            destination.write_text(text, "utf-8")
        else:
            shutil.copyfile(file, destination)
    return 0


def main(arguments: list[str]) -> int:
    match arguments:
        case ["check"]:
            return check(project_files())
        case ["check", folder]:
            return check(sorted(Path(folder).rglob("*.md")))
        case ["copy", folder]:
            return copy(Path(folder))
    print(__doc__, file=sys.stderr)
    return 2


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
