// Records each payment exactly once, whichever front server fails. Arguments: HOST PORT BUYER SELLER COUNT.
import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import gremlin from 'gremlin';

const MAX_ATTEMPTS = 100;
const TIMEOUT_MILLIS = 3000;
const { AnonymousTraversalSource, statics: __ } = gremlin.process;
const [host, port, buyer, seller, count] = process.argv.slice(2);
const [buyerId, sellerId] = [buyer, seller].map(parseId);
const connect = () => new gremlin.driver.DriverRemoteConnection(`ws://${host}:${port}/gremlin`);
let connection = connect();

function parseId(text) {
  if (!/^(0|[1-9]\d*)$/.test(text)) {
    return text;
  }
  if (!Number.isSafeInteger(Number(text))) {
    throw new RangeError(`id=${text} is not below 2^53, so a Number could round it to another id`);
  }
  return Number(text);
}

// The driver may never settle a request whose connection was lost.
function withTimeout(request) {
  let timer;
  const timeout = new Promise((_, reject) => {
    timer = setTimeout(() => reject(new Error(`no response within ${TIMEOUT_MILLIS} ms`)), TIMEOUT_MILLIS);
  });
  return Promise.race([request, timeout]).finally(() => clearTimeout(timer));
}

// Throws if an account does not exist. A traversal that starts with V(buyer) would then succeed without writing.
async function sendPayment(paymentId) {
  // A resend must have the same values as the first attempt.
  const createdAt = new Date();
  for (let attempt = 1; ; attempt++) {
    try {
      const g = AnonymousTraversalSource.traversal().withRemote(connection);
      return await withTimeout(g.with_('idempotencyKey', paymentId)
        .addE('paid').from_(__.V(buyerId)).to(__.V(sellerId))
        .property('payment_id', paymentId).property('created_at', createdAt)
        .iterate());
    } catch (error) {
      // With the key, a resend is safe after RETRYABLE, UNKNOWN_OUTCOME and a lost connection alike.
      if (attempt === MAX_ATTEMPTS || /INVALID_REQUEST:|CONSTRAINT_VIOLATION:/.test(error.message)) {
        throw error;
      }
      connection.close().catch(() => {});
      await sleep(100);
      connection = connect();
    }
  }
}

for (let number = 0; number < Number(count); number++) {
  // To resend after its own restart, an application stores the payment's id and values before the first attempt.
  await sendPayment(randomUUID());
  console.log(`paid ${number}`);
}
await connection.close();
