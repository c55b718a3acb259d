"""Checks the records of one run against each promise. Exits with 1 on any violation."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from history import load_history
from promises import CHECKS, Counts

MAX_PRINTED_VIOLATIONS = 5


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--clock-uncertainty-us", type=int, default=0)
    options = parser.parse_args()
    history = load_history(options.directory, options.clock_uncertainty_us)
    counts: Counts = Counter(violations=0)
    for promise, check in CHECKS.items():
        violations = list(check(history, counts))
        counts["violations"] += len(violations)
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(
                f"{promise}, one of {len(violations)} violations: {violation}",
                file=sys.stderr,
            )
    print(json.dumps({"run": options.directory.resolve().name, **counts}))
    return int(counts["violations"] > 0)


if __name__ == "__main__":
    sys.exit(main())
