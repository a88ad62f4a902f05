"""A transaction must not commit after one of its requests has failed at a front server that never reached storage again."""
import signal

from deployment import run_main, start_deployment


def main():
    with start_deployment(storage_count=1, metadata_count=1, front_count=2, options={"replicas": 1}) as deployment:
        owner, other = deployment.create_client("front1"), deployment.create_client("front2")
        assert owner.send_query("g.tx().begin(); g.addV('debit').count()", session="transfer").status == 200
        storage = deployment.nodes["storage1"].process
        storage.send_signal(signal.SIGSTOP)
        try:
            credit = other.send_query("g.addV('credit').count()", session="transfer", evaluationTimeout=500)
            # It would record the failure as soon as storage responds.
            deployment.nodes.pop("front2").stop()
        finally:
            storage.send_signal(signal.SIGCONT)
        assert credit.status != 200, credit
        assert deployment.wait_until_ready()
        owner.send_query("g.tx().commit()", session="transfer")
        labels = deployment.create_client().require_results("g.V().label()")
        print(f"stored labels: {labels}")
        return labels == ["debit"]


run_main(main)
