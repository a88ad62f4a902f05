# Threads that follow the load

## Problem

A default cluster on 32 cores had one loop per node and used 9 cores, and a second loop per node raised the cost of an operation from 200 to 340 us.
On these virtual machines, waking a thread takes about 13 us on the sending side and 13 on the receiving one, and a sleep on a timer 23 us.
