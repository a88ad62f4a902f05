"""A front server that has not seen a decommission must ignore the decommissioned nodes that return.

After a full stop, two decommissioned nodes (on hosts that have not rebooted) and a front server with an empty data directory start 10 s before the members, all with unchanged options.
Controls: --control gives the members and the front server the current --metadata list, and --keep-directory keeps the front server's data directory.
"""
import shutil
import sys
import time

from deployment import run_main, start_deployment, wait_until


def main():
    with start_deployment(storage_heap_mib=256) as deployment:
        deployment.options["metadata"] = deployment.format_metadata_list()
        deployment.metadata_names = ["storage3", "storage4", "storage5"]
        lost_nodes = [deployment.nodes.pop(name) for name in ("storage1", "storage2")]
        for node in lost_nodes:
            node.stop()
        for node in [deployment.create_node(name, "storage") for name in ("storage4", "storage5")]:
            node.start()
        assert wait_until(lambda: deployment.run_admin("node", "decommission", "storage1", "storage2", "--accept-data-loss")[0] == 0, 60)
        assert deployment.wait_until_ready()
        deployment.create_client().require_results("g.addV('earlier').count()")
        for node in deployment.nodes.values():
            node.stop()
            node.delete_restart_record()
            if "--control" in sys.argv:
                node.options["metadata"] = deployment.format_metadata_list()
        if "--keep-directory" not in sys.argv:
            shutil.rmtree(deployment.nodes["front1"].directory)
        for node in [*lost_nodes, deployment.nodes["front1"]]:
            node.start()
        time.sleep(10)
        read, write = (deployment.create_client().send_query(script, evaluationTimeout=3000) for script in ("g.V().label()", "g.addV('later').count()"))
        for node in [*deployment.list_nodes("storage"), deployment.nodes["index1"]]:
            node.start()
        assert deployment.wait_until_ready()
        time.sleep(3)
        labels = deployment.create_client().require_results("g.V().label()")
        print(f"expected: the read and the write fail, or the read has 'earlier' and the write stays\nactual: read={read[:2]} write={write[:2]} labels={labels}")
        return (read.status == 200 and "earlier" not in read.data) or (write.status == 200 and "later" not in labels)


run_main(main)
