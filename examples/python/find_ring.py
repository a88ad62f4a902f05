"""Builds a small fraud graph, flags a card and prints the accounts linked to it. Arguments: HOST PORT."""
import sys
from contextlib import closing

from gremlin_python.driver.driver_remote_connection import DriverRemoteConnection
from gremlin_python.process.anonymous_traversal import traversal
from gremlin_python.process.graph_traversal import __
from gremlin_python.process.traversal import Direction, T
from gremlin_python.statics import long


def link_account(source, email, label, key, value):
    """Creates whichever of the account, the card or device, and the edge between them is missing."""
    # The driver sends a plain int as 32 bits, which a generated id exceeds.
    account_id = long(source.merge_v({T.label: "account", "email": email}).id_().next())
    used_id = long(source.merge_v({T.label: label, key: value}).id_().next())
    source.merge_e({T.label: f"uses_{label}", Direction.OUT: account_id, Direction.IN: used_id}).iterate()


host, port = sys.argv[1:]
with closing(DriverRemoteConnection(f"ws://{host}:{port}/gremlin", "g")) as connection:
    g = traversal().with_remote(connection)

    # These writes commit together. Outside a transaction, each request commits by itself.
    transaction = g.tx()
    inside = transaction.begin()
    link_account(inside, "ann@example.com", "card", "fingerprint", "c-1")
    link_account(inside, "bob@example.com", "card", "fingerprint", "c-1")
    link_account(inside, "bob@example.com", "device", "ip", "192.0.2.7")
    link_account(inside, "cat@example.com", "device", "ip", "192.0.2.7")
    link_account(inside, "dan@example.com", "card", "fingerprint", "c-2")
    transaction.commit()

    g.V().has("card", "fingerprint", "c-1").property("status", "flagged").iterate()

    ring = (
        g.V().has("card", "status", "flagged")
        .repeat(__.both("uses_card", "uses_device").simple_path()).emit().times(4)
        .has_label("account").dedup().values("email").order().to_list()
    )
    print(*ring, sep="\n")
