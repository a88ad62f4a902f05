// Builds a small fraud graph, flags a card and prints the accounts linked to it. Arguments: HOST PORT.
import gremlin from 'gremlin';

const { AnonymousTraversalSource, direction, statics: __, t } = gremlin.process;
const [host, port] = process.argv.slice(2);
const connection = new gremlin.driver.DriverRemoteConnection(`ws://${host}:${port}/gremlin`);
const g = AnonymousTraversalSource.traversal().withRemote(connection);

// Creates whichever of the account, the card or device, and the edge between them is missing.
async function linkAccount(source, email, label, key, value) {
  const account = await source.mergeV(new Map([[t.label, 'account'], ['email', email]])).id().next();
  const used = await source.mergeV(new Map([[t.label, label], [key, value]])).id().next();
  await source
    .mergeE(new Map([[t.label, `uses_${label}`], [direction.out, account.value], [direction.in, used.value]]))
    .iterate();
}

// These writes commit together. Outside a transaction, each request commits by itself.
const transaction = g.tx();
const inside = transaction.begin();
await linkAccount(inside, 'ann@example.com', 'card', 'fingerprint', 'c-1');
await linkAccount(inside, 'bob@example.com', 'card', 'fingerprint', 'c-1');
await linkAccount(inside, 'bob@example.com', 'device', 'ip', '192.0.2.7');
await linkAccount(inside, 'cat@example.com', 'device', 'ip', '192.0.2.7');
await linkAccount(inside, 'dan@example.com', 'card', 'fingerprint', 'c-2');
await transaction.commit();

await g.V().has('card', 'fingerprint', 'c-1').property('status', 'flagged').iterate();

const ring = await g.V().has('card', 'status', 'flagged')
  .repeat(__.both('uses_card', 'uses_device').simplePath()).emit().times(4)
  .hasLabel('account').dedup().values('email').order().toList();
ring.forEach((email) => console.log(email));
await connection.close();
