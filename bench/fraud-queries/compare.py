#!/usr/bin/env python3
"""Loads one generated graph into a local Stratagraph cluster and into Neo4j, runs the mixes on them alternately, and prints the median
ratio of operations per server core. The last line is JSON. Needs JAVA_HOME, Maven, 40 GiB of memory and about 22 minutes.
"""
import argparse
import json
import re
import shutil
import statistics
import subprocess
import sys
from pathlib import Path

KIT = Path(__file__).resolve().parent
PARSER = argparse.ArgumentParser(description=__doc__)
PARSER.add_argument('launcher', type=Path, help='bin/stratagraph')
PARSER.add_argument('new_directory', type=Path)
PARSER.add_argument('base_port', type=int, nargs='?', default=12000)
PARSER.add_argument('seed', type=int, nargs='?', default=1)
PARSER.add_argument('--scale', type=float, default=1, help='the size of the graph, relative to 5.6 million edges')
PARSER.add_argument('--seconds', type=float, default=20, help='the duration of each run')
OPTIONS = PARSER.parse_args()
LAUNCHER, DIRECTORY, BASE_PORT, SEED = OPTIONS.launcher.resolve(), OPTIONS.new_directory.resolve(), OPTIONS.base_port, OPTIONS.seed
BOLT_PORT = BASE_PORT + 100
DATA, CASES, CLUSTER, NEO4J = (DIRECTORY / name for name in ('data', 'cases', 'cluster', 'neo4j'))


def run_command(*arguments, check=True):
    return subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, text=True, check=check).stdout


def run_neo4j_command(command, check=True):
    run_command(KIT / 'neo4j/server.sh', command, NEO4J, BOLT_PORT, check=check)


def measure_ratio(case_set, client_count, warm_up_rounds):
    output = run_command(
        sys.executable, KIT / 'run.py', 'mix', CASES / f'cases-{case_set}.json', '--cluster-directory', CLUSTER,
        '--bolt', f'127.0.0.1:{BOLT_PORT}', '--bolt-pids', (NEO4J / 'pid').read_text().strip(), '--clients', client_count,
        '--seconds', OPTIONS.seconds, '--rounds', warm_up_rounds + 3)
    lines = output.splitlines()[-6:]
    print(f'{case_set}, {client_count} clients', *lines, sep='\n', flush=True)
    rates = [int(re.search(r'per_core=(\d+)', line)[1]) for line in lines]
    return round(statistics.median(gremlin / cypher for gremlin, cypher in zip(rates[::2], rates[1::2])), 2)


DIRECTORY.mkdir()
try:
    run_command(sys.executable, KIT / 'dataset.py', DATA, '--seed', SEED, '--scale', OPTIONS.scale)
    run_command(sys.executable, KIT / 'oracle.py', DATA, CASES, '--seed', SEED)
    run_command(LAUNCHER, 'cluster', 'start', '--directory', CLUSTER, '--front', 1, '--base-port', BASE_PORT, '--memory-mib', 28000,
                '--schema', KIT / 'schema.yaml')
    run_command(LAUNCHER, 'load', DATA, '--endpoint', f'127.0.0.1:{BASE_PORT}')
    run_neo4j_command('start')
    run_command(sys.executable, KIT / 'load_neo4j.py', DATA, f'127.0.0.1:{BOLT_PORT}')
    ratios = {'narrow_32': measure_ratio('narrow', 32, 5), 'narrow_128': measure_ratio('narrow', 128, 0), 'wide_32': measure_ratio('wide', 32, 1)}
finally:
    run_command(LAUNCHER, 'cluster', 'stop', '--directory', CLUSTER, check=False)
    run_neo4j_command('stop', check=False)
    shutil.rmtree(DIRECTORY)
print(json.dumps(ratios))
