#!/usr/bin/env python3
"""Checks answers against a case file of oracle.py, and prints latency and server CPU. Exits with 1 on a wrong answer or an error."""
import argparse
import contextlib
import gc
import json
import multiprocessing
import random
import re
import statistics
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

from clients import CypherClient, GremlinClient, QueryError
from operations import count_expected_effects, create_fixture, is_expected, read_texts, submit_operation, undo_writes

# The number of writes per execution of cr1 to cr12, as in the benchmark configurations of LDBC's reference implementations.
COMPLEX_READ_INTERVALS = [12, 45, 23, 57, 83, 21, 36, 51, 21, 6, 12, 34]
SIMPLE_READS_PER_COMPLEX_READ = 4
WRITE_SHARES = {'w12': 0.19, 'w13': 0.26, 'w14': 0.19, 'w15': 0.19, 'w16': 0.12, 'rw1': 0.023, 'rw2': 0.024, 'rw3': 0.003}
# In a mix, the answers of these queries depend on the order of concurrent writes.
ORDER_DEPENDENT_QUERIES = {'sr1', 'sr3', 'sr6', 'rw1', 'rw2', 'rw3'}
CONCURRENT_CHECK_INTERVAL = 17
PROCESSES = multiprocessing.get_context('fork')


def get_query(name):
    return name.split('.')[0]


def is_write(name):
    return 'w' in get_query(name)


def get_percentile(values, fraction):
    return sorted(values)[int(fraction * len(values))]


class Server:
    def __init__(self, language, endpoints, pids, metrics_urls=()):
        self.language, self.endpoints, self.pids, self.metrics_urls = language, endpoints, pids, metrics_urls
        self.texts, self.client, self.failure_count = read_texts(language), self.open_client(0), 0

    def open_client(self, index):
        return (GremlinClient if self.language == 'gremlin' else CypherClient)(self.endpoints[index % len(self.endpoints)])

    def read_cpu_seconds(self):
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids)  # Linux's clock_getcpuclockid(pid).

    def read_jit_seconds(self):
        """Returns the CPU seconds of each live compiler thread of the servers' JVMs."""
        seconds_by_thread = {}
        for thread in (thread for pid in self.pids for thread in Path(f'/proc/{pid}/task').iterdir()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if 'CompilerThre' in (thread / 'comm').read_text():
                    seconds_by_thread[thread] = int((thread / 'schedstat').read_text().split()[0]) / 1e9
        return seconds_by_thread

    def read_fallback_count(self):
        pages = [urllib.request.urlopen(url).read().decode() for url in self.metrics_urls]
        return sum(float(value) for page in pages for value in re.findall(r'^stratagraph_front_fallbacks_total\S* (\S+)', page, re.M))

    def run_case(self, client, name, case, is_checked):
        """Returns (name, latency in ms, whether the case failed)."""
        (parameters, expected_rows), client.wait_seconds, problem = case, 0, None
        try:
            get_rows = submit_operation(client, self.texts, name, parameters)
            if is_checked and not is_expected(name, rows := get_rows(), expected_rows):
                problem = f'WRONG {name}: expected {len(expected_rows)} rows {str(expected_rows):.200}, got {len(rows)} rows {str(rows):.200}'
        except QueryError as error:
            problem = f'ERROR {name}: {str(error):.300}'
        if problem:
            print(f'{self.language} {problem}; parameters={parameters}', file=sys.stderr)
        return name, client.wait_seconds * 1000, problem is not None

    def run_concurrently(self, schedule, client_count, seconds, unchecked_queries, pass_length, rate=None):
        """Cycles through `schedule`, a list of (name, case), for `seconds` and then up to a multiple of pass_length operations.

        With a `rate`, operations start at fixed times, and the delay of a late start counts as latency.
        Returns (results of run_case, elapsed seconds, server CPU seconds).
        """
        next_index, start_time = PROCESSES.Value('q'), PROCESSES.Value('d', lock=False)
        barrier, results = PROCESSES.Barrier(client_count + 1), PROCESSES.Queue()

        def run_client(client):
            samples = []
            barrier.wait()
            try:
                while True:
                    with next_index.get_lock():
                        index = next_index.value
                        if index and index % pass_length == 0 and time.monotonic() >= start_time.value + seconds:
                            break
                        next_index.value = index + 1
                    delay = time.monotonic() - start_time.value - index / rate if rate else 0
                    if delay < 0:
                        time.sleep(-delay)
                    name, case = schedule[index % len(schedule)]
                    is_checked = index % CONCURRENT_CHECK_INTERVAL == 0 and get_query(name) not in unchecked_queries
                    _, latency_ms, has_failed = self.run_case(client, name, case, is_checked)
                    samples.append((name, latency_ms + 1000 * max(0, delay), has_failed))
            except BaseException:
                barrier.abort()
                raise
            barrier.wait()
            results.put(samples)

        workers = [PROCESSES.Process(target=run_client, args=[self.open_client(index)], daemon=True) for index in range(client_count)]
        for worker in workers:
            worker.start()
        start_time.value, start_cpu = time.monotonic(), self.read_cpu_seconds()
        barrier.wait()
        barrier.wait()
        elapsed_seconds, cpu_seconds = time.monotonic() - start_time.value, self.read_cpu_seconds() - start_cpu
        samples = [sample for _ in workers for sample in results.get()]
        for worker in workers:
            worker.join()
        self.failure_count += sum(sample[2] for sample in samples)
        return samples, elapsed_seconds, cpu_seconds


def create_fixtures(server, name, cases):
    for parameters, _ in cases if name == 'w17' else ():
        create_fixture(server.client, server.texts, parameters)


def measure_query(server, name, cases, blocked_ids, options):
    """Runs `cases` from one client, checking each answer, and then from options.clients. Returns the columns of one output row."""
    create_fixtures(server, name, cases)
    fallback_count, start_cpu, deadline = server.read_fallback_count(), server.read_cpu_seconds(), time.monotonic() + options.pass_timeout
    samples = [server.run_case(server.client, name, case, True) for case in cases if is_write(name) or time.monotonic() < deadline]
    cpu_alone, cases, latencies = server.read_cpu_seconds() - start_cpu, cases[:len(samples)], [sample[1] for sample in samples]
    fallback_count, has_timed_out = server.read_fallback_count() - fallback_count, time.monotonic() > deadline
    failure_count = sum(sample[2] for sample in samples)
    if is_write(name) and (effects := undo_writes(server.client, server.texts, cases, blocked_ids)) != count_expected_effects(name, cases):
        print(f'{server.language} WRONG {name}: expected effects={count_expected_effects(name, cases)}, got {effects}', file=sys.stderr)
        failure_count += 1
    server.failure_count += failure_count
    cpu_loaded = float('nan')
    if options.clients and not has_timed_out:
        create_fixtures(server, name, cases)
        samples, _, cpu_seconds = server.run_concurrently(
            [(name, case) for case in cases], options.clients, 0 if is_write(name) else options.seconds, {'rw1', 'rw2', 'rw3'}, len(cases))
        cpu_loaded = 1000 * cpu_seconds / len(samples)
        failure_count += sum(sample[2] for sample in samples)
        if is_write(name):
            undo_writes(server.client, server.texts, cases, blocked_ids)
    return [failure_count, len(cases), 100 * fallback_count / len(cases) if server.metrics_urls else float('nan'),
            get_percentile(latencies, 0.5), get_percentile(latencies, 0.99), 1000 * cpu_alone / len(cases), cpu_loaded]


def measure_queries(servers, cases_by_query, blocked_ids, options):
    print('query       language   failed   cases fallback%   p50_ms   p99_ms cpu_ms_1 cpu_ms_n')
    for query, cases in cases_by_query.items():
        cases = [case for case in cases if query != 'w18' or case[0]['startId'] not in blocked_ids][:options.case_count]
        rounds = {(server, name): [] for server in servers for name in server.texts if get_query(name) == query and re.fullmatch(options.only, name)}
        for _ in range(options.rounds):
            for (server, name), rows in rounds.items():
                rows.append(measure_query(server, name, cases, blocked_ids, options))
        for (server, name), rows in rounds.items():
            _, case_count, fallback_percent, *timings = map(statistics.median, zip(*rows))
            print(f'{name:12}{server.language:8}{sum(row[0] for row in rows):9}{case_count:9.0f}{fallback_percent:9.0f}',
                  *(f'{value:8.2f}' for value in timings), flush=True)


def measure_mix(servers, cases_by_query, blocked_ids, options):
    weights = {f'cr{number}': 1 / interval for number, interval in enumerate(COMPLEX_READ_INTERVALS, 1)}
    weights |= {f'sr{number}': sum(weights.values()) * SIMPLE_READS_PER_COMPLEX_READ / 6 for number in range(1, 7)} | WRITE_SHARES
    weights = {query: weight for query, weight in weights.items() if re.fullmatch(options.only, query)}
    write_cases = [case for query in weights if is_write(query) for case in cases_by_query[query]]
    rng = random.Random(1)
    operations = [(query, rng.choice(cases_by_query[query])) for query in rng.choices(list(weights), list(weights.values()), k=100_000)]
    for server in servers * options.rounds:
        fallback_count, jit_start = server.read_fallback_count(), server.read_jit_seconds()
        samples, elapsed_seconds, cpu_seconds = server.run_concurrently(
            operations, options.clients, options.seconds, ORDER_DEPENDENT_QUERIES, 1, options.rate)
        jit_seconds = sum(seconds - jit_start.get(thread, 0) for thread, seconds in server.read_jit_seconds().items())
        fallback_count, cpu_seconds = server.read_fallback_count() - fallback_count, cpu_seconds or float('nan')
        undo_writes(server.client, server.texts, write_cases, blocked_ids)
        latencies = defaultdict(list)
        for name, latency_ms, _ in samples:
            latencies[get_query(name).rstrip('0123456789')].append(latency_ms)
        print(f'{server.language:8}operations/s={len(samples) / elapsed_seconds:.0f} cores={cpu_seconds / elapsed_seconds:.2f}',
              f'per_core={len(samples) / cpu_seconds:.0f} jit={jit_seconds / cpu_seconds:.0%} fallback={fallback_count / len(samples):.0%}',
              f'failed={sum(sample[2] for sample in samples)} p50/p99_ms:',
              *(f'{kind}={get_percentile(values, 0.5):.1f}/{get_percentile(values, 0.99):.1f}' for kind, values in sorted(latencies.items())), flush=True)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument('mode', choices=['queries', 'mix'])
    parser.add_argument('case_file', type=Path)
    parser.add_argument('--gremlin', nargs='+', metavar='HOST:PORT')
    parser.add_argument('--gremlin-pids', nargs='+', type=int, default=[], help='the local processes of all tiers')
    parser.add_argument('--metrics-urls', nargs='+', default=[], help='/metrics of each front server')
    parser.add_argument('--cluster-directory', type=Path, help='take the three options above from this local Stratagraph cluster')
    parser.add_argument('--bolt', nargs=1, metavar='HOST:PORT')
    parser.add_argument('--bolt-pids', nargs='+', type=int, default=[])
    parser.add_argument('--only', default='.*', metavar='REGEX', help='the names of the queries to run')
    parser.add_argument('--clients', type=int, default=16, help='concurrent connections; 0 skips the concurrent part of `queries`')
    parser.add_argument('--seconds', type=float, default=1, help='minimum duration of each concurrent run')
    parser.add_argument('--rounds', type=int, default=1, help='the servers alternate; `queries` prints the medians')
    parser.add_argument('--case-count', type=int, help='queries: use only this many cases of each query')
    parser.add_argument('--pass-timeout', type=float, default=30, help='queries: skip the remaining cases of a read after this many seconds')
    parser.add_argument('--rate', type=float, help='mix: offered operations per second; the default is a closed loop')
    options = parser.parse_args()
    if options.cluster_directory:
        nodes = json.loads((options.cluster_directory / 'cluster.json').read_text())['nodes']
        options.gremlin = [f'127.0.0.1:{node["port"]}' for node in nodes if node['role'] == 'front']
        options.metrics_urls = [f'http://127.0.0.1:{node["admin_port"]}/metrics' for node in nodes if node['role'] == 'front']
        options.gremlin_pids = [node['pid'] for node in nodes]
    if not (options.gremlin or options.bolt):
        parser.error('one of --gremlin, --cluster-directory and --bolt is required')
    return options


def main():
    options = parse_options()
    case_file = json.loads(options.case_file.read_text())
    gc.freeze()  # Keeps the collector of each forked client from copying the cases.
    servers = [Server(*arguments) for arguments in [('gremlin', options.gremlin, options.gremlin_pids, options.metrics_urls),
                                                    ('cypher', options.bolt, options.bolt_pids)] if arguments[1]]
    cases_by_query, blocked_ids = case_file['cases'], set(case_file['blocked_ids'])
    for server in servers:  # An interrupted run may have left writes.
        undo_writes(server.client, server.texts, [case for query in cases_by_query if is_write(query) for case in cases_by_query[query]], blocked_ids)
    (measure_mix if options.mode == 'mix' else measure_queries)(servers, cases_by_query, blocked_ids, options)
    return int(any(server.failure_count for server in servers))


if __name__ == '__main__':
    sys.exit(main())
