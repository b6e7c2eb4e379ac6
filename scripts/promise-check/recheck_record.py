#!/usr/bin/env python3
"""Checks a stored record again. Exits with 0 without a violation, and with 1 otherwise."""

import argparse
import sys
from pathlib import Path

from checker import Checker, load_record

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the record.jsonl of a run")
    parser.add_argument("--safety-only", action="store_true", help="report missed deadlines without failing")
    arguments = parser.parse_args()
    sys.exit(Checker(load_record(arguments.record)).run_checks().report_result(arguments.safety_only))
