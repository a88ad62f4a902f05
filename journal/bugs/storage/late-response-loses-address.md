# After all voters had moved, a slow node called only their former addresses

Found when `StoredDataTest` opened the data of 0.4.0 on new ports, at a load average of 170. Release 0.3.0 has the same code.

**Symptom.** `cluster start` never returned, in two of two attempts that were given a minute or more. One node had no contact with the metadata leader while the others served.
Listeners on the voters' former ports received its connections.

**Wrong guess.** The new data has a split and a deactivated voter, so their recovery was suspected first. It had completed within 10 s.

**Cause.** The first map has the former addresses until the voters register again. A view [keeps the addresses](restart-after-address-change.md) of the voters that have just responded. A response
after the round's timeout of 150 ms confirmed the grant, but did not count as such a response. The view then replaced every working address, and could get no later map.

**Fix.** Each direct reply records its address, and the first map keeps that one. Counting the late reply alone would not suffice: its timeout may already have moved the view to the node's next address.

**Cost.** One field per reply.

**Tests.** `TimestampClientTest.keepsTheAddressesThatRespondedWhenTheFirstMapIsOutdated` failed with latencies of 200 and 600 ms before the fix, and passed with 1 ms.
