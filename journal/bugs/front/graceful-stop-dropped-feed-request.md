# A graceful stop dropped a waiting request for changes, and the alert script exited with 0

Found by a model tester (0.4.0-user-9 and -10).

- **How it showed:** After SIGTERM, `/changes?wait=10` lost its connection without a response. The manual's script then ended with exit status 0.
- **Cause:** The end of the drain cancelled only queries. `curl --retry` does not cover a closed connection, and the script's last command was `cat`.
- **Fix:** The drain also cancels the operations that only read, which gives 503. The script repeats every request that was not refused, and otherwise exits with 1.
- **Cost:** None.
- **Tests:** `DrainingTest`, `ChangeFeedTest.runsTheAlertOfTheManual`. Only the tester's case kills the script's front server.
