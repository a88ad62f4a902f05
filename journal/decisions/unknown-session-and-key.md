# Refuse input whose session or key is unknown by one rule

## Problem

A refusal must end its transaction, and must not call a stored write "not applied". Both relied on searching the bytes that were kept, and took "not found" for "absent".
A model tester [found four ways around that](../bugs/front/discarded-input-let-part-of-transaction-commit.md) within half an hour.

## Options

Only the last was built; nothing was measured.

| Option | Objection |
| --- | --- |
| Search for more spellings of a key | Each encoder and each literal adds one, and a miss is a wrong answer |
| Extract session ids from discarded bytes with a sliding window | A body can stall or break before its session, so it needs the rule as well. Before a login it gives anybody the processor time. It would cover one more case: a first request over HTTP |
| End all of the user's transactions at every discarded byte | Without `--users` all clients are one user, so one large sessionless request would end every transaction |
| Forget an unknown session at the next rollback, as before | The rollback may be that of another session |
| **Fail closed unless absence is certain** | The costs below |

## The rule

- Absence is certain if the discarded part of an HTTP body lacks the word `session`, or if a stock driver's prefix has its processor and lacks that word.
- Otherwise every transaction of the user on that front server ends, except those that are tied to another WebSocket. On a WebSocket, each of the next 256 sessions fails once, since the message may have been a first request.
- Such a script may be the resend of a commit, so its `RETRYABLE:` becomes `UNKNOWN_OUTCOME:`. A commit in bytecode is small, and always whole in the prefix.
- A key is known from the parsed query, from the decoded arguments or bytecode, or from a plain string or a binding in a script. Any other mention makes the refusal `UNKNOWN_OUTCOME:`. The search in undecoded bytes is deleted.
- Every close frame says `UNKNOWN_OUTCOME:`. Keeping `RETRYABLE:` on connections without sessions would need to know what the unread request is.

## Costs

A refused large request can end unrelated transactions of its user, which fail as `RETRYABLE:`. A program that resends after every unknown outcome repeats an undecodable request with a key until its retry limit;
the message quotes the refusal. A Go request that crosses the close of a graceful stop needs a key to be resent.

## Not covered

A first request whose session the server never reads, followed by requests on another connection or over HTTP, looks like a new session. So does one that the network loses. Only a request count from the client could show it, which no driver sends.
