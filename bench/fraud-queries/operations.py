"""Reads the query texts, sends them, and converts each result to the oracle's rows."""
import math
import re
from pathlib import Path

from dataset import SNAPSHOT_TIME


def read_texts(language):
    """Returns the text of each query and fragment in queries.LANGUAGE by name, with the fragments expanded."""
    sections = re.split(r'^// = (\S+)\n', Path(__file__).with_name(f'queries.{language}').read_text(), flags=re.M)
    texts = {}
    for name, body in zip(sections[1::2], sections[2::2]):
        body = ' '.join(re.sub(r'^//.*', '', body, flags=re.M).split())
        texts[name] = re.sub(r'(@\w+)(?:\((\w+)\))?', lambda match: texts[match[1]].replace('#', match[2] or ''), body)
    return texts


def convert_results(results):
    return [list(result.values()) if isinstance(result, dict) else result if isinstance(result, list) else [result] for result in results]


def submit_operation(client, texts, name, parameters):
    """Runs one operation to completion, and returns a function that computes its rows."""
    if name == 'w17':
        parameters = {'startId': get_fixture_ids(parameters)[0]}
    decode_results = client.submit_query(texts[name], parameters)
    return lambda: convert_results(decode_results())


def is_expected(name, rows, expected_rows):
    if name.startswith('cr5'):  # The specification orders traces by length only.
        return list(map(len, rows)) == list(map(len, expected_rows)) and sorted(map(list, rows)) == sorted(expected_rows)
    return len(rows) == len(expected_rows) and all(
        len(row) == len(expected_row) and all(
            value == expected or isinstance(value, float) and isinstance(expected, float) and math.isclose(value, expected)
            for value, expected in zip(row, expected_row))
        for row, expected_row in zip(rows, expected_rows))


def get_fixture_ids(parameters):
    return f'Anew{parameters["writeTime"]}', f'Lnew{parameters["writeTime"]}'


def create_fixture(client, texts, parameters):
    """Creates the account, with its loan and edges, that a w17 case removes."""
    (account, loan), owner, other = get_fixture_ids(parameters), parameters['startId'], parameters['endId']
    for name, start_id, end_id in [('w4', owner, account), ('w6', owner, loan), ('w15', loan, account), ('w12', other, account)]:
        client.submit_query(texts[name], {**parameters, 'startId': start_id, 'endId': end_id})


def undo_writes(client, texts, cases, blocked_ids):
    """Restores the loaded graph after `cases`. Returns the counts of removed edges, unblocked vertices and removed vertices."""
    ids = {vertex for parameters, _ in cases for vertex in (parameters['startId'], parameters['endId'], *get_fixture_ids(parameters))}
    steps = [('@removeEdges', sorted(ids)), ('@unblockVertices', sorted(ids - blocked_ids)),
             ('@removeVertices', [vertex for vertex in ids if 'new' in vertex])]
    return [sum(client.submit_query(texts[name], {'vertexIds': step_ids[offset:offset + 100], 'writeTime': SNAPSHOT_TIME + 1})()[0]
                for offset in range(0, len(step_ids), 100)) for name, step_ids in steps]


def count_expected_effects(query, cases):
    """Returns what undo_writes must return after one sequential pass over `cases`."""
    outcomes = [expected_rows[0][0] for _, expected_rows in cases]
    if query in ('w17', 'w18'):
        return [0, len({parameters['startId'] for parameters, _ in cases}) if query == 'w18' else 0, 0]
    return [outcomes.count('committed'), 2 * outcomes.count('blocked'), len(cases) if query in ('w4', 'w6') else 0]
