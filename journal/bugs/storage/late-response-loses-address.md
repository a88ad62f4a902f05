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

## A second path

With that fix, the data of 0.2.0 once timed out in the same test. Its front server had been ready, and then reached no voter, while the index nodes did. The logs were lost before the
addresses could be checked, so this cause is inferred from the code: a late response carries hints from an older map, and a hint replaced the map's address with no way back.

The map's address now stays an alternative, and every map that leaves a node's entry unchanged keeps the address that has responded.
`TimestampClientTest.returnsToTheAddressesOfTheMapAfterOutdatedHints` failed before, with the error of that front server.

The first fix was incomplete: each new map cleared the alternatives, so a voter that had not responded in that round kept the hinted address. The address of the map now stays an alternative (`TimestampClientTest.returnsToTheAddressOfTheMapAfterAnOutdatedHintAndAnotherMap`).
