"""What every host receives: `releases/NAME.tar.gz`, `setup/` from `prepare`, and `run/` from `schedule`."""

import json
import os
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def read_json(path: Path) -> Any:
    return json.loads(path.read_text())


def write_json(path: Path, value: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(value, indent=1) + "\n")


def run_command(*arguments: object, **options: Any) -> None:
    subprocess.run([str(argument) for argument in arguments], check=True, **options)


@dataclass
class Bundle:
    directory: Path

    def read_plan(self) -> Json:
        return dict(read_json(self.directory / "setup/plan.json"))

    def read_hosts(self) -> list[Json]:
        return list(read_json(self.directory / "setup/hosts.json"))

    def read_run(self) -> Json:
        return dict(read_json(self.directory / "run/run.json"))

    def install_release(self, release: str) -> Path:
        """Returns the package's `finchpost` command."""
        return extract_archive(self.directory / "releases" / f"{release}.tar.gz") / "bin/finchpost"


def extract_archive(archive: Path) -> Path:
    """Returns a cached directory with the contents of the top directory of `archive`."""
    status = archive.stat()
    directory = Path(tempfile.gettempdir()) / f"finchpost-fleet-{archive.name}-{status.st_size}"
    if not directory.exists():
        staging_directory = tempfile.mkdtemp()
        run_command("tar", "-xf", archive, "-C", staging_directory, "--strip-components=1")
        os.rename(staging_directory, directory)
    return directory
