"""Checks src/ against the component table of docs/internals/architecture.md, and the links between documents."""

import re
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def list_components() -> list[str]:
    """Returns the directories of src/ in the order of the table."""
    section = (ROOT / "docs/internals/architecture.md").read_text().split("## Components")[1].split("\n## ")[0]
    cells = re.findall(r"^\| (`[^|]*)\|", section, re.MULTILINE)
    return [name for cell in cells for name in re.findall(r"`(\w+)`", cell)]


def list_library_sources(directory: str) -> list[Path]:
    """Omits tests and the testing/ subdirectories, which may use any component."""
    paths = sorted((ROOT / directory).iterdir())
    return [path for path in paths if path.suffix in (".h", ".cpp") and not path.stem.endswith("_test")]


def find_forbidden_includes(directory: str, allowed_prefixes: list[str]) -> list[str]:
    return [f"{directory}/{path.name} includes {header}"
            for path in list_library_sources(directory)
            for header in re.findall(r'^#include "(\w+/.*)"', path.read_text(), re.MULTILINE)
            if header.split("/")[0] not in allowed_prefixes]


def test_table_lists_every_component() -> None:
    assert sorted(list_components()) == sorted(path.name for path in (ROOT / "src").iterdir())


def test_components_include_only_earlier_components() -> None:
    components = list_components()
    for index, component in enumerate(components):
        assert find_forbidden_includes(f"src/{component}", ["nudge", *components[:index + 1]]) == []


def test_public_headers_and_applications_include_only_the_public_api() -> None:
    assert find_forbidden_includes("include/nudge", ["nudge"]) == []
    for directory in [ROOT / "src/mesh", ROOT / "apps/stencil", *(ROOT / "examples").glob("*/")]:
        assert find_forbidden_includes(str(directory.relative_to(ROOT)), ["nudge", directory.name]) == []


def test_type_names_in_headers_are_unique_per_namespace() -> None:
    """Two definitions of one name violate the one-definition rule, and the linker does not report it."""
    headers_by_type = defaultdict(list)
    for header in [*ROOT.glob("src/**/*.h"), *ROOT.glob("include/nudge/*.h")]:
        for namespace, body in re.findall(r"^namespace ([\w:]+) \{$(.*?)^\}  // namespace \1$", header.read_text(),
                                          re.MULTILINE | re.DOTALL):
            for name in re.findall(r"^(?:struct|class|enum class) (?:alignas\(.*?\) )?(\w+)[^;\n]*\{", body,
                                   re.MULTILINE):
                headers_by_type[f"{namespace}::{name}"].append(header.name)
    assert "nudge::ReplicatedState" in headers_by_type
    assert {name: headers for name, headers in headers_by_type.items() if len(headers) > 1} == {}


def read_prose(document: Path) -> str:
    return re.sub(r"```.*?```", "", document.read_text(), flags=re.DOTALL)


def list_anchors(document: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(document), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_between_documents_resolve() -> None:
    broken_links = []
    for document in [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]:
        for name, anchor in re.findall(r"\]\(([^)#:]*)#?([^):]*)\)", re.sub(r"`[^`]*`", "", read_prose(document))):
            target = document.parent / name if name else document
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{document.name}: {name}#{anchor}")
    assert broken_links == []
