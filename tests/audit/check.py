"""Checks the records of one run against each promise. Exits with 1 on any violation."""

import argparse
import gc
import json
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import evictions
import features
import guarantees
import takeovers
from guarantees import Counts
from history import History, list_captures, load_history
from settings import TOOL

MAX_PRINTED_VIOLATIONS = 5
CHECKS: dict[str, Callable[[History, Counts], Iterator[str]]] = {
    "P1": guarantees.check_delivery,
    "P2": guarantees.check_packet_numbers,
    "P3": guarantees.check_single_sender,
    "P4": guarantees.check_survival,
    "survivors": guarantees.check_remaining_connections,
    "P5": guarantees.check_stall,
    "P6": guarantees.check_forwarding,
    "takeovers": takeovers.check_takeovers,
    "reports": features.check_reports,
    "capacity": features.check_capacity,
    "resets": features.check_resets,
    "evictions": evictions.check_evictions,
    "handshakes": features.check_handshakes,
    "rooms": features.check_rooms,
    "commands": guarantees.check_commands,
    "gateway": guarantees.check_gateway,
    "secrets": guarantees.check_secrets,
    "evidence": guarantees.check_evidence,
}


def decrypt_capture(path: Path) -> None:
    if not path.with_name(f"{path.stem}-wire.json").exists():
        subprocess.run([TOOL, "decrypt", path.parent, path.stem], check=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--clock-uncertainty-us", type=int, default=0)
    options = parser.parse_args()
    with ThreadPoolExecutor() as pool:
        list(pool.map(decrypt_capture, list_captures(options.directory, "pcap")))
    # The records are millions of lists without a cycle.
    gc.disable()
    history = load_history(options.directory, options.clock_uncertainty_us)
    counts: Counts = Counter(violations=0)
    lines = []
    for promise, check in CHECKS.items():
        violations = list(check(history, counts))
        counts["violations"] += len(violations)
        lines += [f"{promise}: {violation}\n" for violation in violations]
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(
                f"{promise}, one of {len(violations)} violations: {violation}",
                file=sys.stderr,
            )
    (options.directory / "violations.txt").write_text("".join(lines))
    print(json.dumps({"run": options.directory.resolve().name, **counts}))
    return int(counts["violations"] > 0)


if __name__ == "__main__":
    sys.exit(main())
