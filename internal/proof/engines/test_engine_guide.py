"""Types docs/guide.md, and compares what its Python prints with what its comments say."""

import os
import re
import subprocess
from pathlib import Path

import pytest


def test_the_guide(capsys: pytest.CaptureFixture[str], tmp_path: Path) -> None:
    (tmp_path / "tamp").symlink_to(os.environ["RUN_AS_TAMP"])
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    secured = f"{os.environ['CATALOG']!r}, token={os.environ['TOKEN']!r}"
    blocks = re.findall(r"```(sh|python)\n(.*?)```", Path("../../../docs/guide.md").read_text(), re.DOTALL)
    assert {language for language, _ in blocks} == {"sh", "python"}
    names: dict[str, object] = {}
    for language, code in blocks:
        if language == "sh":
            done = subprocess.run(["/bin/sh", "-ec", code], env=env, capture_output=True, text=True, check=False)
            assert done.returncode == 0, code + done.stderr
        else:
            exec(code.replace('"http://127.0.0.1:7404"', secured), names)  # noqa: S102
            assert capsys.readouterr().out.splitlines() == re.findall(r"print\(.*\)  # (.*)", code), code
