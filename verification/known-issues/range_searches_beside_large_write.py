"""Writes that each search 60 ranges, beside updates of 30,000 vertices that pass another filter of each search but match none, delay an unrelated write by over 2 s."""
import threading
import time

from deployment import run_main, start_deployment

VERTEX_IDS = list(range(30_000))


def measure_probe_seconds(deployment, search_script):
    """Returns the longest duration of an unrelated write."""
    deadline, probe_seconds = time.monotonic() + 15, []

    def send_repeatedly(front_name, script, bindings, pause_seconds, durations):
        client = deployment.create_client(front_name)
        while time.monotonic() < deadline:
            durations.append(client.send_query(script, bindings).seconds)
            time.sleep(pause_seconds)

    arguments = [("front1", search_script, {}, 0.05, []) for _ in range(32)]
    arguments.append(("front2", "g.V(ids).property('status', 'open').count()", {"ids": VERTEX_IDS}, 1.5, []))
    arguments.append(("front1", "g.addV('probe').count()", {}, 0.02, probe_seconds))
    threads = [threading.Thread(target=send_repeatedly, args=thread_arguments) for thread_arguments in arguments]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return max(probe_seconds)


def main():
    with start_deployment(front_count=2, options={"partitions": 3}, storage_heap_mib=1024) as deployment:
        schema_path = deployment.root / "schema.yaml"
        schema_path.write_text("indexes: [{label: item, property: x, type: long}]\n")
        assert deployment.run_admin("schema", "apply", schema_path)[0] == 0
        client = deployment.create_client("front2")
        for start in range(0, len(VERTEX_IDS), 5_000):
            client.require_results("g.inject(ids).unfold().as('i').addV('item').property(T.id, select('i')).property('x', -1).count()",
                                   {"ids": VERTEX_IDS[start:start + 5_000]})
        searches = ",".join(f"V().has('item', 'x', between({2 * index}, {2 * index + 1})).has('status', 'open')" for index in range(60))
        read_script = f"g.inject(1).union({searches}).count()"
        control_seconds = measure_probe_seconds(deployment, read_script)
        assert control_seconds < 2, f"control_seconds={control_seconds} beside searches that write nothing"
        probe_seconds = measure_probe_seconds(deployment, read_script + ".addV('result').count()")
        print(f"probe_seconds={probe_seconds:.1f} control_seconds={control_seconds:.1f}")
        return probe_seconds > 2


run_main(main)
