# Where the time goes at full size

## Question

Release 0.3.0 has never run on 120 machines, and the last run of 0.2.0 had saturated generators and a collector option that is gone.
One host shows CPU per operation, but not what 100 machines that all talk to each other wait for. Before the speed work of 0.4.0 chooses its targets:
at 590,000 operations/s on 40 front, 60 storage and 20 index machines, are the machines computing, sending, on disk or waiting, and which ones are last?
A smaller cluster cannot answer that, because frames per operation grow with the number of peers.
