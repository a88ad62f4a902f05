# Numbers as expiry times

Expiry first read every number as epoch milliseconds. A property in epoch seconds was then a time in January 1970, and a rule removed all such elements at once.

| Option | Verdict |
| --- | --- |
| A note in the manual | Still loses data |
| Small numbers never expire | Silently keeps data that the rule should remove |
| **A positive number below 10 billion counts as seconds** | Chosen. It can only delay a removal |

The cost is that milliseconds from late January to April 1970 read as future times. Microseconds and nanoseconds do too, and never expire.
