"""Writes into a directory beside other processes."""

import tempfile
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from ledgerline._folder import _Directory


class FolderTest(unittest.TestCase):
    def test_a_folder_that_is_removed_while_it_is_empty_is_made_again(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        make, removals = Path.mkdir, [Path.rmdir]

        def make_and_lose(folder: Path, **options: Any) -> None:
            make(folder, **options)
            if removals:
                removals.pop()(folder)

        with mock.patch.object(Path, "mkdir", make_and_lose):
            _Directory(root).create("_staging/note", b"paths")

        self.assertEqual((root / "_staging/note").read_bytes(), b"paths")
