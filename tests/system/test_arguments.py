"""A slip in a script's arguments is refused before the command does anything."""

import pytest


@pytest.mark.parametrize(
    "command",
    [
        "settings --keep-deleted-s",
        "drain",
        "protect ct --expect-version",
        "token create reader --prefix",
        "slice ct -o a.png --view axial --position",
        "slice ct -o a.png --slab max --thickness",
    ],
)
def test_an_empty_value_is_refused(microtome, command):
    assert "its value is empty" in microtome(*command.split(), "", status=2).stderr


def test_a_search_may_be_empty(microtome):
    assert "empty" not in microtome("ls", "--prefix", "", "--contains", "", status=None).stderr


@pytest.mark.parametrize("command", ["protect ct", "set ct --tag consent=withdrawn", "rm ct --purge"])
def test_a_command_does_not_print_the_release_in_place_of_running(microtome, command):
    assert "--expect-version" in microtome(*command.split(), "--version", 1, status=2).stderr
