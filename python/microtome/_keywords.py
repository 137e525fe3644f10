"""The readers' messages name options of `microtome ingest`. This rewrites them as Python's keywords."""

import re
from typing import get_args

from microtome._types import FileOptions, Metadata

_TYPES = {**FileOptions.__annotations__, "replace": bool, "memory_mb": int, "metadata": Metadata}
# A value may be a word, a number, or a placeholder such as N or X,Y,Z.
_OPTION = re.compile(r"(?<![^\s(`])--([a-z]+(?:-[a-z]+)*)(?![\w/-]|\.\w)( \w+(?:[,.|-]\w+)*)?")


def _keyword(match: re.Match[str]) -> str:
    key, after = match[1].replace("-", "_"), match[2] or ""
    kind, value = _TYPES.get(key), after.strip()
    if kind is None:
        return f"`microtome ingest --dry-run`{after}" if key == "dry_run" else match[0]
    if kind is bool:
        return f"{key}=True{after}"
    if set(value.split("|")) <= set(get_args(kind)):
        return f"{key}=" + " or ".join(f'"{word}"' for word in value.split("|"))
    if not value or (value.isalpha() and value.islower()):  # The sentence goes on.
        return f"{key}={after}"
    if "," in value:
        return f"{key}=({value.replace(',', ', ')})"
    return f'{key}="{value}"' if kind is str else f"{key}={value}"


def with_keywords(message: str) -> str:
    return _OPTION.sub(_keyword, message)
