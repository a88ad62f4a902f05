"""A write that finds an account by a non-unique index must commit beside payments that check that account by id."""
import threading

from deployment import run_main, start_deployment

CLIENT_COUNT, UPDATE_COUNT = 48, 5
PAYMENT = "g.V('buyer').not(has('state','closed')).addE('paid').to(V('seller')).count()"


def count_failed_updates(client, lookup):
    return sum(client.send_query(f"{lookup}.property('state',{number}).count()", evaluationTimeout=4000).status != 200
               for number in range(UPDATE_COUNT))


def main():
    with start_deployment(options={"partitions": 12}) as deployment:
        schema_file = deployment.root / "schema.yaml"
        schema_file.write_text("indexes: [{label: account, property: phone, type: string}]")
        assert deployment.run_admin("schema", "apply", schema_file)[0] == 0
        client, stopped = deployment.create_client(), threading.Event()
        client.require_results("g.addV('account').property(id,'buyer').property('phone','1').addV().property(id,'seller').count()")

        def send_payments():
            payment_client = deployment.create_client()
            while not stopped.is_set():
                payment_client.send_query(PAYMENT)

        for _ in range(CLIENT_COUNT):
            threading.Thread(target=send_payments, daemon=True).start()
        by_id, by_index = (count_failed_updates(client, lookup) for lookup in ("g.V('buyer')", "g.V().has('account','phone','1')"))
        stopped.set()
        print(f"failed updates: {by_id=} {by_index=}")
        return by_index > by_id


run_main(main)
