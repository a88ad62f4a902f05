# What the fixes of the bugs of 0.4.0 cost in capacity

`bin/stratagraph bench capacity` with its defaults, on one virtual machine of 32 cores that ran nothing else. The builds alternated, each with its own load generator.
0d9b9ffb has most of the fixes. It lacks the later ones of splits, restores, clocks and the login.

| Run | Build | Operations/s | Per server core | Front, storage and index CPU in us | Stolen |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 75,150 | 4,515 | 112.5, 96.0, 13.0 | 1.59% |
| 2 | 0d9b9ffb | 91,287 | 5,025 | 99.7, 88.7, 10.6 | 0.43% |
| 3 | 0.4.0 | 101,244 | 5,291 | 94.3, 84.5, 10.2 | 0.66% |
| 4 | 0d9b9ffb | 102,658 | 5,386 | 92.7, 83.2, 9.7 | 0.10% |
| 5 | 0.4.0 | 100,218 | 5,363 | 93.3, 83.2, 10.0 | 0.09% |
| 6 | 0d9b9ffb | 108,065 | 5,564 | 87.7, 82.2, 9.8 | 0.11% |

No run had a failed request or a wrong answer. The standard mix shows no cost. It shows no gain either: the host took processor time during the first pair, and the difference is within the spread.

The mix has no contended vertex, and its feed is off. On a busy host, a model tester saw writes that read one contended vertex and blindly write another run at half of 0.4.0's rate (711 against 1,489), in one run. That is unexamined.
