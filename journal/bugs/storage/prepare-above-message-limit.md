# A write just below the message limit made two storage nodes exit

Found by an independent model that recorded histories.

- **Symptom.** 66,741 new vertices with ids of 1,000 bytes fitted into a prepare request but not into its Raft append, which is fatal. The
  resend ended the next leader too.
- **Cause.** No limit counted ids, and the leader admitted any prepare that it had the memory for.
- **Fix.** The leader refuses a prepare above 64 MiB, or 120 MiB if it has so few mutations that it cannot be split. The coordinator encodes
  and checks all shares before it sends one. Indexed text with long ids, whose postings repeat them, is limited too.
- **Cost.** Transactions of 64 to 128 MiB in one partition are refused. They stalled it for 15 s.
- **Tests.** `WriteAdmissionTest.leaderRefusesAPrepareAboveTheRecordLimit` and `TransactionSizeTest`.
